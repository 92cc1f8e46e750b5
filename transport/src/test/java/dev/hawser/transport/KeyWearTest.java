package dev.hawser.transport;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.Test;

class KeyWearTest {
    @Test
    void aConnectionThatNobodyReplacesIsClosed() {
        EmbeddedChannel channel = new EmbeddedChannel();
        new KeyWear(100, 200).watch(channel);
        channel.writeOutbound(Unpooled.wrappedBuffer(new byte[99]));
        assertFalse(KeyWear.isWorn(channel));
        channel.writeInbound(Unpooled.wrappedBuffer(new byte[100]));
        assertTrue(KeyWear.isWorn(channel));
        assertTrue(channel.isOpen());
        channel.writeInbound(Unpooled.wrappedBuffer(new byte[1]));
        assertFalse(channel.isOpen());
    }
}
