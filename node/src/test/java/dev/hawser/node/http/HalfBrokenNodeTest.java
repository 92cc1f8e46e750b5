package dev.hawser.node.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.admin.AdminClient;
import dev.hawser.admin.ClusterStatus;
import dev.hawser.api.Event;
import dev.hawser.api.Reply;
import dev.hawser.client.ReadOptions;
import dev.hawser.engine.NodeReport;
import dev.hawser.node.Await;
import dev.hawser.node.LoopbackPorts;
import dev.hawser.node.Node;
import dev.hawser.node.Supervisor;
import dev.hawser.node.TestCluster;
import dev.hawser.node.config.NodeConfig;
import dev.hawser.node.peers.SwallowingProxy;
import dev.hawser.node.runtime.NodeThreads;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The node that should lead the only shard keeps running and talking to its peers, but cannot serve. */
class HalfBrokenNodeTest {
    private HttpCluster cluster;
    private TestCluster nodes;
    private int first;
    private int events;

    @BeforeEach
    void start(@TempDir Path folder) throws Exception {
        found(folder, 3);
    }

    private void found(Path folder, int size) throws Exception {
        cluster = new HttpCluster(folder, size, 1);
        nodes = cluster.nodes;
        nodes.createTenant("acme", 1);
        first = nodes.founded().genesis().voters(0).getFirst();
        nodes.stopNode(first);
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void itLeadsOnlyWhileClientsCanReachIt() throws IOException {
        String advertised = nodes.config(first).listenClient();
        String elsewhere = LoopbackPorts.next();
        Node node = nodes.startNode(configWith("listen-client", elsewhere));
        awaitNotReady();
        nodes.admin().append("acme", "s", newEvents(1));
        assertFalse(leads(node));
        ClusterStatus status = new AdminClient(nodes.admin()).status().join();
        assertTrue(status.shard(0).serving());
        assertTrue(status.findings().toString().contains("`listen-client`"), status.findings().toString());
        assertTrue(cluster.get(first, "", "/metrics").body().contains("\nhawser_client_port_reachable 0"));

        try (SwallowingProxy proxy = new SwallowingProxy(advertised, elsewhere, 0)) {
            Await.until("it leads", () -> leads(node));
            Await.until("it is ready", () -> cluster.get(first, "", "/readyz").status() == 200);

            proxy.swallowAll();
            awaitNotReady();
            Await.until("it gives way", () -> !leads(node));
            nodes.admin().append("acme", "s", newEvents(1));
        }
    }

    @Test
    void aCopyOfItLeadsNothingInAClusterOfTwo(@TempDir Path folder, @TempDir Path elsewhere) throws Exception {
        cluster.close();
        found(folder, 2);
        assertACopyLeadsNothing(elsewhere);
    }

    @Test
    void aCopyOfItAtAnotherAddressLeadsNothing(@TempDir Path elsewhere) throws IOException {
        assertACopyLeadsNothing(elsewhere);
    }

    private void assertACopyLeadsNothing(Path elsewhere) throws IOException {
        Path bundle = nodes.config(first).bundle().folder();
        try (Stream<Path> files = Files.walk(bundle)) {
            for (Path file : files.toList()) {
                Files.copy(file, elsewhere.resolve("copy").resolve(bundle.relativize(file)));
            }
        }
        Path file = elsewhere.resolve("copy").resolve(NodeConfig.FILE_NAME);
        Files.writeString(file, Pattern.compile("(?m)^(listen-[a-z]+) *=.*$").matcher(Files.readString(file))
                .replaceAll(_ -> "$1 = " + LoopbackPorts.next()));
        Node original = nodes.startNode(first);
        Await.until("it leads", () -> leads(original));

        try (NodeThreads threads = NodeThreads.shared(1); Node copy = Node.start(NodeConfig.load(file), threads)) {
            Await.until("the copy hears that clients do not reach it",
                    () -> copy.engine().failureDetector().clientAccess().isUnreachable());
            Await.until("it leads nothing", () -> !leads(copy));
            nodes.admin().append("acme", "s", newEvents(1));
        }
    }

    @Test
    void itRebuildsAnIndexThatIsCutUnderIt() throws IOException {
        NodeConfig config = configWith("memory", "4MiB");
        try (NodeThreads threads = NodeThreads.shared(1); Supervisor supervisor = new Supervisor(config, threads)) {
            Node broken = supervisor.node();
            String fingerprint = Files.readString(config.bundle().fingerprint());
            Await.until("it leads", () -> leads(broken));
            List<Event> oldest = newEvents(1000);
            nodes.admin().append("acme", "s", oldest);
            IntStream.range(0, 3).forEach(_ -> nodes.admin().append("acme", "s", newEvents(1000)));
            Await.until("it has an index file", () -> Files.exists(config.data().resolve("snapshot")));
            try (DirectoryStream<Path> indexes = Files.newDirectoryStream(config.data(), "index-*")) {
                for (Path index : indexes) {
                    FileChannel.open(index, StandardOpenOption.WRITE, StandardOpenOption.TRUNCATE_EXISTING).close();
                }
            }

            assertTrue(nodes.admin().append("acme", "s", oldest).duplicate());
            Await.until("it leads again", () -> !supervisor.node().equals(broken) && leads(supervisor.node()));
            Reply.Appended next = nodes.admin().append("acme", "s", newEvents(1));
            assertEquals(4001, next.version());
            assertEquals(oldest.getFirst(), nodes.admin().atNode(first)
                    .read("acme", "s", ReadOptions.forward()).events().getFirst().event());
            assertTrue(supervisor.node().alarms().recent().toString().contains("index"));
            assertEquals(fingerprint, Files.readString(config.bundle().fingerprint()));
        }
    }

    private void awaitNotReady() {
        Await.until("/readyz names the client port",
                () -> cluster.get(first, "", "/readyz").body().contains("client port does not answer"));
    }

    private NodeConfig configWith(String name, String value) throws IOException {
        Path file = nodes.config(first).file();
        Files.writeString(file, Files.readString(file).replaceFirst("(?m)^" + name + " *=.*$", name + " = " + value));
        return nodes.config(first);
    }

    private List<Event> newEvents(int count) {
        return IntStream.range(0, count).mapToObj(_ -> Event.binary("e" + ++events, "", new byte[1])).toList();
    }

    private static boolean leads(Node node) {
        return node.engine().report().join().replicas().stream().filter(NodeReport.ReplicaReport::writable)
                .anyMatch(replica -> replica.shard() == 0);
    }
}
