package dev.hawser.dist;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.Event;
import dev.hawser.api.Limits;
import dev.hawser.api.StoredEvent;
import dev.hawser.cli.cluster.ClusterSpec;
import dev.hawser.cli.cluster.LocalCluster;
import dev.hawser.cli.cluster.Ports;
import dev.hawser.client.HawserClient;
import dev.hawser.client.Profile;
import dev.hawser.client.ReadOptions;
import dev.hawser.transport.Addresses;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each mistake gets one line that names its cause, and loses nothing. Node 3 stays stopped, for tests to start. */
class BadInputIT {
    @TempDir
    static Path dir;
    private static Installed hawser;
    private static LocalCluster cluster;

    @BeforeAll
    static void start() throws Exception {
        hawser = Installed.in(dir);
        cluster = hawser.clusterUp(3, 4);
        hawser.run("tenant", "create", "acme").ok();
        hawser.pipe("{\"n\": 1}", "append", "acme", "s", "--id", "kept").ok();
        cluster.stop(3);
    }

    @AfterEach
    void nothingWasLostOrAdded() throws Exception {
        try (HawserClient client = cluster.connect()) {
            assertEquals(List.of(Event.json("kept", "", "{\"n\": 1}")),
                    client.read("acme", "s", ReadOptions.forward()).events().stream().map(StoredEvent::event).toList());
        }
    }

    @AfterAll
    static void stop() throws Exception {
        hawser.killClusters();
    }

    @Test
    void argumentsAreUtf8InAnyLocale() throws Exception {
        for (String locale : List.of("C", "C.UTF-8", "de_DE.ISO-8859-1")) {
            for (String words : List.of("append acme $'M\\xfcller'", "append acme s --id $'pay-\\xe4'",
                    "append acme s --metadata $'{\"by\": \"Zo\\xeb\"}'", "tenant create $'\\xed\\xa0\\x80'")) {
                hawser.shell("env LC_ALL=" + locale + " hawser " + words, new byte[]{'1'}).fails(2, "is not UTF-8");
            }
        }
        // The character that stands for bad bytes is itself good text, and an empty argument keeps its place.
        hawser.pipe("1", "append", "acme", "M\uFFFDller", "--type", "").ok();
        try (HawserClient client = cluster.connect()) {
            assertEquals(1, client.read("acme", "M\uFFFDller", ReadOptions.forward()).events().size());
        }
    }

    /** Node 3's configuration with one line replaced. */
    private static String configWith(String name, String line) throws IOException {
        Path config = cluster.node(3).config();
        return Files.writeString(config.resolveSibling("edited.conf"),
                Files.readString(config).replaceFirst("(?m)^" + name + " = .*$", line)).toString();
    }

    @Test
    void closedStreams() throws Exception {
        for (String words : List.of("import -", "append acme s --format binary", "tenant create --from -")) {
            hawser.shell("hawser " + words + " <&-", new byte[0]).fails(2, "standard input is closed");
        }
        // What could not be printed must not pass for delivered.
        String read = "hawser read acme s --position unprinted";
        assertEquals(1, hawser.shell(read + " <&- >&- 2>&-", new byte[0]).exitCode());
        assertEquals(1, hawser.shell(read + " <&- >&-", new byte[0]).exitCode());
        hawser.shell(read + " >&-", new byte[0]).fails(1, "Bad file descriptor");
        assertTrue(hawser.shell(read + " <&- 2>&-", new byte[0]).ok().out().contains("kept"));
    }

    @Test
    void badEvents() throws Exception {
        hawser.pipe("{\"amount\": 120,\n}", "append", "acme", "s").fails(1, "not valid JSON: line 2");
        hawser.pipe(new byte[Limits.APPEND_BYTES + 1], "append", "acme", "s").fails(1, "too large");
        for (String charset : List.of("x-UTF-16LE-BOM", "windows-1252")) {
            hawser.pipe("{\"to\": \"café\"}\r\n".getBytes(Charset.forName(charset)), "append", "acme", "s").fails(1,
                    "not UTF-8");
        }
        hawser.run("tenant", "create", "acme\r").fails(2, "ends with a blank or a line break");
        hawser.run("read", "acme", "--limit", "99999999999999999999").fails(2, "is too large");
        hawser.run("receipt", "acme", "s", "1", "--out", "no/such/folder").fails(1, "no does not exist");
        hawser.pipe("", "append", "acme", "s").fails(2, "standard input is empty");
        hawser.pipe("2", "append", "acme", "é".repeat(129)).fails(1, "longer than 256 bytes");
        hawser.pipe("2", "append", "acme", "s", "--expect", "0").fails(1, "at version 1");
        hawser.pipe("2", "append", "acme", "s", "--id", "kept", "--json").fails(1, "\"code\":\"id_conflict\"");
    }

    @Test
    void badTokensAndCredentials() throws Exception {
        String key = hawser.run("tenant", "create", "globex", "--json").json().get("key").asText();
        String token = hawser.pipe("1", "append", "globex", "s", "--json").json().get("token").asText();
        hawser.run("read", "acme", "s", "--token", token).fails(1, "token");

        Profile admin = Profile.load(cluster.adminProfile());
        admin.withKey(key).save(dir.resolve("globex.profile"));
        hawser.pipe("2", "append", "acme", "s", "--profile", "globex.profile").fails(1, "credential");
        hawser.run("receipt", "acme", "s", "1", "--profile", "globex.profile").fails(1, "credential");
        hawser.run("export", "acme", "--out", "x", "--profile", "globex.profile").fails(1, "credential");
        admin.withKey("hw_guess").save(dir.resolve("guess.profile"));
        hawser.run("read", "acme", "s", "--profile", "guess.profile").fails(1, "credential");
    }

    @Test
    void aWrongConfiguration() throws Exception {
        hawser.run("node", "run", "--config", configWith("data", "dta = data")).fails(1, "unknown setting \"dta\"");
        hawser.run("node", "run", "--config", configWith("node", "node = 2")).fails(1, "node 3");
        hawser.run("cluster", "up", "--dir", "cluster", "--shards", "5").fails(1, "--shards 4, not 5");
        hawser.run("cluster", "start", "--dir", "cluster", "9").fails(1, "no node 9");
    }

    @Test
    void aBusyPort() throws Exception {
        int port = Addresses.parse(cluster.node(3).client()).getPort();
        try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            hawser.run("cluster", "start", "--dir", "cluster", "3").fails(1, "127.0.0.1:" + port);
            hawser.run("cluster", "up", "--dir", "second", "--base-port", "" + port).fails(1,
                    "port " + port + " is in use");
        }
        assertFalse(Files.exists(dir.resolve("second")));
    }

    @Test
    void aFolderInUse() throws Exception {
        hawser.run("node", "run", "--config", "cluster/node-1/node.conf").fails(1, "node 1 is already running");
        hawser.run("node", "run", "--config", configWith("data", "data = ../node-1/data")).fails(1, "is in use");
    }

    @Test
    void anotherNodesOrClustersFolder() throws Exception {
        try (LocalCluster other = LocalCluster.create(dir.resolve("other"), ClusterSpec.of(2, 1, Ports.freeBase(2)))) {
            other.start(1);
            other.stop(1);
            Path data = other.node(1).data();
            hawser.run("node", "run", "--config", configWith("data", "data = " + data)).fails(1, "cluster");
            Files.move(data, other.node(2).data());
            hawser.run("cluster", "start", "--dir", "other", "2").fails(1, "node 1");
            hawser.run("verify", "--data", "other/node-2/data", "--trust", "other/ca.pem").ok();
        }
    }

    @Test
    void aStalePidIsNeverSignalled() throws Exception {
        Process bystander = new ProcessBuilder("sleep", "300").start();
        try (LocalCluster idle = LocalCluster.create(dir.resolve("idle"), ClusterSpec.of(1, 1, Ports.freeBase(1)))) {
            Files.writeString(idle.node(1).pidFile(), bystander.pid() + "\n");
            assertEquals("No node was running.\n", hawser.run("cluster", "down", "--dir", "idle").ok().out());
            assertTrue(bystander.isAlive());
        } finally {
            bystander.destroyForcibly();
        }
    }
}
