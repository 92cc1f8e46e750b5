package dev.hawser.consensus;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.consensus.RecoveryModel.Bounds;
import dev.hawser.consensus.RecoveryModel.Result;
import dev.hawser.consensus.RecoveryModel.Rule;
import java.util.EnumSet;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Searches {@link RecoveryModel} with every rule, and without each. {@code -Dlarge=true} adds the longer searches. */
class RecoveryModelTest {
    private static final Bounds FOUR_DISKS = new Bounds(3, 1, 4, 3, 1, 0);
    private static final Bounds ONE_LOST = new Bounds(3, 1, 2, 3, 1, 1);

    static Stream<Bounds> searches() {
        Stream<Bounds> large = Stream.of(new Bounds(3, 2, 3, 3, 0, 0), new Bounds(5, 1, 3, 3, 1, 0),
                new Bounds(5, 1, 2, 2, 0, 1));
        return Stream.concat(
                Stream.of(FOUR_DISKS, new Bounds(3, 2, 2, 3, 0, 0), new Bounds(5, 1, 2, 3, 0, 0), ONE_LOST,
                        new Bounds(5, 1, 1, 2, 0, 2)),
                Boolean.getBoolean("large") ? large : Stream.empty());
    }

    @ParameterizedTest
    @MethodSource("searches")
    void onlyALaterRecoveryGivesUpACommit(Bounds bounds) {
        Result result = RecoveryModel.search(bounds, EnumSet.allOf(Rule.class));
        assertTrue(result.safe() && result.rejoined(), result.toString());
    }

    @ParameterizedTest
    @EnumSource
    void eachRuleIsNeeded(Rule rule) {
        Bounds bounds = switch (rule) {
            case A_RESTART_ENDS_A_STATEMENT, A_MAJORITY_WAS_TOLD -> ONE_LOST;
            default -> FOUR_DISKS;
        };
        assertFalse(RecoveryModel.search(bounds, EnumSet.complementOf(EnumSet.of(rule))).safe());
    }
}
