package dev.hawser.sim.scenarios;

import static dev.hawser.sim.scenarios.Stage.assertRefused;
import static dev.hawser.sim.scenarios.Stage.ids;
import static dev.hawser.sim.world.Scheduler.MILLI;
import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.peer.gate.Rejection;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.Header;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.protocol.log.SignedHead;
import dev.hawser.protocol.quorum.Ballot;
import dev.hawser.protocol.quorum.ElectionCertificate;
import dev.hawser.protocol.quorum.Electorate;
import dev.hawser.protocol.quorum.RecoveryStatus;
import dev.hawser.sim.world.Boot;
import dev.hawser.sim.world.Call;
import dev.hawser.sim.world.Machine;
import dev.hawser.storage.disk.Disk;
import dev.hawser.storage.disk.SimulatedDisk;
import dev.hawser.wire.WireReader;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Traces that broke drafts of the design. */
class DraftTracesTest {
    @Test
    void theOthersCannotElectWithoutTheOnlyHolderOfACommit() {
        Stage.play(s -> {
            SimulatedDisk oldB = s.b.disk.copy();
            SimulatedDisk oldC = s.c.disk.copy();
            s.isolate(s.d, s.e);
            Reply.Appended x = s.commit(s.a);
            s.nodes.forEach(Machine::cutPower);
            s.b.restore(oldB);
            s.c.restore(oldC);
            s.network.heal();
            Stage.Dam mute = s.dam((from, _, _) -> from.machine.equals(s.a) && from.leads(0));
            s.nodes.forEach(Machine::start);
            s.until("A wins", () -> s.anyLeads(s.a));
            s.isolate(s.a);

            s.never(15 * SECOND, "a leader without X", () -> s.anyLeads(s.b, s.c, s.d, s.e));
            mute.remove();
            s.network.heal();
            assertEquals(x.version(), s.read(s.d, x.token()).head());
        });
    }

    @Test
    void aVoterThatRollsBackBetweenTwoAllMemberElectionsLosesNothingAcknowledged() {
        Stage.play(s -> {
            long term = s.replica(s.a).term() + 1;
            s.nodes.forEach(Machine::cutPower);
            s.dam((from, _, message) -> message instanceof Message.VoteRequest voteRequest && voteRequest.shard() == 0
                    && !from.machine.equals(voteRequest.ballot().term() == term ? s.a : s.e));
            Stage.Dam aToC = s
                    .dam((from, to, message) -> from.machine.equals(s.a) && to == s.c.node && asksVote(message));
            Stage.Dam fromE = s
                    .dam((from, to, message) -> from.machine.equals(s.e) && to != s.c.node && asksVote(message));
            // Nobody tells A, B or D of E's term.
            Stage.Dam news = s.dam((_, _, message) -> message instanceof Message.AnnounceTerm show && show.shard() == 0
                    && show.proof().ballot().term() > term);
            s.nodes.forEach(Machine::start);
            s.until("E votes for A", () -> s.replica(s.e).term() == term && s.replica(s.e).hardState().votedFor() != 0);
            SimulatedDisk beforeVoting = s.c.disk.copy();
            s.until("E stands", () -> s.replica(s.e).term() > term);
            s.a.boot().pause(true);
            s.until("C votes for E", () -> s.replica(s.c).term() > term && s.replica(s.c).hardState().votedFor() != 0);
            s.run(20 * MILLI);

            s.c.restore(beforeVoting);
            s.dam((from, to, _) -> from.machine.equals(s.e) && to == s.c.node && s.replica(s.c) != null
                    && !s.anyLeads(s.e) && !fromE.held.isEmpty());
            Stage.Dam toA = s.dam(Message.VoteResponse.class, s.a);
            s.c.start();
            aToC.release();
            s.until("C votes for A", () -> !toA.held.isEmpty());
            s.a.boot().pause(false);
            toA.release();
            s.run(5 * MILLI);
            s.assume(s.anyLeads(s.a));

            Call x = s.send(s.a, s.newAppend());
            s.until("C and D hold A's term", () -> s.last(s.c).term() == term && s.last(s.d).term() == term);
            s.never(100 * MILLI, "A, C and D acknowledge X without E", () -> x.reply() instanceof Reply.Appended);
            news.remove();
            fromE.release();
        });
    }

    private static boolean asksVote(Message message) {
        return message instanceof Message.VoteRequest voteRequest && voteRequest.shard() == 0
                && !voteRequest.ballot().preVote();
    }

    @Test
    void votesForAnEarlierBootOfTheCandidateDoNotCount() {
        Stage.play(s -> {
            long term = s.replica(s.a).term() + 1;
            SimulatedDisk beforeWinning = s.b.disk.copy();
            List<Stage.Dam.Held> votes = new ArrayList<>();
            s.dam((from, to, message) -> {
                if (to == s.b.node && message instanceof Message.VoteResponse) {
                    votes.add(new Stage.Dam.Held(from, to, message));
                }
                return false;
            });
            s.a.kill();
            s.until("B wins, and its first entry reaches C", () -> s.last(s.c).term() == term);
            s.assume(s.anyLeads(s.b));

            Stage.Dam everything = s.dam((_, _, _) -> true);
            s.b.restore(beforeWinning);
            s.a.start();
            s.b.start();
            s.until("B stands for the same term",
                    () -> everything.held.stream().anyMatch(each -> each.from().equals(s.b.boot())
                            && each.message() instanceof Message.VoteRequest voteRequest && voteRequest.shard() == 0
                            && voteRequest.ballot().term() == term));
            assertTrue(votes.size() >= 4);
            for (Stage.Dam.Held vote : votes) {
                s.deliver(vote.from().machine, s.b, vote.message());
                s.never(5 * MILLI, "an old vote counts", () -> s.replica(s.b).term() == term);
            }
        });
    }

    @Test
    void aLeaderThatHasNotSeenACommitStillAnswersWithIt() {
        Stage.play(s -> {
            long before = s.read(s.a, null).head();
            // The answers to A's read rounds are acks too, and A learns of the commit from them.
            s.dam((_, to, message) -> to == s.a.node && message instanceof Message.Ack ack && ack.echo() == 0);
            Call x = s.send(s.a, s.newAppend());
            s.until("B commits X", () -> s.committed(s.b) > s.committed(s.a));
            assertEquals(before + 1, s.read(s.b, null).head());
            assertNull(x.reply());

            Call read = s.send(s.a, s.newRead(null));
            Call conditional = s.send(s.a, s.newAppend(before, 10));
            assertEquals(before + 1, assertInstanceOf(Reply.Page.class, s.await(read)).head());
            assertEquals(before + 1, assertRefused(s.await(conditional), ErrorCode.VERSION_CONFLICT).version());
        });
    }

    @Test
    void aClaimedLastIndexWinsNoVote() {
        Stage.play(s -> {
            LogPosition real = s.last(s.e);
            s.isolate(s.d, s.e);
            Reply.Appended x = s.commit(s.a);
            Stage.Dam campaigns = s.dam((_, _, message) -> message instanceof Message.VoteRequest);
            s.a.kill();
            s.until("B would vote", () -> !s.replica(s.b).isLed());

            Header header = new Header(0, real.term(), 1_000_000_000, real.hash(), Hash.ZERO, Hash.ZERO);
            LogPosition claimed = header.position(s.world.cluster());
            Ballot ballot = new Ballot(0, real.term() + 1, true, s.e.node, s.replica(s.e).incarnation().incarnationId(),
                    claimed,
                    new Electorate(0, 0));
            ElectionCertificate term = s.replica(s.e).hardState().proof();
            for (SignedHead signedHead : List.of(s.e.boot().store().run(0, real.index()).signedHead(),
                    new SignedHead(header, s.e.signer().seal(claimed.hash())))) {
                s.assertRejected(Rejection.UNPROVEN_POSITION, s.e.signer(), s.b,
                        new Message.VoteRequest(0, ballot, signedHead, term, null, WireReader.MAX_NUMBER));
            }
            campaigns.remove();
            s.network.heal();
            assertEquals(x.version(), s.read(s.e, null).head());
        });
    }

    @Test
    void onlyOneSideOfATwinCommitsAndAnAlarmNamesIt() {
        Stage.play(s -> {
            Boot original = s.c.boot();
            original.pause(true);
            Machine twin = s.world.addTwin(s.c);
            twin.start();
            s.until("the twin is recovered",
                    () -> s.replica(twin).incarnation().recoveryStatus() == RecoveryStatus.RECOVERED);
            s.isolate(s.a, s.b, s.c);
            original.pause(false);

            Call lost = s.send(s.a, s.newAppend());
            s.commit(twin, s.d, s.e);
            assertRefused(s.await(lost), ErrorCode.OUTCOME_UNKNOWN);
            s.never(10 * SECOND, "A, B and the old C elect a leader", () -> s.anyLeads(s.a, s.b, s.c));
            assertRefused(s.ask(s.c, s.newRead(null)), ErrorCode.UNAVAILABLE);

            s.network.heal();
            s.world.scrap(twin);
            s.until("there is an alarm", () -> original.alarms().stream()
                    .anyMatch(alarm -> alarm.contains("another process is running as node " + s.c.node)));
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void aShardWhoseMajorityReturnsEmptyStaysDownAndSaysWhy(int emptied) {
        Stage.play(s -> {
            s.isolate(s.d, s.e);
            s.commit(s.a);
            s.nodes.subList(0, emptied).forEach(Machine::wipe);
            s.network.heal();
            s.nodes.forEach(Machine::start);

            s.never(20 * SECOND, "a leader without X", () -> s.anyLeads(s.a, s.b, s.c, s.d, s.e));
            s.nodes.forEach(node -> assertRefused(s.ask(node, s.newAppend()), ErrorCode.UNAVAILABLE));
            assertTrue(s.report(s.a).replicas().getLast().trouble().contains("--accept-loss"));

            s.nodes.forEach(node -> s.operator.vouch(node.boot()));
            s.never(10 * SECOND, "an empty disk is vouched for", () -> s.anyLeads(s.a, s.b, s.c, s.d, s.e));
            s.endsDown();
        });
    }

    @Test
    void acceptingALossBringsTheShardBackWithWhatIsLeft() {
        Stage.play(s -> {
            Reply.Appended x = s.commit();
            s.settle();
            List<Machine> emptied = List.of(s.a, s.b, s.c);
            emptied.forEach(Machine::wipe);
            emptied.forEach(Machine::start);
            s.never(5 * SECOND, "a leader before the loss is accepted", () -> s.anyLeads(s.a, s.b, s.c, s.d, s.e));
            s.acceptLoss(Shards.DIRECTORY);
            s.acceptLoss(0);
            assertEquals(x.version(), s.read(s.a, x.token()).head());
        });
    }

    @Test
    void aMoveGoesOnWhenTwoMembersDieAfterTheJointEntryCommits() {
        Stage.play(6, 1, s -> {
            Machine f = s.nodes.get(5);
            s.operator.move(0, ids(s.a, s.b, s.c, s.d, f));
            Stage.Dam lag = s.dam(Message.Append.class, s.d);
            s.until("the joint entry commits", () -> s.world.history.configuration(0).joint());
            s.a.kill();
            s.c.kill();
            assertFalse(s.replica(s.d).log().configuration().joint());
            lag.remove();

            s.commit();
            s.untilMoved(s.a, s.b, s.c, s.d, f);
            s.commit(s.b, s.d, f);
        });
    }

    @Test
    void anOldDiskDoesNotBringARevokedCredentialBack() {
        Stage.play(s -> {
            String token = s.commit().token();
            s.settle();
            SimulatedDisk beforeRevoking = s.c.disk.copy();
            s.operator.revokeCredential(s.key);
            s.settle();
            Stage.Dam deltas = s.dam((_, to, message) -> to == s.c.node && message instanceof Message.Deltas);
            s.c.restore(beforeRevoking);
            s.c.start();
            for (int i = 0; i < 30; i++) {
                assertNotNull(s.c.boot().engine().directory().unrevoked(s.key));
                assertNotEquals(RecoveryStatus.RECOVERED, s.replica(s.c).incarnation().recoveryStatus());
                assertRefused(s.ask(s.c, s.newRead(token)), ErrorCode.UNAVAILABLE);
                s.run(100 * MILLI);
            }
            deltas.remove();
            s.settle();
            assertRefused(s.ask(s.c, s.newRead(token)), ErrorCode.UNAUTHENTICATED);
        });
    }

    /** Only release 0.1.0 made runs of several entries. They are still stored, sent and committed whole. */
    @Test
    void aTornRunIsDroppedWholeAndFetchedAgain() {
        Stage.play(s -> {
            LogPosition before = s.last(s.b);
            List<Request.Append> three = List.of(s.newAppend(), s.newAppend(), s.newAppend());
            Message.Append run = loseAsOneRun(s, three);
            s.allBut(s.a).forEach(node -> s.deliver(s.a, node, run));
            s.until("B has written the run", () -> s.last(s.b).index() > before.index() + 2
                    && (!Spot.find(s.b, three.getLast()).isEmpty() || s.b.boot().store().isIdle()));
            s.assume(!s.b.boot().store().isIdle());
            assertEquals(3, s.b.boot().store().run(0, before.index() + 1).entries().size());
            tearAtTheThird(s, three);

            assertEquals(before, s.last(s.b));
            s.a.start();
            s.until("B has all three again", () -> s.committed(s.b) >= before.index() + 3);
            assertEquals(3, s.b.boot().store().run(0, before.index() + 1).entries().size());
        });
    }

    /** A orders the appends and loses power before it has written or sent them. Returns them as a single run. */
    private static Message.Append loseAsOneRun(Stage s, List<Request.Append> appends) {
        Stage.Dam dam = s.dam(Message.Append.class, s.b, s.c, s.d, s.e);
        s.a.stallDisk(true);
        appends.forEach(append -> s.world.call(s.a.boot(), append, 0, _ -> {}));
        s.until("A has sealed them", () -> dam.held.size() == 4 * appends.size());
        s.a.cutPower();
        s.a.stallDisk(false);
        dam.remove();
        List<SealedBatch> batches = dam.held.stream().filter(each -> each.to() == s.b.node)
                .map(each -> ((Message.Append) each.message()).batches().getFirst()).toList();
        return new Message.Append(0, batches.getFirst().first().term(),
                List.of(new SealedBatch(batches.stream().map(SealedBatch::first).toList(), batches.getLast().seal())));
    }

    @Test
    void aTornBlockIsDroppedWholeAndFetchedAgain() {
        Stage.play(s -> {
            LogPosition before = s.last(s.b);
            List<Request.Append> three = List.of(s.newAppend(), s.newAppend(), s.newAppend());
            three.forEach(append -> s.world.call(s.a.boot(), append, 0, _ -> {}));
            s.until("B has written the block", () -> s.last(s.b).index() > before.index() + 2
                    && (!Spot.find(s.b, three.getLast()).isEmpty() || s.b.boot().store().isIdle()));
            s.assume(!s.b.boot().store().isIdle());
            tearAtTheThird(s, three);

            assertEquals(before, s.last(s.b));
            s.until("B has all three again", () -> s.committed(s.b) >= before.index() + 3);
        });
    }

    /** Restarts B with zeros from the sector of the third append's payload on. */
    private static void tearAtTheThird(Stage s, List<Request.Append> three) {
        s.b.kill();
        Spot third = Spot.find(s.b, three.getLast()).getFirst();
        int size = s.b.disk.contents(third.file()).length;
        s.b.disk.truncate(third.file(), third.offset() & -Disk.SECTOR_BYTES);
        s.b.disk.truncate(third.file(), size);
        s.assume(!Spot.find(s.b, three.get(1)).isEmpty());
        s.b.start();
    }
}
