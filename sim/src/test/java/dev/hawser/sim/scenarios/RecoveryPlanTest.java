package dev.hawser.sim.scenarios;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.directory.topology.Topology;
import dev.hawser.engine.recovery.LogCopy;
import dev.hawser.engine.recovery.RecoveryPlan;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.quorum.Configuration;
import dev.hawser.protocol.quorum.RecoveryRecord;
import dev.hawser.sim.world.Dice;
import dev.hawser.sim.world.Shape;
import dev.hawser.sim.world.World;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Which copy a recovery chooses. */
class RecoveryPlanTest {
    private static final RecoveryRecord FIRST = RecoveryRecord.NONE;
    private final Topology topology = new World(new Dice(1), Shape.plain(5, 5, 1), null).keys.genesis().topology();

    private static RecoveryRecord fork(long id, RecoveryRecord... known) {
        return FIRST.fork(0, new RecoveryRecord.Fork(new Id128(id, id), new LogPosition(1, 5, Hash.ZERO)),
                List.of(known),
                List.of());
    }

    private LogCopy copy(RecoveryRecord history, long term, long index, int generation) {
        List<Integer> voters = topology.placement(0).current();
        return new LogCopy(0, history, history, new LogPosition(term, index, Hash.ZERO), index,
                new Configuration(generation, voters, generation, voters, false, List.of()), generation, false);
    }

    private int source(LogCopy first, LogCopy second, Integer... preferred) throws RecoveryPlan.RefusedException {
        return RecoveryPlan.of(topology, 0, 0, Map.of(1, first, 2, second, 3, copy(FIRST, 0, 0, 0)), List.of(preferred))
                .source();
    }

    @Test
    void aLongerLogOfAReplacedHistoryIsPassedOver() throws Exception {
        assertEquals(2, source(copy(FIRST, 9, 90, 0), copy(fork(1), 2, 6, 0)));
        assertEquals(2, source(copy(fork(1), 9, 90, 0), copy(fork(2, fork(1)), 2, 6, 0)));
    }

    @Test
    void soIsOneThatLacksAMove() throws Exception {
        assertEquals(1, source(copy(FIRST, 9, 90, 0), copy(FIRST, 2, 6, 0)));
        assertEquals(2, source(copy(FIRST, 9, 90, 0), copy(FIRST, 2, 6, 1)));
    }

    @Test
    void aWholeCopyComesFirstAmongEqualsAndSoDoesAVoters() throws Exception {
        LogCopy whole = copy(FIRST, 2, 6, 0);
        LogCopy unfinished = new LogCopy(0, FIRST, FIRST, whole.last(), whole.commit(), whole.configuration(), 0, true);
        assertEquals(1, source(whole, unfinished));
        assertEquals(2, source(unfinished, whole));
        LogCopy none = copy(FIRST, 0, 0, 0);
        for (int outsider : List.of(0, 9)) {
            assertEquals(3, RecoveryPlan
                    .of(topology, 0, 0, Map.of(outsider, whole, 1, none, 2, none, 3, whole), List.of()).source());
        }
    }

    @Test
    void theOperatorChoosesBetweenHistoriesOfWhichNeitherNamesTheOther() throws Exception {
        LogCopy one = copy(fork(1), 9, 90, 0);
        LogCopy other = copy(fork(2), 2, 6, 0);
        assertTrue(assertThrows(RecoveryPlan.RefusedException.class, () -> source(one, other)).getMessage()
                .contains("--from"));
        assertEquals(2, source(one, other, 2));
    }
}
