package dev.hawser.node;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.node.config.SparePorts;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SparePortsTest {
    @Test
    void reservedPortsAreFreeForServersAndForNoOtherReservation() {
        int first = SparePorts.reserve(9).orElseThrow();
        int second = SparePorts.reserve(9).orElseThrow();
        int[] ports = IntStream.of(first, second).flatMap(base -> IntStream.range(base, base + 9)).distinct().toArray();
        assertEquals(18, ports.length);
        for (int port : ports) {
            assertTrue(SparePorts.isFree(port));
            assertThrows(BindException.class, () -> new DatagramSocket(port, InetAddress.getLoopbackAddress()).close());
        }
    }
}
