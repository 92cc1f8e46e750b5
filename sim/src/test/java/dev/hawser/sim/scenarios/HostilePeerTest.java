package dev.hawser.sim.scenarios;

import static dev.hawser.protocol.Shards.DIRECTORY;
import static dev.hawser.sim.scenarios.Stage.STREAM;
import static dev.hawser.sim.scenarios.Stage.TENANT;
import static dev.hawser.sim.scenarios.Stage.assertRefused;
import static dev.hawser.sim.scenarios.Stage.ids;
import static dev.hawser.sim.world.Scheduler.MILLI;
import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.KeyRank;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.records.Reports;
import dev.hawser.directory.records.SignedCommand;
import dev.hawser.peer.gate.Rejection;
import dev.hawser.peer.message.Frame;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.KeyCertificate;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.crypto.Signer;
import dev.hawser.protocol.crypto.SigningKey;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.ControlEntry;
import dev.hawser.protocol.log.EventBatch;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.protocol.quorum.Ballot;
import dev.hawser.protocol.quorum.Checkpoint;
import dev.hawser.protocol.quorum.CheckpointBody;
import dev.hawser.protocol.quorum.Configuration;
import dev.hawser.protocol.quorum.Electorate;
import dev.hawser.protocol.quorum.Incarnation;
import dev.hawser.protocol.quorum.RecoveryStatus;
import dev.hawser.protocol.quorum.Vouch;
import dev.hawser.sim.Simulation;
import dev.hawser.sim.hostile.Injector;
import dev.hawser.sim.hostile.Liar;
import dev.hawser.sim.world.Call;
import dev.hawser.sim.world.Landmark;
import dev.hawser.sim.world.Machine;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Each forgery is counted under its own reason and its sender, and changes no field of any replica. */
class HostilePeerTest {
    /** The next entry of shard 0, as {@code sealer} would make it. */
    private static SealedBatch next(Stage s, Signer sealer) {
        return s.forger.batch(sealer, 0, s.last(s.a).term(), s.last(s.a), s.forger.eventBatch(TENANT, STREAM));
    }

    private static Message append(SealedBatch batch) {
        return new Message.Append(batch.shard(), batch.first().term(), List.of(batch));
    }

    private static Message ack(Stage s, Machine from, LogPosition synced) {
        return new Message.Ack(0, s.last(s.a).term(), synced, s.replica(from).incarnation(), -1, false, 0);
    }

    @Test
    void theSameEntryWithNothingWrongIsAccepted() {
        Stage.play(s -> {
            SealedBatch batch = next(s, s.a.signer());
            s.world.history.tolerate(batch.first());
            s.isolate(s.b);
            s.deliver(s.a, s.b, append(batch));
            s.until("B takes it", () -> s.last(s.b).equals(batch.last().position()));
            s.endsDown();
        });
    }

    /** B commits nothing after it hears of C's new key, so the audit of its log stays open. The script gets a rival of B's commit. */
    private static void playDuringAnAudit(BiConsumer<Stage, LogPosition> script) {
        Stage.play(s -> {
            s.commit(s.a);
            s.settle();
            long floor = Stage.peer(s.c.signer()).keyRank();
            Stage.Dam dam = s.dam((_, to, message) -> to == s.b.node && (message instanceof Message.BlockAck
                    || (message instanceof Message.ForShard ofShard && ofShard.shard() == 0)));
            s.rotate(s.c);
            s.until("B hears of it", () -> s.b.boot().engine().directory().isRetired(s.c.node, floor));
            LogPosition own = s.replica(s.b).log().committed();
            script.accept(s, new LogPosition(own.term(), own.index(), Hash.ZERO));
            dam.remove();
        });
    }

    @Test
    void aRivalCommitOfAnUnknownGenerationDuringAnAudit() {
        playDuringAnAudit((s, rival) -> s.assertRejected(Rejection.UNORDERED_ROSTER, s.a.signer(), s.b,
                new Message.CosignRequest(0, new CheckpointBody(0, rival, 7))));
    }

    /** A leader may have acked, before it led, a tail that has since been replaced. */
    @Test
    void theLeadersAckOfAnEarlierTermDuringAnAudit() {
        playDuringAnAudit((s, rival) -> {
            var seat = s.replica(s.b).incarnation();
            s.assertRejected(Rejection.STALE_TERM, s.a.signer(), s.b,
                    new Message.Ack(0, rival.term() - 1, new LogPosition(rival.term() - 1, rival.index(), rival.hash()),
                            s.replica(s.a).incarnation(), -1, false, 0));
            s.never(5 * SECOND, "B gives up its seat", () -> !s.replica(s.b).incarnation().equals(seat));
        });
    }

    @Test
    void aWrongSignature() {
        Stage.play(s -> {
            SealedBatch batch = next(s, s.a.signer());
            Signer unenrolled = new Signer(s.world.cluster(), s.a.signer().keyCertificate(), s.world.keys.fresh());
            SigningKey own = s.world.keys.fresh();
            Signer selfEnrolled = new Signer(s.world.cluster(),
                    KeyCertificate.issue(s.world.cluster(), own, s.a.node, KeyRank.of(0, 1), own.publicKey()), own);
            for (Seal seal : List.of(s.a.signer().seal(Hash.ZERO), unenrolled.seal(batch.last().hash()),
                    selfEnrolled.seal(batch.last().hash()))) {
                s.assertRejected(Rejection.BAD_SIGNATURE, s.a.signer(), s.b,
                        append(new SealedBatch(batch.entries(), seal)));
            }
        });
    }

    @Test
    void aWrongCluster() {
        Stage.play(s -> s.assertRejected(Rejection.WRONG_CLUSTER, s.a.signer(), s.b,
                s.network.encode(new Frame(Hash.ZERO, List.of(append(next(s, s.a.signer())))))));
    }

    @Test
    void aWrongShard() {
        Stage.play(5, 2, s -> {
            s.operator.createTenant("neighbour", 1, _ -> {});
            s.settle();
            LogPosition end = s.last(s.a);
            EventBatch ours = s.forger.eventBatch(TENANT, STREAM);
            s.assertRejected(Rejection.WRONG_SHARD, s.a.signer(), s.b,
                    new Message.Append(0, end.term(), List.of(s.forger.batch(s.a.signer(), 1, end.term(), end, ours))));
            s.assertRejected(Rejection.WRONG_SHARD, s.a.signer(), s.b,
                    append(s.forger.batch(s.a.signer(), 0, end.term(), end, s.forger.eventBatch("neighbour", STREAM))));
            s.assertRejected(Rejection.MISROUTED, s.a.signer(), s.b,
                    append(s.forger.batch(s.a.signer(), 2, end.term(), end, ours)));
        });
    }

    @Test
    void aWrongTerm() {
        Stage.play(s -> {
            LogPosition end = s.last(s.a);
            EventBatch eventBatch = s.forger.eventBatch(TENANT, STREAM);
            SealedBatch later = s.forger.batch(s.a.signer(), 0, end.term() + 1, end, eventBatch);
            s.assertRejected(Rejection.UNPROVEN_TERM, s.a.signer(), s.b, append(later));
            s.assertRejected(Rejection.UNPROVEN_TERM, s.a.signer(), s.b,
                    new Message.Append(0, end.term(), List.of(later)));

            s.a.kill();
            s.commit();
            s.assertRejected(Rejection.STALE_TERM, s.a.signer(), s.c,
                    append(s.forger.batch(s.a.signer(), 0, end.term(), end, eventBatch)));
        });
    }

    @Test
    void aWrongLink() {
        Stage.play(s -> {
            LogPosition end = s.last(s.a);
            EventBatch eventBatch = s.forger.eventBatch(TENANT, STREAM);
            SealedBatch astray = s.forger.batch(s.a.signer(), 0, end.term(),
                    new LogPosition(end.term(), end.index(), Hash.ZERO),
                    eventBatch);
            s.assertRejected(Rejection.BROKEN_CHAIN, s.a.signer(), s.b, append(astray));
            // The seal is on the second entry, which does not link to the first.
            SealedBatch second = s.forger.batch(s.a.signer(), 0, end.term(), astray.last().position(), eventBatch);
            s.assertRejected(Rejection.BROKEN_CHAIN, s.a.signer(), s.b,
                    append(new SealedBatch(List.of(next(s, s.a.signer()).first(), second.first()), second.seal())));
        });
    }

    @Test
    void aWrongAckIndexOrHash() {
        Stage.play(s -> {
            s.dam(Message.Append.class, s.c, s.d, s.e);
            Call x = s.send(s.a, s.newAppend());
            s.run(50 * MILLI);
            LogPosition pending = s.last(s.a);
            Message wrongHash = ack(s, s.c, new LogPosition(pending.term(), pending.index(), s.last(s.c).hash()));
            s.assertRejected(Rejection.FALSE_ACK, s.c.signer(), s.a, wrongHash);
            s.assertRejected(Rejection.FALSE_ACK, s.c.signer(), s.b, wrongHash);
            s.assertRejected(Rejection.FALSE_ACK, s.c.signer(), s.a,
                    ack(s, s.c, new LogPosition(pending.term(), 1_000_000_000, pending.hash())));
            s.never(200 * MILLI, "two replicas and a lie commit", () -> x.reply() != null);
        });
    }

    @Test
    void anAckFromAnIncarnationWithoutTheSeatDoesNotCount() {
        Stage.play(s -> {
            s.dam(Message.Append.class, s.d, s.e);
            Stage.Dam acks = s.dam((from, _, message) -> from.machine.equals(s.c) && message instanceof Message.Ack);
            Call x = s.send(s.a, s.newAppend());
            s.run(50 * MILLI);
            Incarnation twin = new Incarnation(s.replica(s.c).incarnation().incarnationId() + 1,
                    RecoveryStatus.RECOVERED);
            s.deliver(s.c, s.a, new Message.Ack(0, s.last(s.a).term(), s.last(s.a), twin, -1, false, 0));
            s.never(100 * MILLI, "the twin's ack counts", () -> x.reply() != null);
            acks.release();
            assertInstanceOf(Reply.Appended.class, s.await(x));
        });
    }

    @Test
    void aWrongLastPosition() {
        Stage.play(s -> {
            LogPosition end = s.last(s.e);
            Ballot ballot = new Ballot(0, end.term() + 1, true, s.e.node, 1,
                    new LogPosition(end.term(), end.index() + 1, end.hash()), new Electorate(0, 0));
            s.assertRejected(Rejection.UNPROVEN_POSITION, s.e.signer(), s.b,
                    new Message.VoteRequest(0, ballot, null, null, null, 0));
            s.assertRejected(Rejection.UNPROVEN_POSITION, s.e.signer(), s.b, new Message.VoteRequest(0, ballot,
                    s.e.boot().store().run(0, end.index()).signedHead(), s.replica(s.e).hardState().proof(), null, 0));
        });
    }

    @Test
    void anUnderstatedAnswerDoesNotMakeAStaleReadFresh() {
        Stage.play(s -> {
            LogPosition stale = s.last(s.e);
            Stage.Dam probes = s.dam((from, to, message) -> message instanceof Message.ForShard
                    && ids(s.d, s.e).contains(to) != ids(s.d, s.e).contains(from.node()));
            s.commit(s.a);
            Call read = s.send(s.e, s.newRead(null));
            s.run(5 * MILLI);
            long id = probes.held.stream().filter(each -> each.from().equals(s.e.boot())).map(Stage.Dam.Held::message)
                    .filter(Message.Probe.class::isInstance).mapToLong(probe -> ((Message.Probe) probe).id()).max()
                    .orElseThrow();
            s.deliver(s.c, s.e,
                    new Message.Ack(0, stale.term(), new LogPosition(stale.term(), stale.index(), s.last(s.c).hash()),
                            s.replica(s.c).incarnation(), -1, false, id));
            assertRefused(s.await(read), ErrorCode.UNAVAILABLE);
        });
    }

    @Test
    void anyHostGetsNothingFromNoiseOrReplays() {
        Stage.play(s -> {
            for (int i = 0; i < 200; i++) {
                byte[] noise = new byte[i];
                s.world.dice.nextBytes(noise);
                s.assertRejected(Rejection.MALFORMED, s.a.signer(), s.b, noise);
            }
            LogPosition end = s.last(s.a);
            for (int round = 0; round < 3; round++) {
                List.copyOf(s.network.recordings()).forEach(s.network::replay);
                s.run(SECOND);
            }
            s.nodes.forEach(node -> assertEquals(end, s.last(node)));
            assertTrue(s.anyLeads(s.a));
        });
    }

    @Test
    void aMembersKeyGivesNoTermCommitOrConfigurationOnItsWordAlone() {
        Stage.play(6, 1, s -> {
            LogPosition end = s.last(s.a);
            Configuration configuration = s.replica(s.a).log().configuration();
            Signer liar = s.e.signer();
            s.assertRejected(Rejection.NOT_LEADER, liar, s.b, append(next(s, liar)));
            s.assertRejected(Rejection.NOT_LEADER, s.a.signer(), s.b, append(next(s, liar)));
            s.assertRejected(Rejection.NOT_LEADER, liar, s.b, new Message.Resign(0, end.term(), s.b.node));

            Ballot ballot = new Ballot(0, end.term() + 1, false, s.e.node, 1, end, configuration.electorate());
            CheckpointBody body = new CheckpointBody(0, end, 0);
            Seal seal = liar.seal(body.digest(s.world.cluster()));
            for (int copies : List.of(1, 3)) {
                s.assertRejected(Rejection.NO_QUORUM, liar, s.b,
                        new Message.AnnounceTerm(0, 0,
                                s.forger.proof(ballot, configuration, Collections.nCopies(copies, liar))));
                s.assertRejected(Rejection.NO_QUORUM, liar, s.b,
                        new Message.CheckpointMessage(0, new Checkpoint(body, Collections.nCopies(copies, seal))));
            }

            ControlEntry coup = new ControlEntry(Configuration.founding(ids(s.a)), 0,
                    s.replica(s.a).hardState().proof());
            s.assertRejected(Rejection.UNORDERED_ROSTER, s.a.signer(), s.b,
                    append(s.forger.batch(s.a.signer(), 0, end.term(), end, coup)));
            s.assertRejected(Rejection.BAD_SIGNATURE, liar, s.b,
                    new Message.Vouched(Vouch.sign(s.world.cluster(), 0, liar.key(), s.e.node, 1, 2, false)));

            SignedCommand command = new SignedCommand(Id128.random(s.world.dice), "", 0,
                    List.of(Change.RemoveNode.byForce(s.a.node)));
            byte[] record = command.sign(s.world.cluster(), 0, liar.key());
            s.nodes.forEach(node -> node.boot().engine().submit(record));
            s.never(2 * SECOND, "a member's key gives an order",
                    () -> s.world.history.directory().outcome(command.id()) != null);
        });
    }

    @Test
    void aMembersKeyReachesNoOtherShard() {
        Stage.play(6, 1, s -> {
            Signer outsider = s.nodes.get(5).signer();
            for (Message message : List.of(new Message.RepairRequest(0, 1), new Message.Probe(0, 1),
                    append(next(s, outsider)),
                    new Message.Ack(0, s.last(s.a).term(), s.last(s.a), new Incarnation(1, RecoveryStatus.RECOVERED), 0,
                            true, 0))) {
                s.assertRejected(Rejection.NOT_MEMBER, outsider, s.a, message);
            }
        });
    }

    /** The wrong seal is another member's, or by a key that the leader had given up by then. */
    @ParameterizedTest
    @EnumSource(names = {"NOT_LEADER", "RETIRED_KEY"})
    void aCopyUnderAWrongSealRepairsNothing(Rejection reason) {
        Stage.play(s -> {
            Signer wrong = reason == Rejection.NOT_LEADER ? s.e.signer() : s.a.signer();
            s.rotate(s.a);
            s.commit(s.a);
            Request.Append victim = s.newAppend();
            s.commit(s.nodes, victim);
            SealedBatch batch = s.a.boot().store().run(0, s.last(s.a).index());
            for (int i = 0; i < 10; i++) {
                s.commit(s.nodes, s.newAppend(Request.Append.ANY_VERSION, 2000));
            }
            Stage.Dam copies = s.dam(Message.RepairResponse.class, s.b);
            s.flipBits(s.b, Spot.find(s.b, victim));
            assertRefused(s.ask(s.b, s.newRead(null)), ErrorCode.UNAVAILABLE);
            s.until("B asks for a copy", () -> !copies.held.isEmpty());

            long rejected = s.b.boot().engine().counters().rejections().total(reason);
            s.deliver(s.e, s.b, new Message.RepairResponse(0,
                    new SealedBatch(batch.entries(), wrong.seal(batch.last().hash()))));
            s.until("it is rejected",
                    () -> s.b.boot().engine().counters().rejections().total(reason) == rejected + 1);
            assertEquals(0, s.world.timesReached(Landmark.ENTRY_REPAIRED));
            copies.release();
            s.untilReached(Landmark.ENTRY_REPAIRED);
        });
    }

    @Test
    void aLeaderThatSignsTwoEntriesForOnePlaceIsDroppedWithEvidence() {
        Stage.play(s -> {
            SealedBatch second = next(s, s.a.signer());
            s.commit(s.a);
            s.settle();
            LogPosition end = s.last(s.b);
            assertEquals(Rejection.EQUIVOCATION, new Injector(s.world, s.b.boot())
                    .inject(Stage.peer(s.a.signer()), s.forger.frame(append(second)), () -> "a second entry")
                    .rejection());
            s.until("there is an alarm", () -> s.b.boot().alarms().stream()
                    .anyMatch(alarm -> alarm.contains("node " + s.a.node + " signed two entries")
                            && alarm.contains("Evidence")));
            s.commit(s.a);
            s.run(SECOND);
            assertEquals(end, s.last(s.b));

            // What the alarm tells the operator to do.
            s.operator.revokeKey(s.a);
        });
    }

    @Test
    void aMemberThatLiesInEveryFieldOfEveryMessageBreaksNoPromise() {
        Liar.Tally tally = new Liar.Tally();
        for (int seed = 1; seed <= 25; seed++) {
            Throwable failure = Simulation.runHostile(seed, null, tally).failure();
            if (failure != null) {
                throw new AssertionError("replay it with sim/run --hostile --trace " + seed, failure);
            }
        }
        for (Class<?> type : Stream.of(Message.class.getDeclaredClasses()).filter(Class::isRecord).toList()) {
            for (var field : type.getRecordComponents()) {
                String name = type.getSimpleName() + "." + field.getName();
                assertTrue(tally.fields.stream().anyMatch(lie -> lie.startsWith(name)), "a lie in " + name);
            }
        }
        // These two need a leader that signs a second history.
        Set<Rejection> missed = EnumSet.complementOf(EnumSet.of(Rejection.CONFLICT, Rejection.EQUIVOCATION));
        missed.removeAll(tally.rejected.keySet());
        assertEquals(Set.of(), missed);
    }

    @Test
    void copiesOfOneReportLengthenTheDirectoryOnce() {
        Stage.play(6, 1, s -> {
            Machine leader = s.nodes.stream().filter(node -> node.boot().leads(DIRECTORY)).findFirst().orElseThrow();
            Machine liar = leader.equals(s.a) ? s.b : s.a;
            // Its own engine reaches C, and would withdraw the report.
            s.dam((from, _, message) -> from.machine.equals(liar) && message instanceof Message.Report);
            long version = leader.boot().engine().directory().version();
            Seal seal = liar.signer().seal(Reports.absenceDigest(s.world.cluster(), s.c.node, version));
            for (int copy = 0; copy < 1000; copy++) {
                s.deliver(liar, leader, new Message.Report(0, false, Reports.absence(s.c.node, version, seal)));
            }
            s.run(2 * SECOND);
            assertEquals(version + 1, leader.boot().engine().directory().version());
        });
    }
}
