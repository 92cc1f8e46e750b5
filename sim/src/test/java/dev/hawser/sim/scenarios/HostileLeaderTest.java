package dev.hawser.sim.scenarios;

import dev.hawser.api.Event;
import dev.hawser.api.Limits;
import dev.hawser.peer.gate.Rejection;
import dev.hawser.peer.message.Frame;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.EventBatch;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.protocol.log.UnsequencedAppend;
import dev.hawser.sim.world.Machine;
import dev.hawser.sim.world.Shape;
import dev.hawser.wire.WireReader;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A leader may write to its own shard, but nothing that outlasts it may stop a node or a catch-up. */
class HostileLeaderTest {
    private static EventBatch eventBatch(Stage s, long firstVersion, List<Event> events) {
        return new EventBatch(firstVersion, 0,
                new UnsequencedAppend(s.world.history.directory().tenant(Stage.TENANT).id(), Stage.TENANT,
                        Stage.STREAM, Id128.ZERO, events));
    }

    private static Message.Append append(Stage s, int runs, EventBatch eventBatch) {
        List<SealedBatch> chain = new ArrayList<>();
        for (LogPosition end = s.last(s.a); chain.size() < runs; end = chain.getLast().last().position()) {
            chain.add(s.forger.batch(s.a.signer(), 0, end.term(), end, eventBatch));
        }
        return new Message.Append(0, s.last(s.a).term(), chain);
    }

    /** The next leader would count on from it, and write a version that no node can decode, not even from its disk. */
    @Test
    void aVersionThatTheLogIsTooShortFor() {
        Stage.play(s -> s.assertRejected(Rejection.MALFORMED, s.a.signer(), s.b,
                append(s, 1, eventBatch(s, WireReader.MAX_NUMBER - 1, List.of(Event.json("e", "", "1"))))));
    }

    /** The next leader would send it with the runs before it, in a frame that no link takes. */
    @Test
    void aRunThatNearlyFillsAFrame() {
        Stage.play(1, Shape.plain(5, 5, 1), s -> s.assertRejected(Rejection.MALFORMED, s.a.signer(), s.b,
                append(s, 1, eventBatch(s, 2, List.of(Event.binary("e", "", new byte[Frame.MAX_BYTES - 4096]))))));
    }

    /** Each event is four bytes in the frame, and about twenty times that once it has been hashed. */
    @Test
    void aSmallFrameThatDecodesIntoALargeOne() {
        List<Event> empty = Collections.nCopies(Limits.APPEND_EVENTS, Event.binary("", "", new byte[0]));
        Stage.play(1, Shape.plain(5, 5, 1), s -> s.assertRejected(Rejection.MALFORMED, s.a.signer(), s.b,
                append(s, 200, eventBatch(s, 2, empty))));
    }

    /** Nodes remember each enrolment that verifies, so a second form of one signature would let a peer fill the heap. */
    @Test
    void aSignatureWithTheGroupOrderAddedToIt() {
        Stage.play(s -> {
            SealedBatch batch = append(s, 1, s.forger.eventBatch(Stage.TENANT, Stage.STREAM)).batches().getFirst();
            byte[] signature = batch.seal().signature().clone();
            byte[] order = HexFormat.of().parseHex("edd3f55c1a631258d69cf7a2def9de1400000000000000000000000000000010");
            for (int i = 0, carry = 0; i < order.length; i++, carry >>= 8) {
                carry += (signature[32 + i] & 0xff) + (order[i] & 0xff);
                signature[32 + i] = (byte) carry;
            }
            Seal twin = new Seal(batch.seal().signer(), signature, 0, List.of());
            s.assertRejected(Rejection.BAD_SIGNATURE, s.a.signer(), s.b,
                    new Message.Append(0, batch.first().term(), List.of(new SealedBatch(batch.entries(), twin))));
        });
    }

    @Test
    void anEntryForATenantThatIsMadeLaterDoesNotStopACatchUp() {
        Stage.play(s -> {
            EventBatch early = new EventBatch(1, 0,
                    new UnsequencedAppend(new Id128(1, 1), "later", Stage.STREAM, Id128.ZERO,
                            List.of(Event.json("e", "", "1"))));
            Message.Append append = append(s, 1, early);
            Entry entry = append.batches().getFirst().first();
            s.world.history.tolerate(entry);
            s.dam(Message.Append.class, s.e);
            s.a.kill();
            Machine next = s.leader(List.of(s.b, s.c, s.d));
            s.operator.createTenant("later", 1, _ -> {});
            s.until("E knows the tenant and the leader", () -> s.replica(s.e).leader() == next.node
                    && s.e.boot().engine().directory().tenant("later") != null);

            // Had a majority taken it before the tenant was made, this is what the next leader would have to send.
            s.deliver(next, s.e, new Message.Append(0, s.replica(next).term(), append.batches()));
            s.until("E takes it", () -> s.last(s.e).equals(entry.position()));
        });
    }
}
