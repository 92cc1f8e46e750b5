package dev.hawser.cli;

import dev.hawser.cli.cluster.ClusterSpec;
import dev.hawser.cli.cluster.LocalCluster;
import dev.hawser.cli.cluster.LocalNode;
import dev.hawser.cli.cluster.Ports;
import dev.hawser.cli.cluster.Readiness;
import dev.hawser.cli.support.Folders;
import dev.hawser.cli.support.JdkHttps;
import dev.hawser.client.Events;
import dev.hawser.client.HawserClient;
import dev.hawser.client.Profile;
import dev.hawser.node.Node;
import dev.hawser.node.config.NodeConfig;
import dev.hawser.node.runtime.NodeThreads;
import dev.hawser.protocol.log.Run;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Runs six nodes and the common commands in one process, so that the launcher can record the classes they load. */
public final class Rehearsal {
    private static final int LONG_EVENTS = 12_000;
    /** Two replica sets, so that a move has something to copy. */
    private static final int NODES = 6;

    private Rehearsal() {}

    public static void main(String[] args) throws IOException, InterruptedException, GeneralSecurityException {
        Path dir = Files.createTempDirectory("hawser-rehearsal-");
        List<Node> nodes = new ArrayList<>();
        try (NodeThreads threads = NodeThreads.shared(NODES)) {
            try {
                LocalCluster cluster = LocalCluster.create(dir, ClusterSpec.of(NODES, 2, Ports.freeBase(NODES))
                        .withReplicas(NODES / 2).withSettings(Map.of("memory", "16MiB")));
                for (LocalNode node : cluster.nodes()) {
                    nodes.add(Node.start(NodeConfig.load(node.config()), threads));
                }
                try (HawserClient client = cluster.connect()) {
                    Readiness.awaitWritable(client, cluster.ids(), true, Duration.ofSeconds(30), _ -> {});
                }
                rehearse(new InProcess(cluster.adminProfile()), dir.resolve("receipt").toString());
                rehearseMoves(cluster);
                rehearseHttps(cluster);
                rehearseLongReads(cluster, dir.resolve("export").toString());
            } finally {
                nodes.forEach(Node::close);
            }
        } finally {
            Folders.delete(dir);
        }
    }

    /** Otherwise a node would load and link all this under load, at its first move or failover. */
    private static void rehearseMoves(LocalCluster cluster) throws IOException {
        try (HawserClient client = cluster.connect()) {
            Stream.generate(() -> client.appendAsync("t", "s", List.of(Events.json("T", "{}"))))
                    .limit(2 * Run.MAX_ENTRIES).toList().forEach(CompletableFuture::join);
        }
        new InProcess(cluster.adminProfile()).run("", "shards", "move", "--count", "2");
    }

    /** A node with one core would otherwise stop its replicas for a second, to load all this at its first request. */
    private static void rehearseHttps(LocalCluster cluster)
            throws IOException, InterruptedException, GeneralSecurityException {
        Profile profile = Profile.load(cluster.adminProfile());
        String events = "/v1/tenants/t/streams/s/events";
        try (HttpClient http = JdkHttps.client(profile)) {
            for (LocalNode node : cluster.nodes()) {
                Function<String, HttpRequest.Builder> to = path -> HttpRequest
                        .newBuilder(URI.create(node.http() + path))
                        .header("Authorization", "Bearer " + profile.key());
                String append = "{\"events\":[{\"id\":\"h" + node.id() + "\",\"type\":\"T\",\"data\":{}}]}";
                http.send(to.apply(events).POST(BodyPublishers.ofString(append)).build(), BodyHandlers.discarding());
                for (String path : List.of(events, "/v1/tenants/t/feed", "/v1/nothing", "/metrics", "/readyz")) {
                    http.send(to.apply(path).build(), BodyHandlers.discarding());
                }
            }
        }
    }

    /** The cache also keeps the compiler's profiles, so that a long read starts with the right code being compiled. */
    private static void rehearseLongReads(LocalCluster cluster, String export) throws IOException {
        InProcess hawser = new InProcess(cluster.adminProfile());
        hawser.run("", "tenant", "create", "long", "--shards", "2");
        String data = "[" + "{\"name\": \"a b\", \"n\":-1.5,\"of\":[12345,true,null]},".repeat(12) + "{}]";
        hawser.run(IntStream.range(0, LONG_EVENTS).mapToObj(id -> "{\"tenant\":\"long\",\"stream\":\"s" + id % 2
                + "\",\"id\":\"e" + id + "\",\"type\":\"T\",\"data\":" + data + "}\n").collect(Collectors.joining()),
                "import", "-");
        hawser.run("", "read", "long", "s0", "--json");
        hawser.run("", "read", "long", "--json");
        hawser.run("", "read", "long", "--follow", "--limit", "" + LONG_EVENTS, "--json");
        hawser.run("", "export", "long", "--out", export);
        hawser.run("", "verify", export);
    }

    private static void rehearse(InProcess hawser, String receipt) throws IOException {
        hawser.run("", "node", "run", "--help");
        hawser.json("", "tenant", "create", "t");
        hawser.run("{\"n\": 1}", "append", "t", "s");
        String token = hawser.json("text", "append", "t", "s", "--id", "2", "--expect", "1").path("token").asText();
        hawser.run("", "read", "t", "s");
        hawser.json("", "read", "t", "s", "--token", token);
        hawser.run("", "read", "t", "--group", "g");
        hawser.run("", "position", "list", "t");
        hawser.run("", "stream", "list", "t");
        hawser.run("", "status");
        hawser.json("", "status");
        hawser.run("", "receipt", "t", "s", "1", "--out", receipt);
        hawser.json("", "verify", receipt);
    }
}
