package dev.hawser.sim;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.sim.world.Landmark;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SimulationTest {
    private static final int SEEDS = 120;
    /** Reached by one seed in twenty at most. Only these may take further seeds, so no other path grows rare unnoticed. */
    private static final Set<Landmark> BY_LUCK = Set.of(Landmark.VOUCHED_ELECTION, Landmark.ELECTION_WITHOUT_LOST,
            Landmark.START_REFUSED, Landmark.REPLICA_MISLED, Landmark.RETIRED_KEY_LIED, Landmark.EX_MEMBER_LIED,
            Landmark.ROUTES_FORGED);

    @Test
    void aFixedSetOfSeedsKeepsEveryPromiseAndReachesEveryRarePath() {
        // Too rare to count on in so few seeds. The scripted tests reach each on purpose.
        Set<Landmark> missed = EnumSet.complementOf(
                EnumSet.of(Landmark.TWIN_DISPLACED, Landmark.NODE_REPLACED, Landmark.ENTRY_REPAIRED,
                        Landmark.RUN_SPLIT, Landmark.GONE));
        // Few seeds have real clients or a thief, and a lie succeeds in one of three or four, so those go three times as far.
        runAndCrossOff(IntStream.rangeClosed(1, 3 * SEEDS).filter(seed -> seed <= SEEDS || hasClientsOrThief(seed)),
                missed);
        assertEquals(List.of(), missed.stream().filter(landmark -> !BY_LUCK.contains(landmark)).toList());
        // Any change to the product changes every run, so which seeds reach a rare path is luck. These must all pass too.
        for (int from = 2 * SEEDS; from < 5 * SEEDS && !missed.isEmpty(); from += SEEDS) {
            runAndCrossOff(IntStream.rangeClosed(from + 1, from + SEEDS)
                    .filter(seed -> seed > 3 * SEEDS || !hasClientsOrThief(seed)), missed);
        }
        assertEquals(Set.of(), missed);
    }

    private static boolean hasClientsOrThief(int seed) {
        return seed % Simulation.CLIENT_SHARE == 0 || seed % Simulation.CLIENT_SHARE == Simulation.THIEFS_SEED;
    }

    private static void runAndCrossOff(IntStream seeds, Set<Landmark> missed) {
        for (Simulation.Result result : seeds.parallel().mapToObj(seed -> Simulation.run(seed, null)).toList()) {
            if (result.failure() != null) {
                throw new AssertionError("replay it with sim/run --trace " + result.seed(), result.failure());
            }
            missed.removeIf(landmark -> result.landmarks().get(landmark) > 0);
        }
    }

    /** https://github.com/etcd-io/etcd/issues/14303: after a restore, readers past the lost end got no error. */
    @Test
    void aClusterIsRestoredFromAStoreThatFailsAndWhatWasLostIsRefused() {
        LongAdder refusals = new LongAdder();
        LongStream.rangeClosed(1, 10).parallel().forEach(seed -> {
            Simulation.Result result = Simulation.runWithArchive(seed,
                    line -> refusals.add(line.contains(" gives LOST_IN_RESTORE") ? 1 : 0));
            if (result.failure() != null) {
                throw new AssertionError("replay it with sim/run --archive --trace " + seed, result.failure());
            }
        });
        assertNotEquals(0, refusals.sum());
    }

    @Test
    void answersAndVotesCountOnlyAmongTheMembersThatTheyWereGivenUnder() {
        assertNotEquals(0, timesReached(Landmark.RUN_SPLIT, "--resize", seed -> Simulation.runResizing(seed, null)));
    }

    @Test
    void noForgeryReachesTheArchive() {
        assertNotEquals(0, timesReached(Landmark.KEY_RETIRED_IN_LOG, "--thief --archive",
                seed -> Simulation.runWithAThief(seed, true, null)));
    }

    @Test
    void noDiskThatTurnsUpUndoesARecovery() {
        assertNotEquals(0,
                timesReached(Landmark.REPLICA_DROPPED, "--recover", seed -> Simulation.runWithRecoveries(seed, null)));
    }

    @Test
    void onlyWhatIsOrderedIsRemovedAndItStaysHidden() {
        LongAdder refusals = new LongAdder();
        long gone = timesReached(Landmark.GONE, "--erase",
                seed -> Simulation.runWithRemovals(seed, line -> refusals.add(line.contains(" gives HELD") ? 1 : 0)));
        assertNotEquals(0, refusals.sum());
        assertNotEquals(0, gone);
    }

    @Test
    void whatIsGoneIsInNoLostHistory() {
        assertNotEquals(0, timesReached(Landmark.GONE, "--erase --recover",
                seed -> Simulation.runWithRecoveriesAndPurges(seed, null)));
    }

    /** Runs the first dozen seeds of a mode, which must pass. */
    private static long timesReached(Landmark landmark, String mode, LongFunction<Simulation.Result> run) {
        return LongStream.rangeClosed(1, 12).parallel().mapToObj(run).mapToLong(result -> {
            if (result.failure() != null) {
                throw new AssertionError("replay it with sim/run " + mode + " --trace " + result.seed(),
                        result.failure());
            }
            return result.landmarks().get(landmark);
        }).sum();
    }

    @ParameterizedTest
    @ValueSource(longs = {3, 17, 30, 42})
    void aSeedReplaysExactlyOnAnyThreadWithOrWithoutATrace(long seed) {
        List<String> first = new ArrayList<>();
        List<String> second = new ArrayList<>();
        Simulation.Result traced = Simulation.run(seed, first::add);
        CompletableFuture.runAsync(() -> Simulation.run(seed, second::add)).join();

        assertTrue(first.size() > 100, "the trace says what happened");
        assertEquals(first, second);
        assertEquals(traced.fingerprint(), Simulation.run(seed, null).fingerprint());
        assertNotEquals(traced.fingerprint(), Simulation.run(seed + 1, null).fingerprint());
    }
}
