package dev.hawser.cli.events;

import static dev.hawser.cli.events.CommandedCluster.meanwhile;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.ShardRange;
import dev.hawser.cli.cluster.ClusterSpec;
import dev.hawser.cli.cluster.LocalNode;
import dev.hawser.cli.cluster.Ports;
import dev.hawser.cli.support.Folders;
import dev.hawser.cli.support.Json;
import dev.hawser.client.Events;
import dev.hawser.client.ReadOptions;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.channels.Pipe;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Commands whose input pauses, or whose files or cluster change under them. Each shard has one replica. */
@Timeout(180)
class UnevenWorkTest {
    private static CommandedCluster cluster;

    @TempDir
    Path dir;

    @BeforeAll
    static void start() throws Exception {
        cluster = new CommandedCluster(ClusterSpec.of(2, 4, Ports.freeBase(2)).withReplicas(1));
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void anImportStoresWhatHasComeWhileItsPipePauses() throws Exception {
        cluster.hawser(0, "tenant", "create", "slow");
        Pipe pipe = Pipe.open();
        ByteArrayOutputStream err = new ByteArrayOutputStream();
        CompletableFuture<Integer> exit = meanwhile(() -> cluster.run(Channels.newInputStream(pipe.source()),
                OutputStream.nullOutputStream(), err, "import -"));
        String line = "{\"tenant\": \"slow\", \"stream\": \"s\", \"data\": 1, \"id\": ";
        try (OutputStream writer = Channels.newOutputStream(pipe.sink())) {
            // It pauses inside a line, and then after one.
            writer.write((line + "1}\r\n" + line).getBytes(UTF_8));
            awaitHead("slow", 1);
            writer.write("2}\r\n".getBytes(UTF_8));
            awaitHead("slow", 2);
            writer.write("\nnonsense\n".getBytes(UTF_8));
            assertEquals(1, exit.get());
        }
        assertTrue(err.toString(UTF_8).contains("line 4:"), err::toString);
    }

    private static void awaitHead(String tenant, long version) throws InterruptedException {
        while (cluster.client.read(tenant, "s", ReadOptions.forward()).head() < version) {
            Thread.sleep(20);
        }
    }

    @Test
    void aGroupsCommandReadsTheHealthyShardsBesideOneThatIsDown() throws Exception {
        cluster.hawser(0, "tenant", "create", "split", "--shards", "4");
        ShardRange range = cluster.client.locate("split");
        List<List<Integer>> members = cluster.client.routes().shards();
        int down = 3
                - Json.MAPPER.readTree(cluster.hawser(0, "status", "--json")).get("directory").get("leader").asInt();
        Predicate<String> isUp = stream -> !members.get(range.shardOf(stream)).contains(down);
        String group = firstName(name -> isUp.test("$hawser/position/" + name));
        cluster.client.append("split", firstName(isUp), List.of(Events.json("", "1")));
        cluster.client.append("split", firstName(isUp.negate()), List.of(Events.json("", "2")));
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        cluster.nodes.stop(down);
        try {
            assertEquals(1, cluster.into(out, "read split --raw --timeout 5 --group " + group).exit());
        } finally {
            cluster.nodes.up(_ -> {});
        }
        assertEquals("1", out.toString(UTF_8));
        assertEquals("2", cluster.hawser(0, "read", "split", "--raw", "--group", group));
    }

    private static String firstName(Predicate<String> fits) {
        return IntStream.range(0, 1000).mapToObj(i -> "n" + i).filter(fits).findFirst().orElseThrow();
    }

    @Test
    void anExportIsInPlaceBeforeAnotherCanLockItsFile() throws Exception {
        Path out = halfExported("locked");
        try (FileChannel partial = FileChannel.open(partialOf(out), StandardOpenOption.WRITE)) {
            Process export = cluster.process("export", "locked", "--out", out.toString()).start();
            assertTrue(export.errorReader().lines().anyMatch(line -> line.contains("resuming")));
            try (var _ = partial.lock()) {
                assertFalse(Files.exists(partialOf(out)));
            } finally {
                assertEquals(0, export.waitFor());
            }
        }
    }

    @Test
    void anExportLeavesAFileThatHasAppearedMeanwhile() throws IOException {
        Path out = halfExported("late");
        OutputStream notes = new OutputStream() {
            @Override
            public void write(int next) throws IOException {
                if (!Files.exists(out)) {
                    Files.writeString(out, "another's");
                }
            }
        };
        assertEquals(1, cluster.run(InputStream.nullInputStream(), OutputStream.nullOutputStream(), notes,
                "export late --out " + out));
        assertEquals("another's", Files.readString(out));
    }

    @Test
    void anExportStartsAgainAfterARotationThatItsProfileHasNotHeardOf() throws IOException {
        Path out = halfExported("rotated");
        Path own = dir.resolve("own.profile");
        cluster.hawser(0, "credential", "create", "rotated", "--out", own.toString());
        cluster.hawser(0, "keys", "rotate", "--all");
        cluster.as(own, 0, "export", "rotated", "--out", out.toString());
        cluster.hawser(0, "verify", out.toString());
    }

    @Test
    void anExportStartsAgainAfterGrowthThatItsProfileHasNotHeardOf() throws Exception {
        try (CommandedCluster grown = new CommandedCluster(ClusterSpec.of(1, 1, Ports.freeBase(2)))) {
            grown.hawser(0, "tenant", "create", "grown");
            Path out = exportHalf(grown, "grown");
            Path own = dir.resolve("own.profile");
            grown.hawser(0, "credential", "create", "grown", "--out", own.toString());
            grown.hawser(0, "node", "add");
            grown.nodes.rescan();
            grown.as(own, 0, "export", "grown", "--out", out.toString());
            grown.hawser(0, "verify", out.toString());
        }
    }

    @Test
    void anExportThatBeganAfterSuchGrowthResumes() throws Exception {
        try (CommandedCluster grown = new CommandedCluster(ClusterSpec.of(1, 1, Ports.freeBase(3)))) {
            grown.hawser(0, "tenant", "create", "after");
            Path own = dir.resolve("older.profile");
            grown.hawser(0, "credential", "create", "after", "--out", own.toString());
            grown.hawser(0, "node", "add");
            grown.hawser(0, "node", "add");
            grown.nodes.rescan();
            Path out = exportHalf(grown, "after");
            byte[] begun = Files.readAllBytes(partialOf(out));
            grown.as(own, 0, "export", "after", "--out", out.toString());
            // One that starts again has another challenge.
            assertArrayEquals(begun, Arrays.copyOf(Files.readAllBytes(out), begun.length));
            grown.hawser(0, "verify", out.toString());
        }
    }

    @Test
    void anExportWhoseEntriesAPutBackHasLostStartsAgain() throws Exception {
        cluster.hawser(0, "tenant", "create", "lost");
        cluster.nodes.stopAll();
        for (LocalNode node : cluster.nodes.nodes()) {
            copy(node.data(), dir.resolve("copy" + node.id()));
        }
        cluster.nodes.up(_ -> {});
        Path out = exportHalf(cluster, "lost");
        cluster.nodes.stopAll();
        for (LocalNode node : cluster.nodes.nodes()) {
            Folders.delete(node.data());
            copy(dir.resolve("copy" + node.id()), node.data());
        }
        cluster.nodes.up(_ -> {});
        assertTrue(cluster.hawser(0, "export", "lost", "--out", out.toString()).startsWith("Wrote 0 events"));
    }

    private static void copy(Path from, Path to) throws IOException {
        try (Stream<Path> files = Files.walk(from)) {
            for (Path file : files.toList()) {
                Files.copy(file, to.resolve(from.relativize(file)), StandardCopyOption.COPY_ATTRIBUTES);
            }
        }
    }

    private Path halfExported(String tenant) throws IOException {
        cluster.hawser(0, "tenant", "create", tenant);
        return exportHalf(cluster, tenant);
    }

    /** Leaves what an interrupted export would, and returns its {@code --out}. */
    private Path exportHalf(CommandedCluster from, String tenant) throws IOException {
        from.client.append(tenant, "s", List.of(Events.binary("", new byte[100_000])));
        Path out = dir.resolve(tenant + ".export");
        from.hawser(0, "export", tenant, "--out", out.toString());
        byte[] whole = Files.readAllBytes(out);
        Files.delete(out);
        Files.write(partialOf(out), Arrays.copyOf(whole, whole.length / 2));
        return out;
    }

    private static Path partialOf(Path out) {
        return Path.of(out + ".partial");
    }
}
