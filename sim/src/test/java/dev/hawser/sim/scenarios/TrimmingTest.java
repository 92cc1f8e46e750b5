package dev.hawser.sim.scenarios;

import static dev.hawser.sim.scenarios.Archiving.archive;
import static dev.hawser.sim.scenarios.Archiving.assertNothingIsTrimmed;
import static dev.hawser.sim.scenarios.Archiving.commit;
import static dev.hawser.sim.scenarios.Archiving.followers;
import static dev.hawser.sim.scenarios.Archiving.keepNothing;
import static dev.hawser.sim.scenarios.Archiving.members;
import static dev.hawser.sim.scenarios.Archiving.objects;
import static dev.hawser.sim.scenarios.Archiving.play;
import static dev.hawser.sim.scenarios.Archiving.playKeeping;
import static dev.hawser.sim.scenarios.Archiving.restart;
import static dev.hawser.sim.scenarios.Archiving.trimAll;
import static dev.hawser.sim.scenarios.Archiving.trimmed;
import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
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
import dev.hawser.archive.store.MemoryStore;
import dev.hawser.directory.records.Change;
import dev.hawser.peer.gate.Rejection;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.archive.ArchiveLocation;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.archive.ObjectId;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Signer;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.ControlEntry;
import dev.hawser.protocol.quorum.ArchiveCertificate;
import dev.hawser.protocol.quorum.ArchiveStatement;
import dev.hawser.protocol.quorum.Checkpoint;
import dev.hawser.sim.faults.Archivist;
import dev.hawser.sim.world.Machine;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The promises on both sides of a trim, and other systems' public bugs in tiered storage. */
class TrimmingTest {
    private static Request.Append withId(Stage s, String id, String data) {
        Request.Append any = s.newAppend();
        return new Request.Append(any.key(), any.tenant(), "ids", any.expectedVersion(),
                List.of(Event.json(id, "", data)));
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
                    assertEquals(
                            new Reply.FeedPage(List.of(), end.index(), false, List.of(end.in(Anchor.UNKNOWN)),
                                    end.history()),
                            s.ask(each,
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
            Machine leader = s.leader(members(s));
            Stage.Dam seals = s.dam(Message.CertifySeal.class, leader);
            String token = commit(s, s.newAppend()).token();
            long before = s.committed(leader);
            s.until("a volume is sealed", () -> !seals.held.isEmpty());
            Stage.Dam acks = s.dam(Message.Ack.class, leader);
            seals.release();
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
                assertEquals(List.of(), member.boot().alarmsEverRaised());
            }
            Future<Checkpoint> proof = s.d.boot().engine().checkpoint(0, cursor.index());
            s.until("a trimmed entry is proved", proof::isDone);
            assertEquals(cursor, proof.resultNow().body().position().anchor());
        });
    }

    /**
     * C takes the base before it hears of the retirement. If the archive shows that its log is another, it starts afresh.
     * With only a majority's word it keeps its index, and the forged names in it.
     */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void streamsOfAForgedLogAreNotListedOnceABaseHasReplacedIt(boolean lookupFails) {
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
            if (lookupFails) {
                s.world.archive.hide(_ -> StackWalker.getInstance()
                        .walk(frames -> frames.anyMatch(frame -> frame.getClassName().endsWith(".ArchivedLog"))));
            }
            s.network.heal();
            s.within(60 * SECOND, "C takes a base", () -> trimmed(s.c) > forged);
            s.world.archive.heal();
            news.remove();
            s.settle();

            Id128 tenant = s.world.history.directory().tenant(Stage.TENANT).id();
            assertEquals(lookupFails, s.c.boot().store().streams(0, tenant, new byte[0], 10).contains("forged-1"));
            Request.Streams list = new Request.Streams(s.newAppend().key(), Stage.TENANT, 0, "", "", 2);
            Reply.Streams page = (Reply.Streams) s.ask(s.c, list);
            assertEquals(List.of(Stage.STREAM), page.streams().stream().map(StreamHead::name).toList());
            assertEquals(s.ask(s.a, list), page);
        });
    }

    /** No purge reaches the old place, so what a node read there could be erased events. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theOldPlaceIsReadOnlyUntilItsMoveHasEnded(boolean hasEnded) {
        play(s -> {
            trimAll(s, 20);
            Archiving.restart(s, members(s));
            s.endChecks();
            s.endsDown();
            MemoryStore next = new MemoryStore();
            next.objects().putAll(Archiving.objects(s));
            next.objects().keySet().removeIf(name -> name.matches("shards/0/\\w{16}-1"));
            ArchiveLocation place = ArchiveLocation.folder("/next");
            s.world.otherArchives.put(place, next);
            s.operator.order(new Change.SetArchive(place));
            s.run(3 * SECOND);
            if (hasEnded) {
                s.operator.order(new Change.EndArchiveMove(place));
                s.run(3 * SECOND);
            }
            assertEquals(hasEnded, s.ask(s.a, s.newRead(null)) instanceof Reply.Failure);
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
            Stage.assertRefused(s.ask(leader, withGreatestId(s, 3)), ErrorCode.VERSION_CONFLICT);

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
        playKeeping((s, archivist) -> {
            IntStream.range(0, 21).forEach(_ -> commit(s, s.newAppend()));
            archivist.flushAll();
            ShardObjects stored = new ShardObjects(s.world.archive, s.world.cluster(), 0);
            List<Base> bases = new ArrayList<>();
            ArchiveAudit.verify(stored, s.replica(s.leader(members(s))).log().archived().statement().base(),
                    (_, _) -> true, bases::addFirst);
            String volume = stored.name(new ObjectId(bases.getFirst().attempt(), 0));
            spoil.accept(objects(s), volume);
            keepNothing(s);
            script.accept(s, volume);
            trimAll(s, 1);
            assertEquals(23, s.read(s.a, null).events().size());
        });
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

    /** Damage holds the trim at the second volume, until a newer one has taken in its heads. */
    @Test
    void aTableThatIsLostBetweenTwoTrimsIsWrittenAgain() {
        Archiving.playArchived((s, archivist) -> {
            Map<String, byte[]> objects = Archiving.objects(s);
            Set<String> before = Set.copyOf(objects.keySet());
            Archiving.archive(s, archivist, 5);
            String volume = objects.keySet().stream()
                    .filter(name -> name.matches(Archiving.VOLUME) && !before.contains(name)).findFirst().orElseThrow();
            objects.get(volume)[9] ^= 1;
            byte[] first = objects
                    .get(before.stream().filter(name -> name.matches(Archiving.VOLUME)).findFirst().orElseThrow());
            first[9] ^= 1;
            Archiving.keepNothing(s);
            s.run(SECOND);
            first[9] ^= 1;
            s.within(60 * SECOND, "the first is trimmed",
                    () -> Archiving.members(s).stream().allMatch(member -> Archiving.trimmed(member) > 0));
            s.run(20 * SECOND);
            Base base = new ShardObjects(s.world.archive, s.world.cluster(), 0)
                    .base(s.replica(s.a).log().archived().statement().base());
            long certified = base.end().index();
            IntStream.range(0, 5).forEach(_ -> Archiving.commit(s, s.newAppend()));
            s.within(60 * SECOND, "there is a newer one", () -> s.replica(s.a).log().archived().through() > certified);
            s.run(SECOND);

            String heads = new ShardObjects(s.world.archive, s.world.cluster(), 0).name(base.kept().getLast().object());
            byte[] lost = Objects.requireNonNull(objects.remove(heads));
            objects.get(volume)[9] ^= 1;
            s.within(120 * SECOND, "the rest is trimmed", () -> Archiving.trimmed(s.a) >= certified);
            assertArrayEquals(lost, objects.get(heads));
        });
    }

    /** The second volume is so small, and so far from the newest, that its base is looked for through the log. */
    @Test
    void aDamagedCertificateThatNoPeerSuppliesIsTrimmed() {
        Archiving.playArchived((s, archivist) -> {
            Machine damaged = followers(s).getFirst();
            archive(s, archivist, 1);
            s.run(SECOND);
            ArchiveStatement small = s.replica(damaged).log().archived().statement();
            archive(s, archivist, 100);
            s.dam(Message.RepairResponse.class, damaged);
            s.flipBits(damaged, Spot.find(damaged, small.base().toBytes()).stream().limit(1).toList());
            keepNothing(s);
            trimAll(s, 1);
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
            List<Machine> others = followers(s);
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
            List<Machine> others = followers(s);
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
            Machine emptied = followers(s).getFirst();
            s.assertRejected(Rejection.RETIRED_KEY, leader.signer(), emptied, new Message.BaseOffer(0, old));
            emptied.wipe();
            emptied.start();
            s.recover();
            assertEquals(11, s.read(emptied, null).events().size());
        });
    }

    /** The leader's own base is not the newest, and after a rotation its signers' keys are retired. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNewReplicaGetsItsBaseFromItsLeaderWhileTheStoreIsDown(boolean rotates) {
        play(s -> {
            trimAll(s, 5);
            s.world.localRetentionBytes = 0;
            restart(s, members(s));
            if (rotates) {
                s.rotate(s.a, s.b, s.c);
            }
            commit(s, s.newAppend());
            new Archivist(s.world, s.operator).flushAll();
            assertTrue(s.replica(s.a).log().archived().through() > s.a.boot().store().trims().base(0).base().end()
                    .index());

            s.world.archive.set(Fault.DOWN, 1);
            s.moveAndWait(s.d, s.a, s.b);
            s.until("D leads", () -> s.replica(s.d).takesProposals());
            assertEquals(8, s.commit(List.of(s.d), withGreatestId(s, 7)).version());
        });
    }

    /** D lacks the entry with the certificate of the others' last trim, and so can seal no checkpoint on it. A has just read back what only it keeps. */
    @Test
    void soDoesAnEmptiedReplicaAfterAMove() {
        play(s -> {
            trimAll(s, 5);
            s.world.localRetentionBytes = 0;
            restart(s, s.nodes);
            Archivist archivist = new Archivist(s.world, s.operator);
            archive(s, archivist, 1);
            archive(s, archivist, 1);
            long kept = trimmed(s.a);
            s.moveAndWait(s.a, s.e, s.d);
            archivist.flushAll();
            s.run(3 * SECOND);

            s.world.archive.set(Fault.DOWN, 1);
            s.e.wipe();
            s.e.start();
            s.within(30 * SECOND, "it has its shard again", () -> trimmed(s.e) > 0 && s.replica(s.e).answers());
            assertEquals(kept, trimmed(s.a));
        });
    }

    private static Request.Append withGreatestId(Stage s, long expectedVersion) {
        return new Request.Append(s.key, Stage.TENANT, Stage.STREAM, expectedVersion,
                List.of(Event.json("a much greater id", "", "1")));
    }

    /** It has no event but archived ones, so only its heads give the stream's version. */
    @Test
    void anEmptiedReplicaTakesNoFalsePartOfItsBase() {
        play(s -> {
            trimAll(s, 5);
            Machine emptied = followers(s).getFirst();
            s.world.archive.set(Fault.DOWN, 1);
            emptied.wipe();
            emptied.start();
            for (int part = 0; part < 2; part++) {
                Stage.Dam parts = s.dam(Message.BasePart.class, emptied);
                s.until("a part is on its way", () -> !parts.held.isEmpty());
                byte[] spoilt = ((Message.BasePart) parts.held.getFirst().message()).bytes().clone();
                spoilt[spoilt.length - 1] ^= 1;
                s.deliver(s.leader(members(s)), emptied, new Message.BasePart(0, spoilt));
                s.never(SECOND, "it starts", () -> trimmed(emptied) > 0);
                parts.release();
            }
            s.until("it has its shard again", () -> s.replica(emptied).answers());
            Reply streams = s.ask(emptied, new Request.Streams(s.key, Stage.TENANT, 0, "", "", 10));
            assertEquals(List.of(new StreamHead(Stage.STREAM, 6)), ((Reply.Streams) streams).streams());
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
