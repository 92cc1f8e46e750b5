package dev.hawser.node;

import static dev.hawser.node.Await.until;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.hawser.api.Event;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.client.HawserClient;
import dev.hawser.client.HawserException;
import dev.hawser.client.Profile;
import dev.hawser.directory.records.Change;
import dev.hawser.node.keys.NodeKeys;
import dev.hawser.transport.Acceptor;
import dev.hawser.transport.ClientPort;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A removed node stays among the seeds of every profile made before. */
class RemovedSeedTest {
    @TempDir
    Path folder;

    @Test
    void theNodeWithTheHighestIdDoesNotPassForANewOneWhileTheOthersAreAway() throws IOException {
        try (TestCluster cluster = TestCluster.start(folder, 4, 1)) {
            cluster.createTenant("acme", 1);
            NodeKeys retired = cluster.node(4).keys();
            cluster.stopNode(4);
            cluster.order(Change.RemoveNode.byForce(4));
            until("all know of the removal", () -> cluster.nodes().stream()
                    .allMatch(node -> node.engine().directory().topology().node(4).removed()));

            String address = cluster.founded().genesis().nodes().get(3).client();
            Reply alone = new Reply.Routes(1000, List.of(new Reply.NodeRoute(4, address, 0)), List.of(List.of(4)));
            Queue<Request> seen = new ConcurrentLinkedQueue<>();
            ClientPort port = new ClientPort(_ -> (request, reply) -> {
                seen.add(request);
                reply.accept(request instanceof Request.Routes ? alone : new Reply.Appended(2, "false", 1));
            }, 0, _ -> {});
            Profile admin = cluster.founded().admin();
            try (HawserClient client = HawserClient.connect(admin.withKey(admin.key()))) {
                client.withTimeout(Duration.ofSeconds(60)).append("acme", "s", List.of(Event.json("a", "", "1")));
                try (var _ = new Acceptor(cluster.node(1).threads().network(), "clients", address,
                        retired::acceptClient, 10, port::serve, _ -> {})) {
                    IntStream.of(1, 2, 3).forEach(cluster::stopNode);
                    assertThrows(HawserException.class, () -> client.withTimeout(Duration.ofSeconds(3)).append("acme",
                            "s", List.of(Event.json("b", "", "2"))));
                    // A seed that was silent is asked for its proof later, which tells it no key, tenant or event.
                    assertEquals(List.of(),
                            seen.stream().filter(request -> !(request instanceof Request.ProveRoutes)).toList());
                }
            }
        }
    }
}
