package dev.hawser.sim.scenarios;

import static dev.hawser.sim.scenarios.Stage.assertRefused;
import static dev.hawser.sim.world.Scheduler.MILLI;
import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.archive.store.FaultyStore;
import dev.hawser.consensus.Replica;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.records.Reports;
import dev.hawser.peer.gate.Rejection;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.crypto.Signer;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.protocol.quorum.Ballot;
import dev.hawser.protocol.quorum.Configuration;
import dev.hawser.protocol.quorum.Incarnation;
import dev.hawser.protocol.quorum.RecoveryStatus;
import dev.hawser.sim.faults.Archivist;
import dev.hawser.sim.world.Call;
import dev.hawser.sim.world.Machine;
import dev.hawser.sim.world.Shape;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** E misses the retirement of its peers' keys, and their holder sends it entries. */
class MisledReplicaTest {
    /** The first key seals, and all of them ack. */
    private static void forgeAtE(Stage s, int entries, List<Signer> keys) {
        forgeAt(s, s.e, entries, keys);
    }

    /** All but the first entry are of streams of their own. */
    static void forgeAt(Stage s, Machine victim, int entries, List<Signer> keys) {
        LogPosition last = s.last(victim);
        for (int i = 0; i < entries; i++) {
            SealedBatch forged = s.forger.batch(keys.getFirst(), 0, last.term(), last,
                    s.forger.eventBatch(Stage.TENANT, i == 0 ? Stage.STREAM : "forged-" + i));
            s.world.history.tolerate(forged.first(), victim, keys.stream().skip(1).map(Stage::peer).toList());
            s.network.deliver(Stage.peer(keys.getFirst()), victim.boot(),
                    s.forger.frame(new Message.Append(0, last.term(), List.of(forged))));
            last = forged.last().position();
        }
        ack(s, victim, last, keys);
        assertEquals(last, s.last(victim));
    }

    /** Each key acks as the incarnation that the victim's log seats. */
    private static void ack(Stage s, Machine victim, LogPosition last, List<Signer> keys) {
        for (Signer key : keys) {
            long seat = s.replica(victim).log().configuration().member(key.keyCertificate().node()).incarnationId();
            s.network.deliver(Stage.peer(key), victim.boot(), s.forger.frame(new Message.Ack(0, last.term(), last,
                    new Incarnation(seat, RecoveryStatus.RECOVERED), -1, false, 0)));
        }
        s.run(100 * MILLI);
    }

    /** Returns a token that E can answer. */
    private static String misleadAfterTwoRotations(Stage s, int entries) {
        String token = s.commit().token();
        s.settle();
        List<Signer> stolen = List.of(s.a.signer(), s.b.signer());
        s.isolate(s.e);
        s.rotate(s.a);
        s.rotate(s.b);
        s.commit(s.a);
        forgeAtE(s, entries, stolen);
        assertEquals(s.last(s.e).index(), s.committed(s.e));
        return token;
    }

    private static void assertMendsItself(Stage s, String token) {
        s.network.heal();
        s.settle();
        assertEquals(s.read(s.c, null).events(), s.read(s.e, token).events());
        assertEquals(1, s.e.boot().alarms().size(), s.e.boot().alarms()::toString);
        assertTrue(s.e.boot().alarms().getFirst().contains("retired keys had misled"));
        assertEquals(0, s.e.boot().engine().counters().rejections().total(Rejection.EQUIVOCATION));
    }

    /** The forged log is shorter than the true one, or longer. */
    @ParameterizedTest
    @ValueSource(ints = {1, 20})
    void aForgedCommitIsDroppedAndTheLeaderIsNotBlamed(int entries) {
        Stage.play(s -> assertMendsItself(s, misleadAfterTwoRotations(s, entries)));
    }

    /** No one message can reach from the forgery to the next term. */
    @Test
    void aForgedTailGivesWayThoughItsTermWentOnForLongAndHasEnded() {
        Stage.play(1, Shape.plain(5, 5, 1), s -> {
            s.settle();
            List<Signer> stolen = List.of(s.a.signer());
            s.isolate(s.e);
            s.rotate(s.a);
            forgeAtE(s, 3, stolen);
            for (int i = 0; i < 16; i++) {
                assertInstanceOf(Reply.Appended.class, s.ask(s.a, s.newAppend(Request.Append.ANY_VERSION, 900_000)));
            }
            s.a.kill();
            String token = s.commit(s.leader(List.of(s.b, s.c, s.d))).token();
            s.network.heal();
            s.within(3 * SECOND, "E has the true log", () -> s.last(s.e).equals(s.last(s.b)));
            s.read(s.e, token);
            s.a.start();
        });
    }

    /** C has acked an entry that has committed, and has not heard that it has. Its sealer's key is then retired. */
    private static SealedBatch rivalOfAnAckedEntry(Stage s) {
        s.settle();
        Signer old = s.a.signer();
        LogPosition before = s.last(s.c);
        s.dam((_, to, message) -> to == s.c.node && message instanceof Message.ForShard bound && bound.shard() == 0
                && !(message instanceof Message.AnnounceTerm) && !s.last(s.c).equals(before));
        s.commit(s.a);
        s.assume(s.last(s.c).equals(s.last(s.a)) && s.committed(s.c) == before.index());
        SealedBatch rival = s.forger.batch(old, 0, before.term(), before, s.forger.eventBatch(Stage.TENANT, "forged"));
        s.world.history.tolerate(rival.first());
        return rival;
    }

    @Test
    void aReplicaThatGivesUpAnAckedEntryOnItsLeadersWordNoLongerCounts() {
        Stage.play(s -> {
            SealedBatch rival = rivalOfAnAckedEntry(s);
            s.operator.rotateKeys(Stage.ids(s.a));
            s.until("C has heard",
                    () -> s.c.boot().engine().directory().isRetired(s.a.node, rival.seal().signer().rank()));
            s.assume(s.replica(s.c).term() == rival.first().term());
            s.c.markBehind();
            s.deliver(s.a, s.c, new Message.Append(0, rival.first().term(), List.of(rival)));
            s.until("C takes the forgery", () -> s.last(s.c).equals(rival.end()));
            assertEquals(RecoveryStatus.EMPTY, s.replica(s.c).incarnation().recoveryStatus());
        });
    }

    @Test
    void aLeaderCannotReplaceTheEntriesThatItWasElectedOn() {
        Stage.play(s -> {
            SealedBatch rival = rivalOfAnAckedEntry(s);
            s.operator.revokeKey(s.a);
            Machine next = s.leader(List.of(s.b, s.d, s.e));
            s.until("C follows it", () -> s.replica(s.c).leader() == next.node);
            s.assertRejected(Rejection.CONFLICT, next.signer(), s.c,
                    new Message.Append(0, s.replica(s.c).term(), List.of(rival)));
        });
    }

    /** With pre-votes alone the term has no leader. The shard is idle, so only its leader's probes reach E. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReplicaInAForgedTermStartsAgain(boolean preVotes) {
        Stage.play(s -> {
            List<Signer> stolen = List.of(s.a.signer(), s.b.signer(), s.c.signer());
            s.isolate(s.e);
            s.rotate(s.a, s.b, s.c);
            String token = s.commit(s.a).token();
            long term = s.replica(s.a).term();
            Configuration believed = s.replica(s.e).log().configuration();
            Ballot ballot = new Ballot(0, 99, preVotes, s.a.node, 0, s.last(s.e), believed.electorate());
            s.network.deliver(Stage.peer(stolen.getFirst()), s.e.boot(),
                    s.forger.frame(new Message.AnnounceTerm(0, 0, s.forger.proof(ballot, believed, stolen))));
            s.until("E is in the forged term", () -> s.replica(s.e).term() == 99);

            s.network.heal();
            s.until("E is back", () -> s.replica(s.e).term() == term && s.replica(s.e).answers());
            assertEquals(s.read(s.c, null).events(), s.read(s.e, token).events());
            assertTrue(s.e.boot().alarms().getFirst().contains("a term that the other members refuse"));
        });
    }

    /** The directory has not heard of the hand-over, so by it A, B and C are still a majority. */
    @Test
    void membersThatHaveLeftCannotMakeATrueReplicaStartAgain() {
        Stage.play(9, 1, s -> {
            s.commit();
            s.settle();
            long oldTerm = s.replica(s.a).term();
            LogPosition oldEnd = s.last(s.a);
            // The directory's leader would tell itself of the hand-over.
            List<Machine> spare = s.nodes.stream().skip(5)
                    .filter(node -> node.boot().engine().replica(Shards.DIRECTORY) == null
                            || !node.boot().engine().replica(Shards.DIRECTORY).leads())
                    .toList();
            s.assume(spare.size() == 3);
            Machine[] next = {spare.get(0), spare.get(1), spare.get(2), s.d, s.e};
            Stage.Dam settling = s.dam((_, _, message) -> message instanceof Message.Report report
                    && Reports.nodeWithNewKey(report.record()) == 0);
            s.operator.move(0, Stage.ids(next));
            s.commit(s.leader(spare));
            s.rotate(next);
            assertEquals(0, s.e.boot().engine().directory().settledGeneration(0));

            Replica before = s.replica(s.e);
            for (int round = 0; round < 100; round++) {
                for (Machine left : List.of(s.a, s.b, s.c)) {
                    s.deliver(left, s.e,
                            new Message.Ack(0, oldTerm, oldEnd, new Incarnation(1, RecoveryStatus.RECOVERED), -1, false,
                                    0));
                }
                s.run(100 * MILLI);
            }
            assertSame(before, s.replica(s.e));
            settling.remove();
        });
    }

    @Test
    void aRestartDoesNotEndTheDoubt() {
        Stage.play(s -> {
            String token = misleadAfterTwoRotations(s, 20);
            s.run(2 * SECOND);
            Stage.Dam proof = s.dam(Message.Cosignature.class, s.e);
            s.network.heal();
            s.run(2 * SECOND);
            assertRefused(s.ask(s.e, s.newRead(token)), ErrorCode.UNAVAILABLE);
            s.e.kill();
            s.e.start();
            proof.remove();
            assertMendsItself(s, token);
        });
    }

    /** The others have yet to commit as far as the forgery, and cannot without E. */
    @Test
    void aShardNeedsNoVouchThoughTheOthersHaveRestarted() {
        Stage.play(s -> {
            String token = misleadAfterTwoRotations(s, 20);
            for (Machine node : List.of(s.a, s.b, s.c, s.d)) {
                node.kill();
            }
            s.nodes.forEach(Machine::start);
            assertMendsItself(s, token);
        });
    }

    /** Two have restarted and a third is then cut off, so the ends of the logs cannot commit even if E stands aside. */
    @Test
    void anEarlierCommitIsTheProof() {
        Stage.play(s -> {
            String token = misleadAfterTwoRotations(s, 20);
            s.run(SECOND);
            List.of(s.b, s.c).forEach(Machine::kill);
            List.of(s.b, s.c).forEach(Machine::start);
            s.run(5 * SECOND);
            Replica misled = s.replica(s.e);
            long stalledAt = s.committed(s.a);
            // The restarted members sign nothing past the commit that they remember.
            long remembered = Math.min(s.committed(s.b), s.committed(s.c));
            Stage.Dam request = s.dam((from, to, message) -> to == s.e.node && from.node() == misled.leader()
                    && message instanceof Message.CosignRequest asked && asked.shard() == 0
                    && asked.body().position().index() == remembered);
            // E puts one of the leader's positions to the majority at a time.
            s.dam((_, to, message) -> to == s.e.node && message instanceof Message.CosignRequest asked
                    && asked.shard() == 0 && asked.body().position().index() != remembered
                    && misled.equals(s.replica(s.e)));
            s.network.heal();
            s.until("the leader asks E to sign that commit, or the shard goes on",
                    () -> !request.held.isEmpty() || s.committed(s.a) > stalledAt);
            s.assume(s.committed(s.a) == stalledAt && misled.equals(s.replica(s.e)));
            s.isolate(s.anyLeads(s.d) ? s.a : s.d);
            // In time, E would also find a signed rival by asking for ever earlier entries.
            Stage.Dam earlier = s.dam(Message.RepairResponse.class, s.e);
            request.release();
            s.until("E drops its log", () -> !misled.equals(s.replica(s.e)));
            earlier.remove();
            assertMendsItself(s, token);
        });
    }

    /** Nothing has committed since the fork, so the others can sign no rival. */
    @Test
    void aShardWithNoProofAgainstItsMisledMemberGoesOnAtTheFirstLevel() {
        Stage.playAtFirstLevel(s -> {
            List<Signer> stolen = List.of(s.a.signer(), s.b.signer());
            s.isolate(s.e);
            Stage.Dam acks = s.dam(Message.Ack.class, s.a, s.b, s.c, s.d);
            s.operator.rotateKeys(Stage.ids(s.a, s.b));
            s.until("both keys are retired", () -> stolen.stream().map(Stage::peer)
                    .allMatch(key -> s.world.history.directory().isRetired(key.node(), key.keyRank())));
            s.run(5 * SECOND);
            forgeAtE(s, 20, stolen);
            s.allBut(s.e).forEach(Machine::kill);
            acks.remove();
            s.allBut(s.e).forEach(Machine::start);
            s.network.heal();
            s.until("the shard serves", () -> s.replica(s.c).answers());
            s.settle();
            assertEquals(s.read(s.c, null).events(), s.read(s.e, null).events());
        });
    }

    /** The others no longer have the entry in the place of E's last, and have no need to offer it a base. */
    @Test
    void aForgedCommitIsDroppedThoughItEndsWhereTheOthersHaveTrimmed() {
        Stage.play(s -> {
            s.world.localRetentionBytes = 1;
            Archiving.restart(s, s.nodes);
            s.until("A leads", () -> s.replica(s.a).takesProposals());
            String token = s.commit().token();
            s.settle();
            List<Signer> stolen = List.of(s.a.signer(), s.b.signer());
            s.isolate(s.e);
            s.rotate(s.a, s.b);
            new Archivist(s.world, s.operator).setArchive();
            long last = s.committed(s.a);
            s.commit(s.a);
            s.run(60 * SECOND);
            long trimmed = Archiving.trimmed(s.a);
            s.assume(trimmed > last && s.allBut(s.e).stream().allMatch(node -> Archiving.trimmed(node) == trimmed));
            forgeAtE(s, (int) (trimmed - s.last(s.e).index()), stolen);
            assertEquals(trimmed, s.committed(s.e));
            assertMendsItself(s, token);
        });
    }

    /** No base has a proof until the shard commits, which takes E. So the leader's entries, from the archive, are all that E is shown. */
    @Test
    void soIsOneThatEndsBehindTheirTrimWhileTheShardNeedsIt() {
        Stage.play(s -> {
            s.world.localRetentionBytes = 1;
            Archiving.restart(s, s.nodes);
            s.until("A leads", () -> s.replica(s.a).takesProposals());
            String token = s.commit().token();
            s.settle();
            List<Signer> stolen = List.of(s.a.signer(), s.b.signer());
            s.isolate(s.e);
            new Archivist(s.world, s.operator).setArchive();
            IntStream.range(0, 5).forEach(_ -> s.commit(s.a));
            s.run(60 * SECOND);
            s.world.archive.set(FaultyStore.Fault.DOWN, 1);
            s.rotate(s.a, s.b, s.c);
            forgeAtE(s, 1, stolen);
            s.assume(s.allBut(s.e).stream().allMatch(node -> Archiving.trimmed(node) > s.last(s.e).index()));
            // B and C forget that the newest control entry has committed, so they cannot sign it.
            s.d.kill();
            s.d.start();
            s.until("D counts", () -> s.replica(s.d).incarnation().recoveryStatus() == RecoveryStatus.RECOVERED);
            List.of(s.b, s.c).forEach(Machine::cutPower);
            List.of(s.b, s.c).forEach(Machine::start);
            s.world.archive.heal();
            assertMendsItself(s, token);
        });
    }

    /** A's own entries are under the stolen key, which E rightly accuses if they arrive before the news. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theMembersThatReplacedTheRemovedOnesGiveTheProof(boolean mayAccuse) {
        Stage.play(7, 1, s -> {
            String token = s.commit().token();
            s.settle();
            List<Signer> stolen = List.of(s.a.signer(), s.b.signer());
            s.isolate(s.e);
            s.dam((from, to, _) -> !mayAccuse && from.node() == s.a.node && to == s.e.node);
            for (Machine gone : List.of(s.b, s.a)) {
                s.operator.order(Change.RemoveNode.byForce(gone.node));
                s.until("its shards have moved", () -> s.world.history.directory().hostedShards(gone.node).isEmpty());
                if (gone.equals(s.b)) {
                    forgeAtE(s, 20, stolen);
                }
            }
            if (mayAccuse) {
                s.network.heal();
                s.settle();
                assertEquals(s.read(s.c, null).events(), s.read(s.e, token).events());
            } else {
                assertMendsItself(s, token);
            }
        });
    }

    /** By the time that E hears of the retirements, the keys' nodes are in none of its shards. */
    @Test
    void theKeysOfMembersThatHadLeftCountToo() {
        Stage.play(7, 1, s -> {
            String token = s.commit().token();
            s.settle();
            List<Signer> stolen = List.of(s.a.signer(), s.b.signer());
            Stage.Dam news = s.dam((_, to, message) -> to == s.e.node
                    && (message instanceof Message.Deltas || message instanceof Message.ForShard));
            s.moveAndWait(s.c, s.d, s.e, s.nodes.get(5), s.nodes.get(6));
            s.run(SECOND);
            List<Stage.Dam.Held> move = news.held.stream().filter(held -> held.message() instanceof Message.Deltas)
                    .toList();
            s.rotate(s.a, s.b);
            s.until("both keys are retired", () -> stolen.stream().map(Stage::peer)
                    .allMatch(key -> s.world.history.directory().isRetired(key.node(), key.keyRank())));
            forgeAtE(s, 20, stolen);
            move.forEach(held -> s.deliver(s.c, s.e, held.message()));
            s.run(SECOND);
            assertEquals(1, s.e.boot().engine().directory().settledGeneration(0));
            news.remove();
            assertMendsItself(s, token);
        });
    }

    /** The old keys of B and C make A commit an append that the others never saw. */
    @Test
    void aMisledLeaderCallsNothingADuplicate() {
        Stage.play(s -> {
            List<Signer> stolen = List.of(s.b.signer(), s.c.signer());
            Stage.Dam news = s.dam((from, to, _) -> from.node() == s.a.node || to == s.a.node);
            s.operator.rotateKeys(Stage.ids(s.b, s.c));
            s.until("both keys are retired", () -> stolen.stream().map(Stage::peer)
                    .allMatch(key -> s.world.history.directory().isRetired(key.node(), key.keyRank())));
            s.assume(s.replica(s.a).takesProposals());
            Request.Append append = s.newAppend();
            LogPosition before = s.last(s.a);
            Call first = s.send(s.a, append);
            s.until("A holds it", () -> !s.last(s.a).equals(before));
            s.world.history.tolerate(s.world.history.fact(s.last(s.a).hash()).entry, s.a,
                    stolen.stream().map(Stage::peer).toList());
            ack(s, s.a, s.last(s.a), stolen);
            assertInstanceOf(Reply.Appended.class, s.await(first));

            s.dam((from, to, message) -> (from.node() == s.a.node || to == s.a.node)
                    && message instanceof Message.ForShard);
            news.remove();
            s.until("A has heard", () -> stolen.stream().map(Stage::peer)
                    .allMatch(key -> s.a.boot().engine().directory().isRetired(key.node(), key.keyRank())));
            s.assume(s.replica(s.a).takesProposals());
            assertRefused(s.ask(s.a, append), ErrorCode.UNAVAILABLE);
            s.a.wipe();
            s.a.start();
        });
    }

    @Test
    void oneRetiredKeyCannotMakeALogLookTheMostUpToDate() {
        Stage.play(s -> {
            Signer stolen = s.a.signer();
            s.isolate(s.e);
            s.rotate(s.a);
            Reply.Appended kept = s.commit(s.a);
            forgeAtE(s, 20, List.of(stolen));
            s.a.kill();
            s.dam((from, _, message) -> from.node() != s.e.node && message instanceof Message.VoteRequest);
            s.network.heal();
            s.never(5 * SECOND, "E is elected", () -> s.anyLeads(s.e));
            assertEquals(kept.version(), s.read(s.b, kept.token()).head());
            s.a.start();
        });
    }

    @Test
    void anHonestRotationRefusesNoReadAndDropsNothing() {
        Stage.play(s -> {
            String token = s.commit().token();
            s.settle();
            s.operator.rotateKeys(Stage.ids(s.a, s.b, s.c, s.d, s.e));
            List<Call> calls = new ArrayList<>();
            while (s.replica(s.e).log().committedConfiguration().members().stream()
                    .anyMatch(seat -> seat.keyFloor() == 1)) {
                assertTrue(calls.size() < 30_000, "the rotation ends");
                calls.add(s.send(s.e, s.newRead(token)));
                s.run(MILLI);
            }

            calls.forEach(call -> assertInstanceOf(Reply.Page.class, s.await(call)));
            assertEquals(List.of(), s.e.boot().alarms());
        });
    }
}
