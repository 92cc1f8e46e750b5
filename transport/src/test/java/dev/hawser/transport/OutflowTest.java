package dev.hawser.transport;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hawser.wire.WireWriter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import org.junit.jupiter.api.Test;

class OutflowTest {
    @Test
    void splicedBytesCountInTheirFramesAndAnUnfinishedFrameIsLeftOut() {
        byte[] bulk = {10, 11, 12};
        Outflow frames = new Outflow(new WireWriter().u8(99));
        frames.beginFrame();
        frames.out.u8(1);
        frames.splice(bulk, 2);
        frames.endFrame();
        frames.beginFrame();
        frames.splice(bulk, 3);
        frames.splice(bulk, 1);
        frames.out.u8(2);
        assertEquals(5, frames.frameBytes());
        frames.endFrame();
        frames.beginFrame();
        frames.splice(bulk, 3);

        ByteBuf written = frames.toBuffer(ByteBufAllocator.DEFAULT);

        assertEquals("00000003" + "010a0b" + "00000005" + "0a0b0c0a02", ByteBufUtil.hexDump(written));
        written.release();
    }
}
