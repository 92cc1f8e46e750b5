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
    private static final Bounds FOUR_DISKS = new Bounds(3, 1, 4, 3, 1);

    static Stream<Bounds> searches() {
        Stream<Bounds> large = Stream.of(new Bounds(3, 2, 3, 3, 0), new Bounds(5, 1, 3, 3, 1));
        return Stream.concat(Stream.of(FOUR_DISKS, new Bounds(3, 2, 2, 3, 0), new Bounds(5, 1, 2, 3, 0)),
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
        assertFalse(RecoveryModel.search(FOUR_DISKS, EnumSet.complementOf(EnumSet.of(rule))).safe());
    }
}
