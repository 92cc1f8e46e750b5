package dev.hawser.consensus;

import static dev.hawser.consensus.BlockModel.Act.BLOCK;
import static dev.hawser.consensus.BlockModel.Act.DAMAGE;
import static dev.hawser.consensus.BlockModel.Act.ELECTION;
import static dev.hawser.consensus.BlockModel.Act.FORGERY;
import static dev.hawser.consensus.BlockModel.Act.RESEAT;
import static dev.hawser.consensus.BlockModel.Act.RESTART;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.consensus.BlockModel.Act;
import dev.hawser.consensus.BlockModel.Bounds;
import dev.hawser.consensus.BlockModel.Promise;
import dev.hawser.consensus.BlockModel.Result;
import dev.hawser.consensus.BlockModel.Rule;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Searches {@link BlockModel} with every condition, and without each. {@code -Dlarge=true} adds the longer searches. */
class BlockModelTest {
    private static Bounds inOrder(Act... acts) {
        return new Bounds(List.of(acts), true, Set.of(1));
    }

    private static Bounds anyOrder(Act... acts) {
        return new Bounds(List.of(acts), false, Set.of(1));
    }

    private static Bounds allAcking(Act... acts) {
        return new Bounds(List.of(acts), false, Set.of(0, 1, 2));
    }

    static Stream<Bounds> searches() {
        return Stream.concat(small().stream(), Boolean.getBoolean("large") ? large().stream() : Stream.empty());
    }

    private static List<Bounds> small() {
        return List.of(allAcking(BLOCK), anyOrder(BLOCK, FORGERY), anyOrder(BLOCK, DAMAGE), anyOrder(BLOCK, ELECTION),
                inOrder(BLOCK, RESTART, RESEAT));
    }

    private static List<Bounds> large() {
        return List.of(allAcking(BLOCK, FORGERY), allAcking(BLOCK, DAMAGE), allAcking(BLOCK, ELECTION),
                anyOrder(BLOCK, BLOCK), anyOrder(BLOCK, RESTART, RESEAT), inOrder(BLOCK, ELECTION, RESTART),
                inOrder(ELECTION, RESTART, RESEAT, BLOCK));
    }

    /** Where a condition's absence shows soonest. */
    private static Bounds boundsFor(Rule rule) {
        return switch (rule) {
            case TAKEN, SYNCED, RECEIVER_EXCLUDES -> inOrder(BLOCK);
            case SAME_TERM, DECIDED_AT_SENDING, RECEIVER_SAME_TERM -> inOrder(BLOCK, ELECTION);
            case NOT_CUT -> inOrder(BLOCK, FORGERY);
            case RECOVERED -> inOrder(ELECTION, RESTART, RESEAT, BLOCK);
            case SEATED -> inOrder(BLOCK, RESTART, RESEAT);
            case RECEIVER_HOLDS -> new Bounds(List.of(BLOCK, DAMAGE), true, Set.of(0, 1));
        };
    }

    /**
     * An ack that was true when its entry was taken is one that was sent then and delayed, so the conditions that can
     * only have changed since keep acks true to the moment, and are not what keeps commits safe.
     */
    @ParameterizedTest
    @MethodSource("searches")
    void theConditionsSufficeAndSomeAreNotNeededForSafety(Bounds bounds) {
        assertKept(Promise.FAITHFUL, Set.of(), bounds);
        assertKept(Promise.SAFE, EnumSet.of(Rule.SAME_TERM, Rule.NOT_CUT, Rule.SEATED), bounds);
        assertKept(Promise.SAFE, Set.of(Rule.DECIDED_AT_SENDING), bounds);
    }

    @ParameterizedTest
    @EnumSource
    void withoutAnyOneConditionABlockAckStandsForAFalseOne(Rule rule) {
        assertBroken("an ack that", Promise.FAITHFUL, rule);
    }

    @Test
    void withoutTheseACommitIsWrong() {
        assertBroken("a commit that no majority has synced", Promise.SAFE, Rule.TAKEN);
        assertBroken("a commit that no majority has synced", Promise.SAFE, Rule.SYNCED);
        assertBroken("a commit that no majority has synced", Promise.SAFE, Rule.RECEIVER_EXCLUDES);
        assertBroken("a commit of what the replica lacks", Promise.SAFE, Rule.RECEIVER_HOLDS);
        assertBroken("two logs are committed", Promise.SAFE, Rule.RECOVERED);
    }

    private static void assertKept(Promise promise, Set<Rule> dropped, Bounds bounds) {
        Result result = BlockModel.search(promise, dropped, bounds);
        assertNull(result.violation(), "without " + dropped);
        assertTrue(result.states() > 1000, result.states() + " states");
        if (Boolean.getBoolean("large")) {
            System.out.println(bounds + " without " + dropped + ": " + result.states() + " states");
        }
    }

    private static void assertBroken(String how, Promise promise, Rule rule) {
        String violation = BlockModel.search(promise, Set.of(rule), boundsFor(rule)).violation();
        assertTrue(violation != null && violation.startsWith(how), "without " + rule + ": " + violation);
    }
}
