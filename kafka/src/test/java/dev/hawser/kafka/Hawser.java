package dev.hawser.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hawser.api.Event;
import dev.hawser.api.StoredEvent;
import dev.hawser.cli.Main;
import dev.hawser.cli.cluster.LocalCluster;
import dev.hawser.cli.cluster.Ports;
import dev.hawser.cli.support.Folders;
import dev.hawser.client.HawserClient;
import dev.hawser.client.feed.FeedBatch;
import dev.hawser.client.feed.FeedScope;
import dev.hawser.client.feed.Feeds;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.function.Executable;

/** A Hawser cluster of processes, and the settings of connectors that use it. */
final class Hawser implements AutoCloseable {
    private static final String BYTES = "org.apache.kafka.connect.converters.ByteArrayConverter";
    private static final String TEXT = "org.apache.kafka.connect.storage.StringConverter";

    final LocalCluster cluster;
    final HawserClient client;

    /** The command makes a cluster of up to three nodes. */
    Hawser(Path dir, String... command) throws IOException {
        run(command, "--dir", dir.toString(), "--base-port", "" + Ports.freeBase(3));
        cluster = LocalCluster.open(dir);
        client = cluster.connect().withTimeout(Duration.ofMinutes(2));
    }

    static Hawser ofThreeNodes(Path dir, int shards) throws IOException {
        return new Hawser(dir.resolve("hawser"), "cluster", "up", "--nodes", "3", "--shards", "" + shards);
    }

    private static void run(String[] command, String... more) {
        ByteArrayOutputStream said = new ByteArrayOutputStream();
        int code = Main.run(InputStream.nullInputStream(), said, said,
                Stream.concat(Stream.of(command), Stream.of(more)).toArray(String[]::new));
        assertEquals(0, code, said.toString(UTF_8));
    }

    void admin(String... command) {
        run(command, "--profile", cluster.adminProfile().toString());
    }

    void createTenant(String name, int shards) {
        admin("tenant", "create", name, "--shards", "" + shards);
        admin("credential", "create", name, "--out", profile(name));
    }

    String profile(String name) {
        return cluster.dir().resolve(name + ".profile").toString();
    }

    void append(String tenant, String stream, String type, String data) {
        client.append(tenant, stream, List.of(Event.json("id-" + data, type, data)));
    }

    /** Of three nodes, the two that have what {@code writes} adds lose their disks, and the third's history is taken. */
    void loseAfter(Executable writes) throws Throwable {
        cluster.stop(3);
        writes.execute();
        for (int id : List.of(1, 2)) {
            cluster.kill(id);
            Folders.delete(cluster.node(id).data());
        }
        cluster.start(cluster.ids(), _ -> {});
        admin("node", "vouch", "--accept-loss", "1", "2");
    }

    /** The only node's disk goes back to before {@code writes}. No recovery is run. */
    void putBackAfter(Executable writes) throws Throwable {
        Path copy = cluster.dir().resolve("copy");
        cluster.stop(1);
        assertEquals(0,
                new ProcessBuilder("cp", "-a", cluster.node(1).data().toString(), copy.toString()).start().waitFor());
        cluster.start(cluster.ids(), _ -> {});
        writes.execute();
        cluster.kill(1);
        Folders.delete(cluster.node(1).data());
        Files.move(copy, cluster.node(1).data());
        cluster.start(cluster.ids(), _ -> {});
    }

    List<StoredEvent> events(String tenant) {
        Feeds feeds = Feeds.of(client);
        List<StoredEvent> events = new ArrayList<>();
        FeedBatch page = null;
        do {
            page = feeds.page(FeedScope.ofTenant(tenant), page == null ? null : page.cursor(), 1000);
            events.addAll(page.events());
        } while (page.more());
        return events;
    }

    List<String> data(String tenant) {
        return events(tenant).stream().map(stored -> stored.event().text()).toList();
    }

    /** From the topic of this name to the tenant of this name. Each change is "name=value", or a name to leave out. */
    Map<String, String> sink(String name, String... changes) {
        return settings(name, Map.of("connector.class", HawserSinkConnector.class.getName(), "topics", name,
                "key.converter", BYTES, "header.converter", BYTES, "consumer.override.isolation.level",
                "read_committed", "consumer.override.session.timeout.ms", "10000",
                "consumer.override.heartbeat.interval.ms", "500"), changes);
    }

    /** From the tenant to the topic NAME-out. */
    Map<String, String> source(String name, String... changes) {
        return settings(name, Map.of("connector.class", HawserSourceConnector.class.getName(), "hawser.topic",
                name + "-out", "key.converter", TEXT, "header.converter", TEXT), changes);
    }

    private Map<String, String> settings(String tenant, Map<String, String> own, String... changes) {
        Map<String, String> settings = new HashMap<>(own);
        settings.putAll(
                Map.of("hawser.tenant", tenant, "hawser.profile.file", profile(tenant), "value.converter", BYTES));
        for (String change : changes) {
            String[] parts = change.split("=", 2);
            settings.compute(parts[0], (name, old) -> parts.length == 2 ? parts[1] : null);
        }
        return settings;
    }

    @Override
    public void close() throws IOException {
        client.close();
        cluster.close();
    }
}
