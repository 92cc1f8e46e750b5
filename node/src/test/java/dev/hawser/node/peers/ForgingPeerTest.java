package dev.hawser.node.peers;

import static dev.hawser.node.Await.until;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.Event;
import dev.hawser.engine.loop.Counters;
import dev.hawser.node.LoopbackPorts;
import dev.hawser.node.TestCluster;
import dev.hawser.peer.gate.BadSignatureLimiter;
import dev.hawser.peer.gate.Rejection;
import dev.hawser.peer.message.Frame;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Signer;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.quorum.CheckpointBody;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ForgingPeerTest {
    @Test
    void framesBeyondTheRationAreDroppedAndTheKeysOwnerIsHeardAgain(@TempDir Path folder) throws IOException {
        try (TestCluster cluster = TestCluster.start(folder, 5, 1, Map.of("failure-timeout", "3s"))) {
            cluster.createTenant("acme", 1);
            cluster.stopNode(5);
            Counters counters = cluster.node(1).engine().counters();
            try (LinkedNode thief = new LinkedNode(cluster.founded().bundles().get(4), LoopbackPorts.next(), List.of(),
                    60_000)) {
                thief.links.connect(Map.of(1, cluster.founded().genesis().nodes().getFirst().peer()));
                Frame forged = forge(thief.keys.current().signer());
                until("a frame is dropped", () -> {
                    if (thief.links.hasRoom(1)) {
                        thief.links.send(1, (out, _) -> forged.write(out));
                    }
                    return counters.get(Counters.Kind.FRAMES_RATIONED) > 0;
                });
            }
            assertTrue(counters.rejections().total(Rejection.BAD_SIGNATURE) > BadSignatureLimiter.BURST);
            // Every majority now needs both node 1 and node 5.
            cluster.startNode(5);
            cluster.awaitWritable();
            cluster.stopNode(2);
            cluster.stopNode(3);
            assertEquals(1,
                    cluster.admin().append("acme", "after", List.of(Event.json("e", "Tested", "{}"))).version());
        }
    }

    private static Frame forge(Signer signer) {
        CheckpointBody body = new CheckpointBody(0, LogPosition.origin(signer.cluster(), 0), 1);
        return new Frame(signer.cluster(),
                Collections.nCopies(100, new Message.Cosignature(0, body, signer.seal(Hash.ZERO))));
    }
}
