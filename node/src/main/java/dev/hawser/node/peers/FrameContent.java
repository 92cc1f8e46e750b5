package dev.hawser.node.peers;

import dev.hawser.wire.WireWriter;
import java.util.function.ObjIntConsumer;

/** Encodes a frame, on its link's thread. */
public interface FrameContent {
    /** {@code splice} takes the first bytes of an array that will not change, as if they were written next. That saves a copy. */
    void write(WireWriter out, ObjIntConsumer<byte[]> splice);
}
