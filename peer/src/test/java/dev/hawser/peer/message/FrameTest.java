package dev.hawser.peer.message;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.hawser.protocol.crypto.Hash;
import dev.hawser.wire.MalformedException;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.Arrays;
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
    void aCountPastTheLimitIsRefusedBeforeAnyMessageIsRead() {
        byte[] bytes = Frame.begin(CLUSTER, new WireWriter()).number(Frame.MAX_MESSAGES + 1).toBytes();
        assertEquals("list too long", assertMalformed(bytes).getMessage());
    }

    private static MalformedException assertMalformed(byte[] bytes) {
        return assertThrows(MalformedException.class, () -> Frame.read(new WireReader(bytes)));
    }
}
