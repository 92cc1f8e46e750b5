package dev.hawser.sim.scenarios;

import static dev.hawser.sim.scenarios.Stage.assertRefused;
import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.quorum.Incarnation;
import dev.hawser.protocol.quorum.RecoveryStatus;
import dev.hawser.sim.world.Machine;
import dev.hawser.sim.world.Shape;
import dev.hawser.storage.disk.SimulatedDisk;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** After a majority has restarted, members that are behind promise not to count, and the others go on without them. */
class StandingAsideTest {
    /** No entry of shard 0 reaches these, as if their copies took for ever. */
    private static Stage.Dam starve(Stage s, Machine... machines) {
        return s.dam((_, to, message) -> Stage.ids(machines).contains(to)
                && (message instanceof Message.Append || message instanceof Message.Copy)
                && ((Message.ForShard) message).shard() == 0);
    }

    private static void restart(List<Machine> machines) {
        machines.forEach(Machine::cutPower);
        machines.forEach(Machine::start);
    }

    private static RecoveryStatus status(Stage s, Machine machine) {
        return s.replica(machine).incarnation().recoveryStatus();
    }

    /** With three restarts, the leader and one other have been running all along. */
    @ParameterizedTest
    @ValueSource(ints = {5, 3})
    void writesDoNotWaitForAnEmptyAndAnOldDisk(int restarted) {
        Stage.play(s -> {
            SimulatedDisk old = s.d.disk.copy();
            s.isolate(s.a, s.b);
            Reply.Appended x = s.commit(s.c, s.d, s.e);
            s.network.heal();
            s.settle();
            s.until("A leads", () -> s.replica(s.a).takesProposals());
            starve(s, s.d, s.e);
            s.d.restore(old);
            s.e.wipe();
            restart(s.nodes.subList(5 - restarted, 5));

            s.within(8 * SECOND, "the shard takes writes",
                    () -> Stream.of(s.a, s.b, s.c).anyMatch(each -> s.replica(each).takesProposals()));
            assertEquals(x.version() + 1, s.commit(s.a, s.b, s.c).version());
            assertEquals(x.version() + 1, s.read(s.c, null).head());
            assertEquals(List.of(RecoveryStatus.UNVERIFIED, RecoveryStatus.EMPTY),
                    List.of(status(s, s.d), status(s, s.e)));
            assertRefused(s.ask(s.d, s.newRead(null)), ErrorCode.UNAVAILABLE, ErrorCode.BEHIND);
        });
    }

    /** The full members lack far more than they have room for. A leads, so it restarts only among three. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void writesDoNotWaitForTwoFullDisksWhenOthersRestart(int restarted) {
        Stage.play(s -> {
            List<Machine> full = fill(s, s.d, s.e);
            for (int round = 0; round < 2; round++) {
                // A simulated disk's reserve holds only a few elections.
                full.forEach(each -> each.disk.setCapacity(each.disk.usedBytes() + (30 << 10)));
                Reply.Appended x = s.commit(s.a, s.b, s.c);
                restart(s.nodes.subList(3 - restarted, 3));
                s.within(15 * SECOND, "all that have room count", () -> Stream.of(s.a, s.b, s.c)
                        .allMatch(each -> status(s, each) == RecoveryStatus.RECOVERED));
                assertEquals(x.version() + 1, s.commit(s.a, s.b, s.c).version());
                assertEquals(x.version() + 1, s.read(s.c, null).head());
                assertTrue(s.last(s.d).index() < x.version() && s.last(s.e).index() < x.version());
            }
            full.forEach(each -> each.disk.setCapacity(Long.MAX_VALUE));
        });
    }

    /** The first term is elected by everyone, and its first entry seats the full members as they then were. */
    @Test
    void aMajorityThatRestartsBesideTwoFullDisksDoesNotWaitOutAHopelessTerm() {
        Stage.play(s -> {
            List<Machine> full = fill(s, s.d, s.e);
            full.forEach(each -> each.disk.setCapacity(each.disk.usedBytes() + (30 << 10)));
            restart(List.of(s.a, s.b, s.c));
            s.within(8 * SECOND, "the shard takes writes",
                    () -> Stream.of(s.a, s.b, s.c).anyMatch(each -> s.replica(each).takesProposals()));
            full.forEach(each -> each.disk.setCapacity(Long.MAX_VALUE));
        });
    }

    @Test
    void norDoesOneWhoseEmptyMemberRestartsAgainBeforeItHasStoodAside() {
        Stage.play(s -> {
            starve(s, s.e);
            Stage.Dam asked = s.dam(Message.PassOver.class, s.e);
            s.e.wipe();
            restart(s.nodes);
            s.until("E is asked", () -> !asked.held.isEmpty());
            restart(List.of(s.e));
            asked.remove();
            s.within(8 * SECOND, "the shard takes writes",
                    () -> s.allBut(s.e).stream().anyMatch(each -> s.replica(each).takesProposals()));
        });
    }

    /** Without its seat, the shard would wait for the missing member even after room is made. */
    @Test
    void aFullMemberKeepsItsSeatWhileAnotherIsAway() {
        Stage.play(s -> {
            List<Machine> full = fill(s, s.d, s.e);
            // The leader must know that E does not count.
            restart(List.of(s.e));
            s.run(SECOND);
            s.e.cutPower();
            restart(List.of(s.c));
            s.never(10 * SECOND, "D gives up its seat", () -> status(s, s.d) != RecoveryStatus.RECOVERED);
            full.forEach(each -> each.disk.setCapacity(Long.MAX_VALUE));
            s.commit(s.a, s.b, s.c, s.d);
        });
    }

    private static List<Machine> fill(Stage s, Machine... machines) {
        Stream.of(machines).forEach(each -> each.disk.setCapacity(each.disk.usedBytes() + (8 << 10)));
        s.run(2 * SECOND);
        for (int i = 0; i < 300; i++) {
            s.commit(s.a, s.b, s.c);
        }
        return List.of(machines);
    }

    @Test
    void anEmptyMemberOfAShardThatHasMovedStandsAside() {
        Stage.play(7, 1, s -> {
            Machine[] moved = {s.a, s.b, s.c, s.nodes.get(5), s.nodes.get(6)};
            s.moveAndWait(moved);
            s.settle();
            starve(s, moved[4]);
            moved[4].wipe();
            restart(s.nodes);
            s.commit(s.a, s.b, s.c, moved[3]);
        });
    }

    @Test
    void nothingCommitsUntilEveryoneHoldsTheEntryOrHasStoodAside() {
        Stage.play(s -> {
            s.isolate(s.d, s.e);
            s.commit(s.a);
            starve(s, s.d, s.e);
            Stage.Dam promises = s.dam((from, _, message) -> from.machine.equals(s.e)
                    && message instanceof Message.StandAside promise && promise.shard() == 0);
            s.nodes.forEach(Machine::cutPower);
            s.network.heal();
            s.nodes.forEach(Machine::start);
            s.until("E stands aside", () -> !promises.held.isEmpty());
            Message.StandAside real = (Message.StandAside) promises.held.getFirst().message();
            Incarnation unseated = new Incarnation(real.incarnation().incarnationId() + 1, RecoveryStatus.UNVERIFIED);
            for (Machine holder : List.of(s.a, s.b, s.c)) {
                s.deliver(s.e, holder, new Message.StandAside(0, real.term(), unseated));
                s.deliver(s.e, holder, new Message.StandAside(0, real.term() - 1, real.incarnation()));
            }
            s.never(3 * SECOND, "a member recovers",
                    () -> s.nodes.stream().anyMatch(each -> status(s, each) == RecoveryStatus.RECOVERED));
            promises.remove();
            s.commit(s.a, s.b, s.c);
        });
    }

    /** No leader asks so early, but the rule does not rest on that. */
    @Test
    void promisesMakeNoMajorityOfHolders() {
        Stage.play(s -> {
            s.isolate(s.c, s.d, s.e);
            s.send(s.a, s.newAppend());
            s.run(SECOND / 5);
            s.assume(s.last(s.b).index() > s.last(s.c).index());
            starve(s, s.c, s.d, s.e);
            s.nodes.forEach(Machine::cutPower);
            s.network.heal();
            s.nodes.forEach(Machine::start);
            s.until("A or B leads", () -> s.anyLeads(s.a, s.b));
            s.run(SECOND / 10);
            Machine leader = s.anyLeads(s.a) ? s.a : s.b;
            for (Machine behind : List.of(s.c, s.d, s.e)) {
                s.deliver(leader, behind, new Message.PassOver(0, s.replica(leader).term()));
            }
            s.never(2 * SECOND, "two copies commit", () -> status(s, leader) == RecoveryStatus.RECOVERED);
            assertEquals(s.replica(leader).term(), s.replica(s.e).hardState().fence());
        });
    }

    /**
     * The first processes of D and E run on, cut off, under their old seats. If C counted without the new term's entries,
     * the three would be a majority. At level 4, C also votes as an empty disk for a log that lacks them.
     */
    @ParameterizedTest
    @CsvSource({"3, false", "3, true", "4, false", "4, true"})
    void aMemberThatStoodAsideMakesNoMajorityWithOldSeatsEvenIfItIsVouchedFor(int level, boolean restartsAgain) {
        Stage.playAtLevel(level, Shape.plain(5, 5, 1), s -> {
            List<Machine> twins = Stream.of(s.d, s.e).map(s.world::addTwin).toList();
            twins.getFirst().restore(s.d.disk.copy());
            twins.getLast().restore(s.e.disk.copy());
            s.isolate(s.d, s.e);
            starve(s, s.c);
            s.dam((_, _, message) -> message instanceof Message.VoteRequest request && request.shard() == 0
                    && request.ballot().candidate() == s.c.node);
            restart(List.of(s.a, s.b, s.c));
            twins.forEach(Machine::start);
            s.commit(s.a, s.b, twins.getFirst(), twins.getLast());
            s.assume(s.last(s.c).equals(s.last(s.d)));

            s.network.heal();
            s.isolate(s.c, s.d, s.e);
            if (restartsAgain) {
                restart(List.of(s.c));
                s.run(SECOND);
            }
            s.operator.vouch(s.c.boot());
            s.never(10 * SECOND, "C and the old D and E elect a leader", () -> s.anyLeads(s.c, s.d, s.e));
            assertRefused(s.ask(s.d, s.newRead(null)), ErrorCode.UNAVAILABLE, ErrorCode.BEHIND);
            s.world.scrap(s.d);
            s.world.scrap(s.e);
        });
    }

    /** C is seated by a commit that it has not heard of, and hears of it only after it has stood aside. */
    @Test
    void anOlderCommitThatSeatsItDoesNotRecoverAMemberThatStoodAside() {
        Stage.play(s -> {
            Stage.Dam news = s.dam((from, to,
                    message) -> to == s.c.node && (message instanceof Message.CheckpointMessage
                            || message instanceof Message.Cosignature
                            || (message instanceof Message.Ack ack && ack.shard() == 0)));
            restart(List.of(s.c));
            s.until("C's seat commits", () -> s.replica(s.a).log().committedConfiguration().seats(s.c.node,
                    s.replica(s.c).incarnation().incarnationId()));
            s.until("C is sent a proof of that",
                    () -> news.held.stream()
                            .anyMatch(held -> held.message() instanceof Message.CheckpointMessage proof
                                    && proof.shard() == 0
                                    && proof.checkpoint().body().position().equals(s.last(s.c))));
            List<Message> proofs = news.held.stream().map(Stage.Dam.Held::message)
                    .filter(Message.CheckpointMessage.class::isInstance).toList();
            starve(s, s.c);
            long seatedAt = s.last(s.c).index();
            restart(s.allBut(s.c));
            s.commit(s.a, s.b, s.d, s.e);
            s.assume(s.last(s.c).index() == seatedAt); // Unless C itself won an election.
            assertTrue(s.replica(s.c).hardState().fence() > s.last(s.c).term());

            proofs.forEach(proof -> s.deliver(s.a, s.c, proof));
            s.until("C commits its seat", () -> s.committed(s.c) == s.last(s.c).index());
            s.never(SECOND, "C recovers", () -> status(s, s.c) == RecoveryStatus.RECOVERED);
        });
    }

    @Test
    void aVouchForAMemberThatStoodAsideElectsOneThatHoldsTheEntry() {
        Stage.play(s -> {
            s.isolate(s.d, s.e);
            s.commit(s.a);
            Stage.Dam copies = starve(s, s.d, s.e);
            s.nodes.forEach(Machine::cutPower);
            s.network.heal();
            s.nodes.forEach(Machine::start);
            Reply.Appended x = s.commit(s.a, s.b, s.c);

            List<Machine> left = List.of(s.c, s.d, s.e);
            s.a.cutPower();
            s.b.cutPower();
            restart(left);
            copies.remove();
            s.run(SECOND);
            assertFalse(s.anyLeads(s.c, s.d, s.e));
            left.forEach(each -> s.operator.vouch(each.boot()));
            assertEquals(x.version() + 1, s.commit(s.c, s.d, s.e).version());
        });
    }
}
