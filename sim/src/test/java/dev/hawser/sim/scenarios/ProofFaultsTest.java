package dev.hawser.sim.scenarios;

import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.peer.message.Message;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.quorum.Checkpoint;
import dev.hawser.sim.world.Machine;
import dev.hawser.storage.disk.SimulatedDisk;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** What replicas will sign for receipts and exports. */
class ProofFaultsTest {
    private static Set<Integer> signers(Stage s, Machine at) {
        CompletableFuture<Checkpoint> checkpoint = at.boot().engine().checkpoint(0, 0);
        s.until("there is a checkpoint", checkpoint::isDone);
        return checkpoint.join().seals().stream().map(Seal::node).collect(Collectors.toSet());
    }

    /** The index that a member would sign as an export's end, or -1 if it refuses. */
    private static long end(Stage s, Machine at) {
        CompletableFuture<LogPosition> fresh = at.boot().engine().freshCommit(0);
        s.until("the member answers", fresh::isDone);
        return fresh.isCompletedExceptionally() ? -1 : fresh.join().index();
    }

    @Test
    void aMemberThatIsBehindGivesNoEndUntilItHasCaughtUp() {
        Stage.play(s -> {
            Stage.Dam entries = s.dam(Message.Append.class, s.c);
            s.commit();
            long acknowledged = s.committed(s.a);
            assertEquals(-1, end(s, s.c));
            entries.remove();
            s.settle();
            assertTrue(end(s, s.c) >= acknowledged);
        });
    }

    @Test
    void aDeposedLeaderGivesNoEnd() {
        Stage.play(s -> {
            s.isolate(s.a, s.b);
            assertEquals(-1, end(s, s.a));
            s.commit(s.c, s.d, s.e);
            assertEquals(-1, end(s, s.a));
            assertEquals(-1, end(s, s.b));
        });
    }

    @Test
    void aMajorityThatLacksAnAppendBecauseOfAnOldDiskGivesNoEnd() {
        Stage.play(s -> {
            SimulatedDisk backup = s.c.disk.copy();
            s.isolate(s.d, s.e);
            s.commit(s.a, s.b, s.c);
            s.c.kill();
            s.c.restore(backup);
            s.network.heal();
            s.isolate(s.a, s.b);
            s.c.start();
            s.run(5 * SECOND);
            List.of(s.c, s.d, s.e).forEach(member -> assertEquals(-1, end(s, member)));
        });
    }

    @Test
    void membersThatMissedTheirShardsMoveGiveNoEnd() {
        Stage.play(10, 1, s -> {
            s.isolate(s.d, s.e);
            Machine[] newcomers = s.nodes.subList(5, 10).toArray(Machine[]::new);
            s.moveAndWait(newcomers);
            s.commit(newcomers);
            s.nodes.subList(0, 5).forEach(former -> assertEquals(-1, end(s, former)));
        });
    }

    @Test
    void everyHealthyMemberSealsACheckpoint() {
        Stage.play(s -> assertEquals(Set.copyOf(Stage.ids(s.a, s.b, s.c, s.d, s.e)), signers(s, s.b)));
    }

    @Test
    void aMajorityIsEnoughIfHealthyMembersWithholdTheirSeals() {
        Stage.play(s -> {
            s.dam(Message.CosignRequest.class, s.d, s.e);
            assertEquals(Set.copyOf(Stage.ids(s.a, s.b, s.c)), signers(s, s.b));
        });
    }
}
