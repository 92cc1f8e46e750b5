package dev.hawser.node.config;

import dev.hawser.client.files.SettingsFile;
import dev.hawser.engine.loop.Settings;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.transport.Addresses;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * A node's configuration file. Relative paths in it start at the file's folder, which is the node's {@link Bundle}.
 *
 * @param cluster pins the genesis
 * @param listenPeer where to listen; others dial the addresses in the directory, which may differ
 * @param seeds peer addresses to dial while the node's copy of the directory gives it no link
 * @param memoryBytes shared out among the caches and queues
 * @param failureTimeout how long a peer may be stuck before its shards elect other leaders
 * @param repairGrace how long a peer may be away before its replicas are rebuilt elsewhere
 * @param slowRequest from how long on a request is logged
 * @param networkThreads 0 to choose by {@code cores}
 * @param cores this node's share of the machine, which paces its flushes
 * @param leaderRate see {@link Settings#withLeaderRate}
 * @param localRetentionBytes see {@link Settings}
 */
public record NodeConfig(Path file, int node, Hash cluster, String listenPeer, String listenClient, String listenHttp,
        Path data, Path pidFile, List<String> seeds, long memoryBytes, Duration failureTimeout, Duration repairGrace,
        Duration slowRequest,
        int networkThreads, double cores, int leaderRate, long localRetentionBytes, HttpsSettings https) {
    public static final String FILE_NAME = "node.conf";

    private static final List<String> TUNING = List.of("memory", "failure-timeout", "repair-grace", "slow-request",
            "network-threads",
            "cores", "leader-rate", "local-retention");
    private static final List<String> HTTPS_FILES = List.of(HttpsSettings.CERTIFICATE, HttpsSettings.KEY);
    private static final List<String> NAMES = Stream.of(
            List.of("node", "cluster", "listen-peer", "listen-client", "listen-http", "data", "pid-file", "seeds"),
            TUNING, HTTPS_FILES, List.of(HttpsSettings.NAMES)).flatMap(List::stream).toList();
    private static final long MIN_MEMORY = 4 << 20;

    public NodeConfig {
        // Each further thread is woken for less work, so a node takes more only with cores to spare: journal/links-cost.md.
        if (networkThreads == 0) {
            networkThreads = Runtime.getRuntime().availableProcessors() < 4 ? 1 : Math.clamp((int) cores / 2, 2, 4);
        }
    }

    public static NodeConfig load(Path path) throws IOException {
        return load(path, 1);
    }

    /** {@code nodesInProcess} divides the default memory and cores among the nodes that share this JVM. */
    public static NodeConfig load(Path path, int nodesInProcess) throws IOException {
        Path file = path.toAbsolutePath().normalize();
        SettingsFile settings = new SettingsFile(file, "node configuration", NAMES);
        long memory = Math.clamp(Runtime.getRuntime().maxMemory() / 2 / nodesInProcess, MIN_MEMORY, 1L << 30);
        return new NodeConfig(file,
                settings.required("node", value -> number(value, 1, 999_999_999)),
                settings.required("cluster", value -> Hash.parse(
                        require(value.matches("[0-9a-f]{64}"), value, "a cluster id is 64 lower-case hex digits"))),
                settings.required("listen-peer", NodeConfig::address),
                settings.required("listen-client", NodeConfig::address),
                settings.required("listen-http", NodeConfig::address),
                settings.path("data", "data"),
                settings.path("pid-file", "node.pid"),
                settings.optional("seeds", SettingsFile::addresses, List.of()),
                settings.optional("memory", NodeConfig::memory, memory),
                settings.optional("failure-timeout", NodeConfig::failureTimeout,
                        Duration.ofMillis(Settings.DEFAULT_FAILURE_MILLIS)),
                settings.optional("repair-grace", value -> duration(value, 1000),
                        Duration.ofMillis(Settings.DEFAULT_REPAIR_GRACE_MILLIS)),
                settings.optional("slow-request", value -> duration(value, 1), Duration.ofMillis(500)),
                settings.optional("network-threads", value -> number(value, 0, 64), 0),
                settings.optional("cores", NodeConfig::cores,
                        (double) Runtime.getRuntime().availableProcessors() / nodesInProcess),
                settings.optional("leader-rate", value -> number(value, 0, 10_000_000), 0),
                settings.optional("local-retention", NodeConfig::retention, 0L),
                HttpsSettings.read(file, settings));
    }

    /** The lines of a node's file that suit another node on its machine too. */
    public static Map<String, String> sharedSettings(Path file) throws IOException {
        SettingsFile settings = new SettingsFile(file, "node configuration", NAMES);
        Map<String, String> lines = new HashMap<>();
        for (String name : TUNING) {
            settings.all(name, value -> value).forEach(value -> lines.put(name, value));
        }
        for (String name : HTTPS_FILES) {
            settings.all(name, file.toAbsolutePath()::resolveSibling).forEach(path -> lines.put(name, path.toString()));
        }
        return lines;
    }

    public Bundle bundle() {
        return new Bundle(Objects.requireNonNull(file.getParent()));
    }

    private static String address(String value) {
        Addresses.parse(value);
        return value;
    }

    private static int number(String value, int least, int most) {
        int number = value.matches("[0-9]{1,9}") ? Integer.parseInt(value) : -1;
        return require(number >= least && number <= most, number,
                "\"" + value + "\" is not a whole number from " + least + " to " + most);
    }

    private static double cores(String value) {
        double cores = value.matches("[0-9]{1,4}(\\.[0-9]{1,6})?") ? Double.parseDouble(value) : 0;
        return require(cores > 0, cores, "\"" + value + "\" is not a number above 0, such as 4 or 0.25");
    }

    private static long memory(String value) {
        long bytes = Quantities.bytes(value, "64MiB or 2GiB");
        return require(bytes >= MIN_MEMORY, bytes, "it must be at least 4MiB");
    }

    private static long retention(String value) {
        long bytes = Quantities.bytes(value, "256MiB or 2TiB");
        return require(bytes > 0, bytes, "it must be at least 1MiB");
    }

    /** A longer one is cut and not refused, since earlier releases took it. */
    private static Duration failureTimeout(String value) {
        return Duration.ofMillis(Math.min(duration(value, 50).toMillis(), Settings.MOST_FAILURE_MILLIS));
    }

    private static Duration duration(String value, long leastMillis) {
        long millis = Quantities.duration(value).toMillis();
        return Duration.ofMillis(require(millis >= leastMillis && millis <= Duration.ofDays(3650).toMillis(), millis,
                "it must be from " + leastMillis + "ms to ten years"));
    }

    private static <T> T require(boolean condition, T value, String problem) {
        if (!condition) {
            throw new IllegalArgumentException(problem);
        }
        return value;
    }
}
