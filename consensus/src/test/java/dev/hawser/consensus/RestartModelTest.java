package dev.hawser.consensus;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.consensus.RestartModel.Bounds;
import dev.hawser.consensus.RestartModel.Result;
import dev.hawser.consensus.RestartModel.Rule;
import dev.hawser.consensus.RestartModel.Shortcut;
import java.util.EnumSet;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Searches {@link RestartModel} with every rule, and without each. {@code -Dlarge=true} adds the longer searches. */
class RestartModelTest {
    private static final Bounds TWO_ELECTIONS = new Bounds(3, true, 1, 2, 0, 0, 1, 0);
    private static final Bounds ONE_OF_EACH = new Bounds(3, true, 1, 1, 1, 1, 1, 0);
    private static final Bounds ONE_LOST = new Bounds(3, true, 1, 2, 0, 0, 0, 1);

    static Stream<Bounds> searches() {
        Stream<Bounds> large = Stream.of(new Bounds(3, false, 1, 2, 2, 0, 1, 0), new Bounds(3, true, 1, 2, 1, 0, 1, 0));
        return Stream.concat(Stream.of(TWO_ELECTIONS, ONE_OF_EACH, new Bounds(5, true, 2, 1, 0, 0, 1, 0)),
                Boolean.getBoolean("large") ? large : Stream.empty());
    }

    @ParameterizedTest
    @MethodSource("searches")
    void noCommitIsLostOrMissedByARead(Bounds bounds) {
        Result result = RestartModel.search(bounds, rules(bounds));
        assertTrue(result.safe() && result.passedOver(), result.toString());
    }

    static Stream<Bounds> searchesWithLostMembers() {
        Stream<Bounds> large = Stream.of(new Bounds(3, true, 1, 3, 0, 0, 0, 1), new Bounds(5, true, 2, 1, 0, 0, 0, 2));
        return Stream.concat(
                Stream.of(ONE_LOST, new Bounds(3, false, 1, 2, 1, 0, 1, 1), new Bounds(3, false, 1, 1, 1, 2, 0, 1),
                        new Bounds(5, true, 2, 1, 0, 0, 0, 1)),
                Boolean.getBoolean("large") ? large : Stream.empty());
    }

    @ParameterizedTest
    @MethodSource("searchesWithLostMembers")
    void norIsOneWhenMembersAreDeclaredLostAndComeBack(Bounds bounds) {
        Result result = RestartModel.search(bounds, rules(bounds));
        assertTrue(result.safe() && result.wentWithout(), result.toString());
    }

    @ParameterizedTest
    @EnumSource
    void eachRuleIsNeeded(Rule rule) {
        Bounds bounds = switch (rule) {
            case FENCE_IS_DURABLE, FIRST_ENTRY_ONLY -> ONE_OF_EACH;
            case FENCED_VOTE_IS_EMPTY, LOSS_ENDS_WITH_A_NEW_SEAT -> ONE_LOST;
            default -> TWO_ELECTIONS;
        };
        Set<Rule> others = rules(bounds);
        assertTrue(others.remove(rule));
        assertFalse(RestartModel.search(bounds, others).safe());
    }

    @ParameterizedTest
    @EnumSource
    void everyShortcutIsUnsafe(Shortcut shortcut) {
        assertEquals(shortcut == Shortcut.NONE,
                RestartModel.search(new Bounds(3, false, 1, 1, 1, 2, 1, 0), EnumSet.allOf(Rule.class), shortcut)
                        .safe());
    }

    @Test
    void itIsTheVouchThatUndoesAnExclusionThere() {
        Result result = RestartModel.search(new Bounds(3, false, 1, 1, 1, 2, 0, 0), EnumSet.allOf(Rule.class),
                Shortcut.EXCLUDE_THE_SILENT);
        assertTrue(result.safe() && result.wentWithout(), result.toString());
    }

    /** Below level 4 no member is lost, and a fence does not change a vote's status. */
    private static Set<Rule> rules(Bounds bounds) {
        return bounds.lost() > 0
                ? EnumSet.allOf(Rule.class)
                : EnumSet.complementOf(EnumSet.of(Rule.FENCED_VOTE_IS_EMPTY));
    }
}
