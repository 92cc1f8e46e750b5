package dev.hawser.consensus;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.consensus.RestartModel.Bounds;
import dev.hawser.consensus.RestartModel.Result;
import dev.hawser.consensus.RestartModel.Rule;
import java.util.EnumSet;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Searches {@link RestartModel} with every rule, and without each. {@code -Dlarge=true} adds the longer searches. */
class RestartModelTest {
    private static final Bounds TWO_ELECTIONS = new Bounds(3, true, 1, 2, 0, 0, 1);
    private static final Bounds ONE_OF_EACH = new Bounds(3, true, 1, 1, 1, 1, 1);

    static Stream<Bounds> searches() {
        Stream<Bounds> large = Stream.of(new Bounds(3, false, 1, 2, 2, 0, 1), new Bounds(3, true, 1, 2, 1, 0, 1));
        return Stream.concat(Stream.of(TWO_ELECTIONS, ONE_OF_EACH, new Bounds(5, true, 2, 1, 0, 0, 1)),
                Boolean.getBoolean("large") ? large : Stream.empty());
    }

    @ParameterizedTest
    @MethodSource("searches")
    void noCommitIsLostOrMissedByARead(Bounds bounds) {
        Result result = RestartModel.search(bounds, EnumSet.allOf(Rule.class));
        assertTrue(result.safe() && result.passedOver(), result.toString());
    }

    @ParameterizedTest
    @EnumSource
    void eachRuleIsNeeded(Rule rule) {
        Bounds bounds = rule == Rule.FENCE_IS_DURABLE || rule == Rule.FIRST_ENTRY_ONLY ? ONE_OF_EACH : TWO_ELECTIONS;
        assertFalse(RestartModel.search(bounds, EnumSet.complementOf(EnumSet.of(rule))).safe());
    }
}
