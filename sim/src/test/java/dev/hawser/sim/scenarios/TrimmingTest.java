package dev.hawser.sim.scenarios;

import static dev.hawser.sim.scenarios.TrimmingTest.assertNothingIsTrimmed;
import static dev.hawser.sim.world.Scheduler.MILLI;
import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.Anchor;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Event;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.StreamHead;
import dev.hawser.archive.pages.ShardObjects;
import dev.hawser.archive.shard.ArchiveAudit;
import dev.hawser.archive.store.FaultyStore.Fault;
import dev.hawser.archive.store.FaultyStore;
import dev.hawser.archive.store.MemoryStore;
import dev.hawser.directory.records.Change;
import dev.hawser.peer.gate.Rejection;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.archive.ObjectId;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Signer;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.ControlEntry;
import dev.hawser.protocol.log.EventBatch;
import dev.hawser.protocol.quorum.ArchiveCertificate;
import dev.hawser.protocol.quorum.ArchiveStatement;
import dev.hawser.protocol.quorum.Checkpoint;
import dev.hawser.sim.faults.Archivist;
import dev.hawser.sim.world.Machine;
import dev.hawser.sim.world.Shape;
import dev.hawser.storage.Store;
import dev.hawser.testkit.KnownBug;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The promises on both sides of a trim, and other systems' public bugs in tiered storage. */
class TrimmingTest {
    private static final Shape THREE_OF_SIX = Shape.plain(6, 3, 1);

    /** Every node keeps as little as it may. */
    static void play(Consumer<Stage> script) {
        Stage.play(THREE_OF_SIX, s -> {
            s.world.localRetentionBytes = 1;
            for (Machine machine : s.nodes) {
                machine.kill();
                machine.start();
                s.recover();
            }
            new Archivist(s.world, s.operator).setArchive();
            s.until("the archive is set", () -> s.nodes.stream().allMatch(node -> node.boot().archive() != null));
            script.accept(s);
            s.world.archive.heal();
        });
    }

    static List<Machine> members(Stage s) {
        return s.world.history.configuration(0).voters().stream().map(s.world::machine)
                .filter(machine -> machine.boot() != null).toList();
    }

    static long trimmed(Machine machine) {
        return machine.boot().store().trims().trimmed(0);
    }

    static Reply.Appended commit(Stage s, Request.Append append) {
        return s.commit(members(s), append);
    }

    private static Request.Append withId(Stage s, String id, String data) {
        Request.Append any = s.newAppend();
        return new Request.Append(any.key(), any.tenant(), "ids", any.expectedVersion(),
                List.of(Event.json(id, "", data)));
    }

    /** Commits some events, and waits until every running member has trimmed them all. */
    static void trimAll(Stage s, int events) {
        IntStream.range(0, events).forEach(_ -> commit(s, s.newAppend()));
        // A certificate can commit together with the last event, and needs no volume of its own.
        long last = s.world.history.log(0).reversed().stream().map(fact -> fact.entry)
                .filter(entry -> entry.body() instanceof EventBatch).findFirst().orElseThrow().index();
        s.within(60 * SECOND, "all is trimmed", () -> members(s).stream().allMatch(member -> trimmed(member) >= last));
    }

    static void assertNothingIsTrimmed(Stage s, long before) {
        s.never(15 * SECOND, "a replica trims", () -> members(s).stream().anyMatch(member -> trimmed(member) > before));
    }

    /** A cursor past the last certificate would be lost in a restore that lost no event. */
    @Test
    void aQuietShardsReaderWaitsWhereTheArchiveEndsAndNeedsNoStore() {
        play(s -> {
            trimAll(s, 5);
            s.run(SECOND);
            Machine member = members(s).getFirst();
            Reply.FeedPage all = (Reply.FeedPage) s.ask(member,
                    new Request.Feed(s.key, Stage.TENANT, null, 0, 0, 100, 0));
            assertEquals(s.replica(member).log().archived().through(), all.through());
            assertTrue(all.through() < s.committed(member) && !all.more());

            s.world.archive.set(Fault.DOWN, 1);
            Anchor end = all.anchorAt(all.through());
            for (Machine each : members(s)) {
                for (int waitMillis : new int[]{0, 100}) {
                    assertEquals(new Reply.FeedPage(List.of(), end.index(), false, List.of(end)), s.ask(each,
                            new Request.Feed(s.key, Stage.TENANT, null, 0, end.index(), 100, waitMillis, end)));
                }
            }
        });
    }

    /** Pulsar 9306: an offload counted as complete though its record was never written. */
    @Test
    void anUploadWithoutACertificateTrimsNothing() {
        play(s -> {
            trimAll(s, 5);
            long before = s.world.history.log(0).size();
            int objects = s.world.archive.listAll("shards/", "").size();
            s.dam(Message.CertifySeal.class, s.a, s.b, s.c);
            IntStream.range(0, 20).forEach(_ -> commit(s, s.newAppend()));
            assertNothingIsTrimmed(s, before);
            assertTrue(s.world.archive.listAll("shards/", "").size() > objects);
        });
    }

    @Test
    void aLeaderThatClaimsAnUploadItNeverMadeGetsNoSeal() {
        play(s -> {
            trimAll(s, 5);
            long before = s.world.history.log(0).size();
            s.world.archive.set(Fault.LOST_WRITE, 1);
            commit(s, s.newAppend());
            s.run(SECOND);
            Machine leader = s.leader(members(s));
            Stage.Dam seals = s.dam(Message.CertifySeal.class, leader);
            ArchiveStatement claim = new ArchiveStatement(0, 0, s.replica(leader).log().archived().statement().base(),
                    s.last(leader), s.world.cluster());
            members(s).stream().filter(member -> !member.equals(leader))
                    .forEach(member -> s.deliver(leader, member, new Message.CertifyRequest(0, claim)));
            assertNothingIsTrimmed(s, before);
            assertEquals(List.of(), seals.held);
        });
    }

    /** Pulsar 17512: a record that seemed to have failed had been written, and the clean-up deleted its copy. */
    @Test
    void aCertificateWhoseAcksAreLostStaysGood() {
        play(s -> {
            trimAll(s, 5);
            String token = commit(s, s.newAppend()).token();
            s.run(100 * MILLI);
            Machine leader = s.leader(members(s));
            long before = s.committed(leader);
            Stage.Dam acks = s.dam(Message.Ack.class, leader);
            s.within(20 * SECOND, "the others commit a certificate",
                    () -> members(s).stream()
                            .anyMatch(member -> s.replica(member).log().archived().through() >= before));
            leader.kill();
            acks.remove();
            trimAll(s, 3);
            leader.start();
            s.recover();
            assertEquals(10, s.read(leader, token).events().size());
        });
    }

    /** Kafka 14301: a restart took the local start for the log's. */
    @Test
    void everythingReadsAfterARebuildAndAtANewLeader() {
        play(s -> {
            String token = commit(s, s.newAppend()).token();
            Anchor cursor = s.last(s.leader(members(s))).anchor();
            trimAll(s, 150);
            s.run(5 * SECOND);
            s.nodes.forEach(Machine::killAndDeleteManifest);
            s.nodes.forEach(Machine::start);
            s.recover();
            s.moveAndWait(s.d, s.a, s.b);
            s.within(30 * SECOND, "the new replica leads", () -> s.replica(s.d).takesProposals());
            assertTrue(trimmed(s.d) > 150);
            String key = s.newAppend().key();
            for (Machine member : members(s)) {
                assertEquals(152, s.read(member, token).events().size());
                Reply feed = s.ask(member,
                        new Request.Feed(key, Stage.TENANT, null, 0, cursor.index(), 1000, 0, cursor));
                assertEquals(150, ((Reply.FeedPage) feed).events().size());
                Reply streams = s.ask(member, new Request.Streams(key, Stage.TENANT, 0, "", "", 10));
                assertEquals(List.of(new StreamHead(Stage.STREAM, 152)), ((Reply.Streams) streams).streams());
                assertEquals(List.of(), member.boot().alarms());
            }
            Future<Checkpoint> proof = s.d.boot().engine().checkpoint(0, cursor.index());
            s.until("a trimmed entry is proved", proof::isDone);
            assertEquals(cursor, proof.resultNow().body().position().anchor());
        });
    }

    /** C takes the base before it hears of the retirement, so it keeps its index, and the forged names in it. */
    @Test
    void streamsOfAForgedLogAreNotListedOnceABaseHasReplacedIt() {
        play(s -> {
            trimAll(s, 5);
            s.settle();
            List<Signer> stolen = List.of(s.a.signer(), s.b.signer());
            s.isolate(s.c);
            s.rotate(s.a, s.b);
            MisledReplicaTest.forgeAt(s, s.c, 6, stolen);
            assertEquals(s.last(s.c).index(), s.committed(s.c));
            IntStream.range(0, 20).forEach(_ -> s.commit(s.a));
            long forged = s.last(s.c).index();
            s.within(60 * SECOND, "A and B trim", () -> trimmed(s.a) > forged && trimmed(s.b) > forged);
            Stage.Dam news = s.dam((_, _, message) -> message instanceof Message.Deltas
                    || (message instanceof Message.ForShard ofShard && ofShard.shard() == Shards.DIRECTORY));
            s.network.heal();
            s.within(60 * SECOND, "C takes a base", () -> trimmed(s.c) > forged);
            news.remove();
            s.settle();

            Id128 tenant = s.world.history.directory().tenant(Stage.TENANT).id();
            assertTrue(s.c.boot().store().streams(0, tenant, new byte[0], 10).contains("forged-1"));
            Request.Streams list = new Request.Streams(s.newAppend().key(), Stage.TENANT, 0, "", "", 2);
            Reply.Streams page = (Reply.Streams) s.ask(s.c, list);
            assertEquals(List.of(Stage.STREAM), page.streams().stream().map(StreamHead::name).toList());
            assertEquals(s.ask(s.a, list), page);
        });
    }

    /** Redpanda 29623: trimming lost what recognises a retry. */
    @Test
    void anOldIdIsKnownAfterEveryReplicaIsReplaced() {
        play(s -> {
            List<String> ids = List.of("7", "8", "f3a9c1", "0b77e2");
            List<Reply.Appended> first = ids.stream().map(id -> commit(s, withId(s, id, "1"))).toList();
            trimAll(s, 20);
            s.moveAndWait(s.d, s.e, s.nodes.get(5));
            s.recover();
            Machine leader = s.leader(members(s));

            s.world.archive.set(Fault.DOWN, 1);
            ids.forEach(id -> Stage.assertRefused(s.ask(leader, withId(s, id, "1")), ErrorCode.UNAVAILABLE));
            // Neither a greater id nor a version needs the archive.
            assertEquals(5, commit(s, withId(s, "fffffff", "1")).version());
            Request.Append late = s.newAppend(3, 10);
            Stage.assertRefused(s.ask(leader, new Request.Append(late.key(), late.tenant(), late.stream(), 3,
                    List.of(Event.json("a much greater id", "", "1")))), ErrorCode.VERSION_CONFLICT);

            s.world.archive.heal();
            for (int i = 0; i < ids.size(); i++) {
                assertEquals(new Reply.Appended(i + 1, first.get(i).token(), 0),
                        s.ask(leader, withId(s, ids.get(i), "1")));
                Stage.assertRefused(s.ask(leader, withId(s, ids.get(i), "2")), ErrorCode.ID_CONFLICT);
            }
            assertEquals(6, commit(s, withId(s, "5", "1")).version());
        });
    }

    @Test
    void filtersOnDiskLetRandomIdsThroughAnOutageAndARestart() {
        play(s -> {
            IntStream.range(0, 400).forEach(at -> commit(s, withId(s, "z" + (1000 + at), "1")));
            trimAll(s, 1);
            Machine leader = s.leader(members(s));
            s.dam(Message.CertifySeal.class, s.a, s.b, s.c);
            s.commit(List.of(leader), withId(s, "a0000", "1"));
            s.run(SECOND);

            s.world.archive.set(Fault.DOWN, 1);
            leader.kill();
            leader.start();
            s.within(60 * SECOND, "it leads again", () -> s.replica(leader).takesProposals());
            assertEquals(402, s.commit(List.of(leader), withId(s, "a0001", "1")).version());
            Stage.assertRefused(s.ask(leader, withId(s, "z1007", "1")), ErrorCode.UNAVAILABLE);
        });
    }

    /** Archives some events that no node has trimmed, spoils their first volume, and then lets the nodes trim. */
    private static void playWithSpoiltVolume(BiConsumer<Map<String, byte[]>, String> spoil,
            BiConsumer<Stage, String> script) {
        Stage.play(THREE_OF_SIX, s -> {
            Archivist archivist = new Archivist(s.world, s.operator);
            archivist.setArchive();
            s.recover();
            IntStream.range(0, 21).forEach(_ -> commit(s, s.newAppend()));
            archivist.flushAll();
            ShardObjects stored = new ShardObjects(s.world.archive, s.world.cluster(), 0);
            List<Base> bases = new ArrayList<>();
            ArchiveAudit.verify(stored, s.replica(s.leader(members(s))).log().archived().statement().base(),
                    (_, _) -> true, bases::addFirst);
            String volume = stored.name(new ObjectId(bases.getFirst().attempt(), 0));
            spoil.accept(objects(s), volume);
            s.world.localRetentionBytes = 1;
            for (Machine machine : members(s)) {
                machine.kill();
                machine.start();
                s.recover();
            }
            script.accept(s, volume);
            trimAll(s, 1);
            assertEquals(23, s.read(s.a, null).events().size());
        });
    }

    static Map<String, byte[]> objects(Stage s) {
        return ((MemoryStore) s.world.archive.faultless()).objects();
    }

    @Test
    void aVolumeThatTheStoreHasLostIsWrittenAgainBeforeItIsTrimmed() {
        playWithSpoiltVolume(Map::remove, (s, volume) -> s.within(30 * SECOND, "it is back, and a node says so",
                () -> objects(s).containsKey(volume) && members(s).stream()
                        .anyMatch(member -> member.boot().alarms().toString().contains("written again"))));
    }

    @Test
    void aDamagedVolumeHoldsTheTrimUntilItIsDeleted() {
        playWithSpoiltVolume((objects, volume) -> Arrays.fill(objects.get(volume), (byte) 7), (s, volume) -> {
            assertNothingIsTrimmed(s, 0);
            assertTrue(s.a.boot().alarms().toString().contains("lost or changed an object"));
            objects(s).remove(volume);
        });
    }

    /** AWS SDK 6580 and SeaweedFS 8800: an upload's reply is lost, and two leaders upload at once. */
    @Test
    void lostRepliesAndTwoLeadersLeaveNoGapOrOverlap() {
        play(s -> {
            s.world.archive.set(Fault.LOST_REPLY, 0.1);
            for (int round = 0; round < 4; round++) {
                IntStream.range(0, 10).forEach(_ -> commit(s, s.newAppend()));
                Machine leader = s.leader(members(s));
                s.isolate(leader);
                s.commit(members(s).stream().filter(member -> !member.equals(leader)).toList(), s.newAppend());
                s.run(3 * SECOND);
                s.network.heal();
                s.recover();
            }
            s.world.archive.heal();
            trimAll(s, 1);
            List<Hash> certified = s.world.history.log(0).stream().map(fact -> fact.entry.body())
                    .flatMap(
                            body -> Stream.ofNullable(body instanceof ControlEntry control ? control.archived() : null))
                    .map(certificate -> certificate.statement().base()).distinct().toList();
            List<Hash> chain = new ArrayList<>();
            ArchiveAudit.verify(new ShardObjects(s.world.archive, s.world.cluster(), 0), certified.getLast(),
                    (_, _) -> true, base -> chain.addFirst(base.digest()));
            assertEquals(certified, chain);
        });
    }

    /** No checkpoint can be made then, so the certificate must be proof enough. */
    @Test
    void aMemberThatIsPastHelpFromTheLogStillMakesAMajority() {
        play(s -> {
            Machine leader = s.leader(members(s));
            List<Machine> others = members(s).stream().filter(member -> !member.equals(leader)).toList();
            Machine behind = others.getFirst();
            s.isolate(behind);
            IntStream.range(0, 30).forEach(_ -> s.commit(leader));
            s.within(60 * SECOND, "the leader trims", () -> trimmed(leader) > s.last(behind).index());
            others.getLast().kill();
            s.network.heal();
            s.within(30 * SECOND, "it starts from a base", () -> trimmed(behind) >= trimmed(leader));
            s.commit(leader, behind);
        });
    }

    /** Then neither the certificate nor a checkpoint can prove a base, so the entries come out of the archive. */
    @Test
    void aMemberThatNoBaseCanBeProvedToGetsItsEntriesFromTheArchive() {
        play(s -> {
            Machine leader = s.leader(members(s));
            List<Machine> others = members(s).stream().filter(member -> !member.equals(leader)).toList();
            Machine behind = others.getFirst();
            s.isolate(behind);
            IntStream.range(0, 300).forEach(_ -> s.commit(leader));
            s.within(60 * SECOND, "the leader trims", () -> trimmed(leader) > s.last(behind).index() + 300);
            Stage.Dam offers = s.dam(Message.BaseOffer.class, behind);
            s.network.heal();
            others.getLast().kill();
            s.operator.order(Change.RemoveNode.byForce(others.getLast().node));
            s.within(60 * SECOND, "it catches up", () -> s.last(behind).index() > 300);
            offers.remove();
        });
    }

    @Test
    void aCertificateOfRetiredKeysNeedsANewCheckpoint() {
        play(s -> {
            trimAll(s, 10);
            ArchiveCertificate old = s.replica(s.a).log().archived();
            s.dam(Message.CertifySeal.class, s.a, s.b, s.c);
            s.rotate(s.a, s.b, s.c);
            s.recover();
            Machine leader = s.leader(members(s));
            Machine emptied = members(s).stream().filter(member -> !member.equals(leader)).findFirst().orElseThrow();
            s.assertRejected(Rejection.RETIRED_KEY, leader.signer(), emptied, new Message.BaseOffer(0, old));
            emptied.wipe();
            emptied.start();
            s.recover();
            assertEquals(11, s.read(emptied, null).events().size());
        });
    }

    private static Machine shrinkAFollowersDiskInAnOutage(Stage s, Archivist archivist) {
        archivist.setArchive();
        s.recover();
        s.world.archive.set(Fault.DOWN, 1);
        Machine leader = s.leader(members(s));
        Machine small = members(s).stream().filter(member -> !member.equals(leader)).findFirst().orElseThrow();
        small.disk.setCapacity(small.disk.usedBytes() + (600 << 10));
        return small;
    }

    /** The others keep all that they have, so nothing but its full disk makes the leader offer it a base. */
    @Test
    void aMemberThatFilledUpAloneEmptiesByItself() {
        Stage.play(THREE_OF_SIX, s -> {
            Archivist archivist = new Archivist(s.world, s.operator);
            Machine small = shrinkAFollowersDiskInAnOutage(s, archivist);
            Machine leader = s.leader(members(s));
            for (int more = 20; more > 0; more -= isFull(small) ? 1 : 0) {
                commit(s, s.newAppend(Request.Append.ANY_VERSION, 2000));
            }

            s.world.archive.heal();
            archivist.flushAll();
            s.within(120 * SECOND, "it has room, and has caught up",
                    () -> !isFull(small) && s.last(small).equals(s.last(s.leader(members(s)))));
            assertEquals(0, trimmed(leader));
            small.disk.setCapacity(Long.MAX_VALUE);
        });
    }

    /** The archive's backlog may take hours to pass the end of its log. */
    @Test
    void aFullMemberTrimsUnderCertificatesThatItWasOnlyOffered() {
        play(s -> {
            Machine small = shrinkAFollowersDiskInAnOutage(s, new Archivist(s.world, s.operator));
            Machine leader = s.leader(members(s));
            long before = s.committed(leader) + 5;
            IntStream.range(0, 50).forEach(_ -> commit(s, s.newAppend(Request.Append.ANY_VERSION, 2000)));
            long first = s.committed(leader);
            s.dam((_, _, message) -> message instanceof Message.CertifyRequest request
                    && request.statement().end().index() > first);
            Stage.Dam seals = s.dam(Message.CertifySeal.class, leader);
            s.world.archive.heal();
            s.within(20 * SECOND, "a volume is sealed", () -> !seals.held.isEmpty());
            while (!isFull(small)) {
                commit(s, s.newAppend(Request.Append.ANY_VERSION, 2000));
            }
            s.never(3 * SECOND, "it trims", () -> squeeze(List.of(small)) && trimmed(small) > before);
            commit(s, s.newAppend());
            long last = s.last(small).index();
            seals.remove();
            s.within(20 * SECOND, "it trims", () -> squeeze(List.of(small)) && trimmed(small) > before);
            assertEquals(last, s.last(small).index());
            small.cutPower();
            assertNotNull(small.start());
            small.disk.setCapacity(Long.MAX_VALUE);
        });
    }

    /** Orders go on coming while the archive is down, until the member has no room left even for those. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aMemberThatCanWriteNothingEmptiesByItself(boolean restarts) {
        Stage.play(THREE_OF_SIX, s -> {
            Archivist archivist = new Archivist(s.world, s.operator);
            Machine small = shrinkAFollowersDiskInAnOutage(s, archivist);
            while (!isFull(small)) {
                commit(s, s.newAppend(Request.Append.ANY_VERSION, 2000));
            }
            for (int order = 0, unwritten = 0; unwritten < 2; order++) {
                long synced = small.boot().store().synced();
                s.operator.createTenant("late-" + order, 1, _ -> {});
                s.run(2 * SECOND);
                unwritten = small.boot().store().synced() == synced ? unwritten + 1 : 0;
            }
            if (restarts) {
                small.cutPower();
                assertNotNull(small.start());
            }
            commit(s, s.newAppend());

            s.world.archive.heal();
            archivist.flushAll();
            s.within(120 * SECOND, "it has room, and has caught up",
                    () -> !isFull(small) && s.last(small).equals(s.last(s.leader(members(s)))));
            small.disk.setCapacity(Long.MAX_VALUE);
        });
    }

    @Test
    void disksThatFilledDuringAnOutageEmptyByThemselves() {
        play(s -> {
            trimAll(s, 5);
            s.world.archive.set(Fault.DOWN, 1);
            members(s).forEach(member -> member.disk.setCapacity(member.disk.usedBytes() + (600 << 10)));
            Machine leader = s.leader(members(s));
            int written = 0;
            while (s.ask(leader, s.newAppend(Request.Append.ANY_VERSION, 2000)) instanceof Reply.Appended) {
                written++;
            }
            assertTrue(written > 100);
            s.until("a disk is full", () -> members(s).stream().anyMatch(TrimmingTest::isFull));
            s.run(5 * SECOND);

            s.world.archive.heal();
            s.within(120 * SECOND, "every disk has room", () -> members(s).stream().noneMatch(TrimmingTest::isFull));
            trimAll(s, 5);
            assertTrue(s.read(leader, null).head() >= written + 11);
        });
    }

    /** K13: each volume waits for three timers. Another program takes the room that is given back. */
    @Test
    void theBacklogOfFullDisksIsArchivedWithoutPauses() {
        play(s -> {
            trimAll(s, 5);
            s.world.archive.set(Fault.DOWN, 1);
            IntStream.range(0, 80).forEach(_ -> commit(s, s.newAppend(Request.Append.ANY_VERSION, 2000)));
            Machine leader = s.leader(members(s));
            long last = s.committed(leader);
            s.until("all are full", () -> squeeze(members(s)) && members(s).stream().allMatch(TrimmingTest::isFull));
            long before = trimmed(leader);
            s.world.archive.heal();
            s.within(30 * SECOND, "it trims", () -> squeeze(members(s)) && trimmed(leader) > before);
            KnownBug.shows("all ten volumes", () -> s.within(5 * SECOND, "all ten volumes are archived",
                    () -> squeeze(members(s)) && s.replica(leader).log().archived().through() >= last));
            members(s).forEach(member -> member.disk.setCapacity(Long.MAX_VALUE));
        });
    }

    /** Keeps their disks full, whatever they give back. */
    private static boolean squeeze(List<Machine> members) {
        members.forEach(member -> member.disk.setCapacity(member.disk.usedBytes() + (15 << 10)));
        return true;
    }

    static boolean isFull(Machine machine) {
        return machine.boot().store().health() == Store.Health.FULL;
    }

    @Test
    void k15ANewReplicaOfATrimmedShardWaitsForTheStore() {
        play(s -> {
            trimAll(s, 5);
            s.world.archive.set(FaultyStore.Fault.DOWN, 1);
            s.c.wipe();
            s.c.start();
            KnownBug.shows("C has its shard again",
                    () -> s.until("C has its shard again", () -> s.replica(s.c) != null && s.replica(s.c).answers()));
        });
    }

    @Test
    void damagedHeadsAreFetchedAgain() {
        play(s -> {
            trimAll(s, 10);
            s.run(3 * SECOND);
            s.b.kill();
            s.b.disk.names().stream().filter(name -> name.startsWith("heads-"))
                    .forEach(name -> s.b.disk.flipBit(name, 5, 1));
            s.b.start();
            s.recover();
            s.run(3 * SECOND);
            s.world.archive.set(Fault.DOWN, 1);
            Reply streams = s.ask(s.b, new Request.Streams(s.newAppend().key(), Stage.TENANT, 0, "", "", 10));
            assertEquals(List.of(new StreamHead(Stage.STREAM, 11)), ((Reply.Streams) streams).streams());
        });
    }
}
