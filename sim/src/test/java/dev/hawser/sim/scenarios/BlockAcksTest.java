package dev.hawser.sim.scenarios;

import static dev.hawser.sim.scenarios.Stage.STREAM;
import static dev.hawser.sim.scenarios.Stage.TENANT;
import static dev.hawser.sim.world.Scheduler.MILLI;
import static dev.hawser.sim.world.Scheduler.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.Reply;
import dev.hawser.peer.gate.Peer;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Signer;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.protocol.quorum.RecoveryStatus;
import dev.hawser.sim.world.Boot;
import dev.hawser.sim.world.Call;
import dev.hawser.sim.world.Landmark;
import dev.hawser.sim.world.Machine;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A block's ack says and counts for no more than the acks that it stands for. The check on durability reads each. */
class BlockAcksTest {
    /** A has committed one block. B has had neither it nor its acks, and hears nothing more of the shard. */
    private record Withheld(Stage s, Stage.Dam dam, long index) {
        static Withheld fromB(Stage s) {
            Stage.Dam dam = s.dam((from, to, message) -> to == s.b.node && isOfShardZero(s, from, message));
            s.commit(s.a);
            s.run(20 * MILLI);
            return new Withheld(s, dam, s.last(s.a).index());
        }

        <T extends Message> T sent(Machine from, Class<T> type) {
            return dam.held.stream().filter(each -> each.from().machine.equals(from)).map(Stage.Dam.Held::message)
                    .filter(type::isInstance).map(type::cast).findFirst().orElseThrow();
        }

        void deliverBlock() {
            s.deliver(s.a, s.b, sent(s.a, Message.Entries.class));
            s.run(20 * MILLI);
            assertEquals(index, s.last(s.b).index());
        }

        void deliverAcks(Machine... senders) {
            List.of(senders).forEach(from -> s.deliver(from, s.b, sent(from, Message.BlockAck.class)));
            s.run(MILLI);
        }

        boolean isCommitted() {
            return s.committed(s.b) >= index;
        }
    }

    private static boolean isOfShardZero(Stage s, Boot from, Message message) {
        return Stream.concat(Stream.of(message), s.network.blocks.expand(from.node(), message).values().stream())
                .anyMatch(part -> part instanceof Message.ForShard bound && bound.shard() == 0);
    }

    @Test
    void anAckCountsOnceHoweverOftenItComesAndOnlyForItsRoot() {
        Stage.play(s -> {
            Withheld block = Withheld.fromB(s);
            block.deliverBlock();
            block.deliverAcks(s.a, s.a);
            s.deliver(s.c, s.b, new Message.BlockAck(Hash.ZERO, new BitSet()));
            s.run(MILLI);
            assertFalse(block.isCommitted());
            block.deliverAcks(s.c);
            assertTrue(block.isCommitted());
        });
    }

    @Test
    void aReplicasOwnCopyCountsOnlyOnceItIsSynced() {
        Stage.play(s -> {
            Withheld block = Withheld.fromB(s);
            s.b.stallDisk(true);
            block.deliverBlock();
            block.deliverAcks(s.a, s.c);
            // A third ack has the block counted before B's sync, though it leaves the entry out.
            BitSet excluded = new BitSet();
            excluded.set(0);
            s.deliver(s.d, s.b, new Message.BlockAck(block.sent(s.d, Message.BlockAck.class).root(), excluded));
            s.run(MILLI);
            assertFalse(block.isCommitted());
            s.b.stallDisk(false);
            s.within(20 * MILLI, "B commits", block::isCommitted);
        });
    }

    /** The move stays at its first step, since the other new member is down. */
    @Test
    void aLearnersAckMakesNoMajority() {
        Stage.play(7, 1, s -> {
            Machine learner = s.nodes.get(5);
            s.nodes.get(6).kill();
            s.operator.move(0, Stage.ids(s.a, s.b, s.c, learner, s.nodes.get(6)));
            s.until("the learner is recovered", () -> s.replica(learner) != null
                    && s.replica(learner).incarnation().recoveryStatus() == RecoveryStatus.RECOVERED);
            s.commit(s.a);
            s.run(SECOND);
            Withheld block = Withheld.fromB(s);
            block.deliverBlock();
            block.deliverAcks(s.a, learner);
            assertFalse(block.isCommitted());
            block.deliverAcks(s.c);
            assertTrue(block.isCommitted());
        });
    }

    @Test
    void aMembersSecondAckIsNotRead() {
        Stage.play(s -> {
            Withheld block = Withheld.fromB(s);
            block.deliverBlock();
            s.deliver(s.c, s.b,
                    new Message.BlockAck(block.sent(s.c, Message.BlockAck.class).root(),
                            BitSet.valueOf(new long[]{1})));
            block.deliverAcks(s.a, s.c);
            assertFalse(block.isCommitted());
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {1023, 1024})
    void aMembersNewestEarlyAcksWaitForTheirBlocks(int later) {
        Stage.play(s -> {
            Withheld block = Withheld.fromB(s);
            block.deliverAcks(s.a, s.c);
            IntStream.range(0, later)
                    .forEach(n -> s.deliver(s.c, s.b, new Message.BlockAck(new Hash(n, 0, 0, 0), new BitSet())));
            block.deliverBlock();
            assertEquals(later < 1024, block.isCommitted());
        });
    }

    @Test
    void anEarlyAckEndsWithItsKey() {
        Stage.play(s -> {
            Withheld block = Withheld.fromB(s);
            block.deliverAcks(s.a, s.c);
            Peer old = Stage.peer(s.c.signer());
            s.rotate(s.c);
            s.until("B knows", () -> s.b.boot().engine().directory().isRetired(old.node(), old.keyRank()));
            block.deliverBlock();
            assertFalse(block.isCommitted());
            block.deliverAcks(s.d);
            assertTrue(block.isCommitted());
        });
    }

    @Test
    void anAckOfAKeyThatHasSignedTwoEntriesForOnePlaceDoesNotCount() {
        Stage.play(s -> {
            LogPosition end = s.last(s.a);
            SealedBatch second = s.forger.batch(s.a.signer(), 0, end.term(), end, s.forger.eventBatch(TENANT, STREAM));
            Withheld block = Withheld.fromB(s);
            block.deliverBlock();
            s.deliver(s.a, s.b, s.forger.block(s.a.signer(), List.of(second)));
            block.deliverAcks(s.a, s.c);
            assertFalse(block.isCommitted());
            block.deliverAcks(s.d);
            assertTrue(block.isCommitted());
            s.operator.revokeKey(s.a);
        });
    }

    @Test
    void anAckOfAnEarlierTermDoesNotCount() {
        Stage.play(s -> {
            Withheld block = Withheld.fromB(s);
            block.deliverBlock();
            s.a.kill();
            Machine next = s.leader(List.of(s.c, s.d, s.e));
            s.deliver(next, s.b, new Message.AnnounceTerm(0, 0, s.replica(next).hardState().proof()));
            s.until("B is in the next term", () -> s.replica(s.b).leader() == next.node);
            block.deliverAcks(s.c, s.d, s.e);
            assertFalse(block.isCommitted());
        });
    }

    @Test
    void anExcludedEntryDoesNotCommitWithTheRestOfItsBlock() {
        Stage.play(s -> {
            long end = s.last(s.a).index();
            s.dam((_, to, message) -> to != s.b.node && message instanceof Message.Append append && append.shard() == 0
                    && append.batches().getLast().last().index() > end + 1);
            Call first = s.world.call(s.a.boot(), s.newAppend(), 0, _ -> {});
            Call second = s.world.call(s.a.boot(), s.newAppend(), 0, _ -> {});
            assertInstanceOf(Reply.Appended.class, s.await(first));
            s.assume(s.world.timesReached(Landmark.ENTRY_EXCLUDED) > 0);
            s.never(500 * MILLI, "two replicas commit", () -> second.reply() != null);
        });
    }

    @Test
    void aReplicaWhoseTermEndsDuringTheSyncSendsNoBlockAck() {
        Stage.play(s -> {
            s.b.stallDisk(true);
            s.commit(s.a);
            LogPosition end = s.last(s.a);
            s.until("B has the entry", () -> s.last(s.b).equals(end));
            s.a.kill();
            s.until("B is in the next term", () -> s.replica(s.b).term() > end.term());
            assertNoBlockAckAfterTheSync(s, s.b);
        });
    }

    /** Only a leader's newer key can replace an entry within its term. */
    @Test
    void anEntryThatIsReplacedInItsTermIsNeitherAckedNorCounted() {
        Stage.play(s -> {
            Signer stolen = s.a.signer();
            LogPosition end = s.last(s.b);
            SealedBatch forged = s.forger.batch(stolen, 0, end.term(), end, s.forger.eventBatch(TENANT, STREAM));
            Message.Entries forgedBlock = s.forger.block(stolen, List.of(forged));
            s.world.history.tolerate(forged.first());
            Withheld real = Withheld.fromB(s);
            s.rotate(s.a);
            s.until("B knows", () -> s.b.boot().engine().directory().isRetired(s.a.node, Stage.peer(stolen).keyRank()));
            s.run(50 * MILLI);

            s.b.stallDisk(true);
            s.deliver(s.a, s.b, forgedBlock);
            s.until("B takes the forgery", () -> s.last(s.b).equals(forged.last().position()));
            real.deliverBlock();
            assertNotEquals(forged.last().position(), s.last(s.b));
            assertNoBlockAckAfterTheSync(s, s.b);
            List.of(s.c, s.d, s.e)
                    .forEach(from -> s.deliver(from, s.b,
                            new Message.BlockAck(forgedBlock.block().root(), new BitSet())));
            s.run(MILLI);
            assertFalse(real.isCommitted());
        });
    }

    /** Among thousands of replicas, a calm one's timers run as seldom as they do here. */
    @Test
    void aReplicaAtRestGivesAnEntrysAcksTheirTimeBeforeItAsks() {
        Stage.play(s -> {
            Withheld block = Withheld.fromB(s);
            Stage.Dam probes = s.dam((from, _, message) -> from.machine.equals(s.b) && message instanceof Message.Probe
                    && isOfShardZero(s, from, message));
            s.b.boot().pause(true);
            s.run(280 * MILLI);
            // Straight to its mailbox, so that the block is taken before the first tick.
            s.b.boot().engine().receive(Stage.peer(s.a.signer()),
                    ByteBuffer.wrap(s.forger.frame(block.sent(s.a, Message.Entries.class))));
            s.b.boot().pause(false);
            s.run(100 * MILLI);
            assertEquals(block.index, s.last(s.b).index());
            assertEquals(List.of(), probes.held);
            s.within(400 * MILLI, "B asks for the acks", () -> !probes.held.isEmpty());
        });
    }

    private static void assertNoBlockAckAfterTheSync(Stage s, Machine node) {
        Stage.Dam acks = s.dam((from, _, message) -> from.machine.equals(node) && message instanceof Message.BlockAck
                && isOfShardZero(s, from, message));
        node.stallDisk(false);
        s.until("the sync ends", () -> node.boot().store().isIdle());
        s.run(5 * MILLI);
        assertEquals(List.of(), acks.held);
        acks.remove();
    }
}
