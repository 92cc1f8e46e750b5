package dev.hawser.sim.scenarios;

import static dev.hawser.sim.scenarios.Stage.STREAM;
import static dev.hawser.sim.scenarios.Stage.TENANT;
import static dev.hawser.sim.scenarios.Stage.assertRefused;
import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Request;
import dev.hawser.archive.catalog.Catalog;
import dev.hawser.archive.catalog.StoreGate;
import dev.hawser.archive.pages.ShardObjects;
import dev.hawser.archive.purge.LaterErasures;
import dev.hawser.archive.purge.PurgeMarks;
import dev.hawser.archive.store.FaultyStore;
import dev.hawser.archive.store.ObjectStore;
import dev.hawser.archive.store.StoreException;
import dev.hawser.directory.Build;
import dev.hawser.directory.Directory;
import dev.hawser.directory.records.Change;
import dev.hawser.peer.gate.Proofs;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.Removal;
import dev.hawser.protocol.quorum.RecoveryRecord;
import dev.hawser.sim.faults.Salvager;
import dev.hawser.sim.world.Machine;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A recovery goes on from a copy that lacks an erasure, which the archive has. */
class KeptErasuresTest {
    private static Salvager salvager(Stage s, boolean putBack) {
        return new Salvager(s.world, s.operator, putBack, List.of()).heeding(new Catalog(s.world.archive, 0));
    }

    private static void assertErased(Stage s, List<Machine> members) {
        s.run(10 * SECOND);
        members.forEach(node -> assertRefused(s.ask(node, s.newRead(null)), ErrorCode.ERASED));
        assertEquals(1,
                s.commit(members, new Request.Append(s.key, TENANT, "other", 0, s.newAppend().events())).version());
    }

    /** The copies have a hold, which was released before the erasure. */
    @ParameterizedTest
    @ValueSource(ints = {Build.FOURTH_LEVEL, Build.FIFTH_LEVEL})
    void aPutBackKeepsIt(int level) {
        Archiving.playKeeping(level, (s, archivist) -> {
            Removing r = new Removing(s);
            Id128 hold = new Id128(1, 1);
            assertNull(r.order(new Change.PlaceHold(TENANT, hold, "")));
            s.run(3 * SECOND);
            List<Runnable> putBacks = s.nodes.stream().map(Machine::copyWithBundle).toList();
            assertNull(r.order(new Change.ReleaseHold(TENANT, hold)));
            s.run(3 * SECOND);
            r.erase(STREAM);
            archivist.flushAll();
            s.endChecks();
            s.endsDown();
            putBacks.forEach(Runnable::run);
            s.nodes.forEach(Machine::start);
            s.run(5 * SECOND);
            assertNotNull(salvager(s, true).recover(Shards.DIRECTORY));
            s.run(3 * SECOND);
            assertNotNull(salvager(s, true).recover(0));
            assertErased(s, List.of(s.a, s.b, s.c));
        });
    }

    /** The erasure follows a put-back of older copies, so it is at an index that the newer copies have passed. */
    @Test
    void soDoesASecondPutBackOfLongerCopies() {
        Archiving.playArchived((s, archivist) -> {
            s.operator.move(Shards.DIRECTORY, Stage.ids(s.d, s.e, s.nodes.get(5)));
            s.recover();
            Removing r = new Removing(s);
            List<Machine> members = List.of(s.a, s.b, s.c);
            s.run(2 * SECOND);
            List<Runnable> older = members.stream().map(Machine::copyWithBundle).toList();
            Archiving.archive(s, archivist, 40);
            s.run(2 * SECOND);
            List<Runnable> newer = members.stream().map(Machine::copyWithBundle).toList();
            s.endChecks();
            s.endsDown();
            putBack(s, older);
            r.erase(STREAM);
            putBack(s, newer);
            assertErased(s, members);
        });
    }

    /** Each has a certificate and a volume of its own, and a distant store takes a tenth of a second for a call. */
    @Test
    void manyAreReadSideBySide() {
        Archiving.playArchived((s, _) -> {
            Removing r = new Removing(s);
            long commit = s.committed(s.a);
            IntStream.range(0, 4).forEach(stream -> r.erase("s" + stream));
            ObjectStore sound = s.world.archive.faultless();
            CountDownLatch together = new CountDownLatch(4);
            ObjectStore store = (ObjectStore) Proxy.newProxyInstance(getClass().getClassLoader(),
                    new Class<?>[]{ObjectStore.class}, (_, method, arguments) -> {
                        if (method.getName().equals("get") && arguments[0].toString().contains("/certificates/")) {
                            together.countDown();
                            assertTrue(together.await(60, TimeUnit.SECONDS));
                        }
                        return method.invoke(sound, arguments);
                    });
            Directory directory = s.a.boot().engine().directory();
            StoreGate gate = new StoreGate(new Catalog(store, 0), directory, new Proofs(directory), _ -> {});
            assertEquals(List.of("s0", "s1", "s2", "s3"),
                    new LaterErasures(new ShardObjects(store, directory.cluster(), 0), gate, 32)
                            .after(RecoveryRecord.NONE, commit).erasures().stream().map(Removal::name).toList());
        });
    }

    @Test
    void oneThatOnlyRetiredKeysHaveCertifiedIsADoubt() {
        Archiving.playArchived((s, _) -> {
            long commit = s.committed(s.a);
            new Removing(s).erase(STREAM);
            s.world.archive.set(FaultyStore.Fault.DOWN, 1);
            s.rotate(s.a, s.b, s.c);
            ObjectStore store = s.world.archive.faultless();
            Directory directory = s.d.boot().engine().directory();
            StoreGate gate = new StoreGate(new Catalog(store, 0), directory, new Proofs(directory), _ -> {});
            assertEquals(new LaterErasures.Found(List.of(), "it has erasures, and keys that are now retired signed it"),
                    new LaterErasures(new ShardObjects(store, directory.cluster(), 0), gate, 1)
                            .after(RecoveryRecord.NONE, commit));
        });
    }

    @Test
    void aLostBaseDoesNotPassForADroppedHistorys() {
        Archiving.playArchived((s, archivist) -> {
            s.endChecks();
            s.endsDown();
            RecoveryRecord history = salvager(s, true).recover(0);
            Archiving.archive(s, archivist, 1);
            ShardObjects objects = new ShardObjects(s.world.archive.faultless(), s.world.cluster(), 0);
            Machine leader = s.leader(Archiving.members(s));
            PurgeMarks.pointAt(objects, objects.base(s.replica(leader).log().archived().statement().base()));
            long commit = s.committed(leader);
            new Removing(s).erase(STREAM);
            Directory directory = s.d.boot().engine().directory();
            StoreGate gate = new StoreGate(new Catalog(objects.store(), 0), directory, new Proofs(directory), _ -> {});
            Archiving.objects(s)
                    .remove(objects.baseName(gate.certificates(0).findFirst().orElseThrow().statement().base()));
            assertThrows(StoreException.class, () -> new LaterErasures(objects, gate, 1).after(history, commit));
        });
    }

    @Test
    void aDamagedNewestCertificateIsADoubtAlsoForALongerCopy() {
        Archiving.playArchived((s, _) -> {
            s.endChecks();
            s.endsDown();
            ObjectStore store = s.world.archive.faultless();
            Catalog catalog = new Catalog(store, 0);
            String newest = catalog.certificates(0).findFirst().orElseThrow().name();
            Keepers.flipABit(s, newest);
            Directory directory = s.d.boot().engine().directory();
            StoreGate gate = new StoreGate(catalog, directory, new Proofs(directory), _ -> {});
            assertTrue(new LaterErasures(new ShardObjects(store, directory.cluster(), 0), gate, 1)
                    .after(RecoveryRecord.NONE, s.committed(s.a) + 10).damage().contains(newest));
        });
    }

    private static void putBack(Stage s, List<Runnable> copies) {
        copies.forEach(Runnable::run);
        s.nodes.forEach(Machine::start);
        s.run(5 * SECOND);
        Catalog catalog = new Catalog(s.world.archive, 0);
        Salvager salvager = salvager(s, true);
        assertNotNull(salvager.recover(0, salvager.inReach(), salvager.archived(catalog, 0),
                record -> catalog.put(record, s.world.dice), _ -> true));
        s.run(5 * SECOND);
    }

    @Test
    void nobodyIsServedMeanwhileAlsoByAMemberThatMissedTheRecovery() {
        Archiving.playArchived((s, _) -> {
            s.operator.move(Shards.DIRECTORY, Stage.ids(s.d, s.e, s.nodes.get(5)));
            s.recover();
            Removing r = new Removing(s);
            String token = s.commit().token();
            s.run(2 * SECOND);
            s.c.kill();
            r.erase(STREAM);
            s.endChecks();
            s.endsDown();
            List.of(s.a, s.b).forEach(Machine::wipe);
            List.of(s.b, s.c).forEach(Machine::start);
            s.run(5 * SECOND);
            Stage.Dam approvals = s.dam(Message.Approval.class, s.a, s.b, s.c);
            assertNotNull(salvager(s, false).recover(0));
            s.run(5 * SECOND);
            s.a.start();
            s.run(10 * SECOND);
            for (Machine member : List.of(s.a, s.b, s.c)) {
                assertRefused(s.ask(member, s.newRead(token)), ErrorCode.UNAVAILABLE);
                assertRefused(s.ask(member, s.newAppend()), ErrorCode.UNAVAILABLE, ErrorCode.MISROUTED);
            }
            approvals.remove();
            assertErased(s, List.of(s.a, s.b, s.c));
        });
    }
}
