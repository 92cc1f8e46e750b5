package dev.hawser.sim.scenarios;

import static dev.hawser.sim.scenarios.Archiving.VOLUME;
import static dev.hawser.sim.scenarios.Archiving.archive;
import static dev.hawser.sim.scenarios.Archiving.commit;
import static dev.hawser.sim.scenarios.Archiving.members;
import static dev.hawser.sim.scenarios.Archiving.objects;
import static dev.hawser.sim.scenarios.Archiving.playArchived;
import static dev.hawser.sim.scenarios.Archiving.restart;
import static dev.hawser.sim.scenarios.Archiving.trimmed;
import static dev.hawser.sim.scenarios.Keepers.counts;
import static dev.hawser.sim.scenarios.Keepers.keepLittle;
import static dev.hawser.sim.scenarios.Keepers.leaveBehind;
import static dev.hawser.sim.scenarios.Keepers.playReadAhead;
import static dev.hawser.sim.world.Scheduler.MILLI;
import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.Request;
import dev.hawser.archive.store.FaultyStore.Fault;
import dev.hawser.directory.records.Change;
import dev.hawser.peer.message.Message;
import dev.hawser.sim.world.Machine;
import dev.hawser.testkit.KnownBug;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Members of an archived shard are replaced and catch up without waiting for a reading, or for one that is gone. */
class TrimmedMovesTest {
    @Test
    void aMoveWhoseNewMembersCopyAllOfTheLogNeedsNoStore() {
        playArchived((s, _) -> {
            s.world.archive.set(Fault.DOWN, 1);
            s.moveAndWait(s.d, s.e, s.nodes.get(5));
        });
    }

    /** To read back all that the members keep can take hours. */
    @Test
    void aMoveReadsNoVolume() {
        playArchived((s, archivist) -> {
            keepLittle(s, archivist, members(s));
            s.world.archive.hide(name -> name.matches(VOLUME));
            s.moveAndWait(s.d, s.e, s.nodes.get(5));
        });
    }

    @Test
    void aNewMemberSkipsWhatHasBeenReadBackThoughTheOthersKeepIt() {
        playReadAhead((s, _) -> {
            long certified = s.replica(s.a).log().archived().through();
            s.world.archive.hide(name -> name.matches(VOLUME));
            s.moveAndWait(s.a, s.b, s.d);
            assertTrue(trimmed(s.d) >= certified && trimmed(s.a) < certified);
        });
    }

    @Test
    void aRemovedMemberIsNotWaitedFor() {
        playArchived((s, archivist) -> {
            keepLittle(s, archivist, members(s));
            s.moveAndWait(s.d, s.e, s.a);
            s.a.kill();
            s.operator.order(Change.RemoveNode.byForce(s.a.node));
            s.until("it is replaced", () -> members(s).size() == 3);
        });
    }

    @Test
    void aDeadMemberThatIsDrainedIsWaitedForAsLongAsAnyOther() {
        playArchived((s, archivist) -> {
            keepLittle(s, archivist, members(s));
            s.moveAndWait(s.d, s.e, s.a);
            s.a.kill();
            s.operator.order(new Change.DrainNode(s.a.node));
            s.within(s.world.shape.repairGraceMillis() * MILLI + 30 * SECOND, "it is replaced",
                    () -> members(s).size() == 3);
            s.a.start();
        });
    }

    @Test
    void membersAreReplacedInTurnThroughAnOutage() {
        playArchived((s, archivist) -> {
            keepLittle(s, archivist, members(s));
            s.moveAndWait(s.d, s.a, s.b);
            s.run(10 * SECOND);
            s.world.archive.set(Fault.DOWN, 1);
            s.b.wipe();
            s.b.start();
            s.within(30 * SECOND, "it counts", () -> counts(s, s.b));
        });
    }

    @Test
    void aMemberThatTheMajorityNeedsReadsNoVolumeBeyondItsOwnLog() {
        playArchived((s, archivist) -> {
            keepLittle(s, archivist, members(s));
            s.until("A leads", () -> s.replica(s.a).takesProposals());
            long last = leaveBehind(s, s.c, s.a);
            archive(s, archivist, 1);
            Set<String> own = Set.copyOf(objects(s).keySet());
            leaveBehind(s, s.c, s.a);
            s.world.archive.hide(name -> name.matches("shards/0/\\w{16}-1") && !own.contains(name));
            s.b.kill();
            s.c.boot().pause(false);
            s.until("it has a base", () -> trimmed(s.c) > last);
            commit(s, s.newAppend());
            s.b.start();
        });
    }

    @Test
    void aNeededMemberThatIsBehindANewLeadersTrimKeepsItsLogThroughAnOutage() {
        playArchived((s, archivist) -> {
            keepLittle(s, archivist, members(s));
            restart(s, List.of(s.d));
            s.moveAndWait(s.d, s.a, s.b);
            s.until("D leads", () -> s.replica(s.d).takesProposals());
            long last = leaveBehind(s, s.b, s.d);
            s.world.archive.set(Fault.DOWN, 1);
            s.a.kill();
            s.b.boot().pause(false);
            s.never(20 * SECOND, "it gives its log up", () -> trimmed(s.b) > last);
            s.world.archive.heal();
            s.within(30 * SECOND, "it catches up", () -> trimmed(s.b) > last);
            s.commit(members(s), new Request.Append(s.key, Stage.TENANT, "another", Request.Append.ANY_VERSION,
                    s.newAppend().events()));
            s.a.start();
        });
    }

    /** Nothing is damaged, but B cannot know that, and its log cannot go on from a base and also keep its old entries. */
    @Test
    void andAfterItsLeaderHasRestarted() {
        playArchived((s, archivist) -> {
            keepLittle(s, archivist, members(s));
            s.until("A leads", () -> s.replica(s.a).takesProposals());
            Stage.Dam news = s.dam(Message.ReadBack.class, s.b);
            long last = leaveBehind(s, s.b, s.a);
            news.remove();
            s.world.archive.set(Fault.DOWN, 1);
            List.of(s.a, s.c).forEach(Machine::kill);
            s.b.boot().pause(false);
            List.of(s.a, s.c).forEach(node -> s.operator.goOnWithoutArchive(node.start()));
            KnownBug.shows("the shard takes writes", () -> s.within(30 * SECOND, "the shard takes writes",
                    () -> members(s).stream().anyMatch(member -> s.replica(member).takesProposals())));
            s.world.archive.heal();
            s.within(30 * SECOND, "it has a base", () -> trimmed(s.b) > last);
            commit(s, s.newAppend());
        });
    }
}
