package dev.hawser.peer.message;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.hawser.api.Event;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.KeyCertificate;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.crypto.SigningKey;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.Block;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.EventBatch;
import dev.hawser.protocol.log.UnsequencedAppend;
import dev.hawser.wire.MalformedException;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** The framing alone. The simulator's tests cover every kind of message, with real seals. */
class FrameTest {
    private static final Hash CLUSTER = new Hash(1, 2, 3, 4);
    private static final Message PROBE = new Message.Probe(7, 99);
    private static final Frame FRAME = new Frame(CLUSTER,
            List.of(PROBE, new Message.Resign(3, 5, 2), new Message.Pull(8)));

    @Test
    void aFrameIsReadAsWrittenAndNoPartOfItIs() {
        WireWriter out = new WireWriter();
        FRAME.write(out);
        byte[] bytes = out.toBytes();
        assertEquals(FRAME, Frame.read(new WireReader(bytes)));
        for (int length = 0; length < bytes.length; length++) {
            assertMalformed(Arrays.copyOf(bytes, length));
        }
        assertMalformed(Arrays.copyOf(bytes, bytes.length + 1));
    }

    @Test
    void aLaterReleasesMessageIsPassedOverAndCounted() {
        WireWriter out = Frame.begin(CLUSTER, new WireWriter()).number(2);
        int start = out.beginSized();
        out.u8(250).string("from a later release");
        out.endSized(start);
        Frame.write(PROBE, out);
        AtomicInteger unknown = new AtomicInteger();
        assertEquals(List.of(PROBE),
                Frame.read(new WireReader(out.toBytes()), byte[]::new, unknown::incrementAndGet).messages());
        assertEquals(1, unknown.get());
    }

    @Test
    void messagesThatWereEncodedAheadMakeTheSameFrame() {
        Block block = Block.of(CLUSTER, List.of(new Entry(CLUSTER, 0, 1, 1, Hash.ZERO, new EventBatch(1, 0,
                new UnsequencedAppend(Id128.ZERO, "t", "s", Id128.ZERO, List.of(Event.json("e", "t", "1")))))));
        byte[] signature = new byte[SigningKey.SIGNATURE_BYTES];
        KeyCertificate signer = new KeyCertificate(1, 1, SigningKey.fromSeed(new byte[32]).publicKey(), signature);
        Message entries = new Message.Entries(block, new Seal(signer, signature, 0, List.of()), new BitSet());
        List<Message> messages = List.of(entries, PROBE, entries);
        WireWriter plain = new WireWriter();
        new Frame(CLUSTER, messages).write(plain);

        WireWriter spliced = new WireWriter();
        EncodedMessage.writeFrame(CLUSTER,
                messages.stream().map(message -> EncodedMessage.of(message, new WireWriter())).toList(), spliced,
                (bytes, length) -> spliced.raw(bytes, 0, length));

        assertArrayEquals(plain.toBytes(), spliced.toBytes());
    }

    @Test
    void aCountPastTheLimitIsRefusedBeforeAnyMessageIsRead() {
        byte[] bytes = Frame.begin(CLUSTER, new WireWriter()).number(Frame.MAX_MESSAGES + 1).toBytes();
        assertEquals("list too long", assertMalformed(bytes).getMessage());
    }

    private static MalformedException assertMalformed(byte[] bytes) {
        return assertThrows(MalformedException.class, () -> Frame.read(new WireReader(bytes)));
    }
}
