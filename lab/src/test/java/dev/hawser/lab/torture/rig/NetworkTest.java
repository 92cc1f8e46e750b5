package dev.hawser.lab.torture.rig;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hawser.cli.cluster.Ports;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class NetworkTest {
    /** A TLS record with two bytes in it. */
    private static final byte[] RECORD = {23, 3, 3, 0, 2, 7, 7};

    @Test
    void aOneWayCutHoldsAndCountsOnlyThatCallersRecords() throws IOException, InterruptedException {
        int base = Ports.freeBase(6);
        try (Network network = new Network(3);
                ServerSocket node1 = new ServerSocket(base, 5, InetAddress.getLoopbackAddress())) {
            for (int node = 1; node <= 3; node++) {
                network.add(node, base + (node - 1) * Ports.PER_NODE);
            }
            network.set((from, to) -> from == 2 && to == 1 ? Network.CUT : 0);
            try (Socket from2 = new Socket(Network.addressSeenBy(2), network.advertised(base));
                    Socket to2 = node1.accept();
                    Socket from3 = new Socket(Network.addressSeenBy(3), network.advertised(base));
                    Socket to3 = node1.accept()) {
                for (Socket sender : List.of(from2, from2, from2, to2, from3)) {
                    sender.getOutputStream().write(RECORD);
                }
                assertArrayEquals(RECORD, from2.getInputStream().readNBytes(RECORD.length));
                assertArrayEquals(RECORD, to3.getInputStream().readNBytes(RECORD.length));
                while (network.heldRecords() != 3) {
                    Thread.sleep(10);
                }
                assertEquals(0, to2.getInputStream().available());

                network.heal();
                assertEquals(3 * RECORD.length, to2.getInputStream().readNBytes(3 * RECORD.length).length);
            }
        }
    }
}
