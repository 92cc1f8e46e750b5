package dev.hawser.sim.scenarios;

import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hawser.archive.store.FaultyStore;
import dev.hawser.directory.Build;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.EventBatch;
import dev.hawser.sim.faults.Archivist;
import dev.hawser.sim.world.Machine;
import dev.hawser.sim.world.Shape;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A disk turns up with a history that its shard has given up, and has trimmed past all that the others hold. */
class FoundDiskTest {
    /** No recovery has named either history, and the found one wins the election by its later terms. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void itsBaseTakesThePlaceOfNoCommit(boolean storeIsUp) {
        Stage.playAtLevel(Build.THIRD_LEVEL, Shape.plain(8, 5, 1), s -> {
            List<Machine> members = s.nodes.subList(0, 5);
            Runnable find = fork(s, members).getFirst();
            LogPosition acknowledged = s.replica(s.b).log().committed();
            if (!storeIsUp) {
                s.world.archive.set(FaultyStore.Fault.DOWN, 1);
            }
            find.run();
            s.a.start();
            long givenUp = s.last(s.a).index();
            s.never(30 * SECOND, "a member takes the other history",
                    () -> members.stream().skip(1).anyMatch(node -> s.committed(node) >= givenUp - 5));
            s.world.archive.heal();
            s.within(60 * SECOND, "the found disk is copied afresh",
                    () -> s.committed(s.a) >= acknowledged.index() && s.last(s.a).equals(s.last(s.b)));
            assertEquals(5, s.commit().version());
            assertEquals(5, s.read(s.a, null).head());
            s.endsDown();
        });
    }

    /** It has no entry to compare with theirs, on its disk or from the store. */
    @Test
    void aLaterTermBehindItsTrimIsProofEnough() {
        Stage.playAtLevel(Build.THIRD_LEVEL, Shape.plain(8, 5, 1), s -> {
            List<Machine> members = s.nodes.subList(0, 5);
            Runnable find = fork(s, members).getFirst();
            IntStream.range(0, 10).forEach(_ -> {
                Machine leader = s.leader(members);
                leader.boot().pause(true);
                s.leader(s.allBut(leader));
                leader.boot().pause(false);
                s.run(SECOND);
            });
            s.world.archive.set(FaultyStore.Fault.DOWN, 1);
            find.run();
            s.a.start();
            s.assume(s.last(s.b).term() > s.last(s.a).term() && s.last(s.b).index() < Archiving.trimmed(s.a));
            s.within(60 * SECOND, "the found disk is copied afresh",
                    () -> s.replica(s.a) != null && s.last(s.a).equals(s.last(s.b)));
            assertEquals(5, s.read(s.a, s.commit().token()).head());
            s.endsDown();
        });
    }

    @Test
    void anEmptiedDiskThatTakesItsBaseMakesNoMajorityForIt() {
        Stage.playAtLevel(Build.THIRD_LEVEL, Shape.plain(8, 3, 1), s -> {
            Runnable find = fork(s, s.nodes.subList(0, 3)).getFirst();
            LogPosition acknowledged = s.replica(s.b).log().committed();
            find.run();
            s.c.wipe();
            s.nodes.forEach(Machine::start);
            long givenUp = s.last(s.a).index();
            s.until("the emptied one has taken the base", () -> s.committed(s.c) >= givenUp - 5);
            s.never(60 * SECOND, "the sound one gives way",
                    () -> !s.replica(s.b).log().committed().equals(acknowledged));
            s.endsDown();
        });
    }

    @Test
    void aMajorityOfSuchDisksOverrulesTheRestWhichSetTheirEventsAside() {
        Stage.playAtLevel(Build.THIRD_LEVEL, Shape.plain(8, 3, 1), s -> {
            fork(s, s.nodes.subList(0, 3)).subList(0, 2).forEach(Runnable::run);
            s.nodes.forEach(Machine::start);
            assertEquals(32, s.read(s.c, s.commit().token()).head());
            assertEquals(4, ((EventBatch) s.c.setAside.getLast().body()).lastVersion());
            s.endsDown();
        });
    }

    /** Trims 30 events, puts every disk back to before them, and commits three others. Each result brings a lost disk back. */
    private static List<Runnable> fork(Stage s, List<Machine> members) {
        s.operator.move(Shards.DIRECTORY, Stage.ids(s.nodes.get(5), s.nodes.get(6), s.nodes.get(7)));
        s.world.localRetentionBytes = 1;
        Archiving.restart(s, members);
        List<Runnable> putBacks = members.stream().map(Machine::copyWithBundle).toList();
        new Archivist(s.world, s.operator).setArchive();
        IntStream.range(0, 5).forEach(_ -> Archiving.restart(s, List.of(s.leader(members))));
        Archiving.trimAll(s, 30);
        s.run(2 * SECOND);
        List<Runnable> finds = members.stream().map(Machine::copyWithBundle).toList();
        s.world.localRetentionBytes = 0;
        s.endChecks();
        // With the store up, the shard would wait for a recovery.
        s.world.archive.set(FaultyStore.Fault.DOWN, 1);
        putBacks.forEach(Runnable::run);
        members.forEach(node -> s.operator.goOnWithoutArchive(node.start()));
        IntStream.range(0, 3).forEach(_ -> s.commit());
        s.world.archive.heal();
        s.run(20 * SECOND);
        return finds;
    }
}
