package dev.hawser.dist;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hawser.cli.cluster.LocalCluster;
import dev.hawser.cli.cluster.Ports;
import dev.hawser.cli.support.Folders;
import dev.hawser.cli.support.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The tarball, unpacked outside the checkout, and run from a folder as a user would run it. */
record Installed(Path dir, Map<String, String> environment) {
    /** The name has a space, as users' folders may. */
    static final Path HOME = unpack();

    record Result(int exitCode, byte[] bytes, String err) {
        String out() {
            return new String(bytes, StandardCharsets.UTF_8);
        }

        Result ok() {
            assertEquals(0, exitCode, () -> out() + err);
            return this;
        }

        JsonNode json() throws IOException {
            return Json.MAPPER.readTree(ok().bytes);
        }

        /** An error is one line that names its cause. */
        void fails(int expected, String cause) {
            assertEquals(expected, exitCode, () -> out() + err);
            assertTrue(err.contains(cause), err);
            assertEquals(1, err.lines().count(), err);
        }
    }

    /** For a local cluster in the folder {@code cluster}. The locale is bare, as under cron or systemd. */
    static Installed in(Path dir) {
        return new Installed(dir, Map.of("HAWSER_PROFILE", "cluster/admin.profile", "LC_ALL", "C"));
    }

    Result run(String... args) throws IOException, InterruptedException {
        return pipe(new byte[0], args);
    }

    Result pipe(String input, String... args) throws IOException, InterruptedException {
        return pipe(input.getBytes(StandardCharsets.UTF_8), args);
    }

    Result pipe(byte[] input, String... args) throws IOException, InterruptedException {
        // Through a script, because this JVM's own locale may be unable to encode the arguments.
        return shell("exec hawser " + Stream.of(args).map(arg -> "'" + arg.replace("'", "'\\''") + "'")
                .collect(Collectors.joining(" ")), input);
    }

    Result shell(String script, byte[] input) throws IOException, InterruptedException {
        Path streams = Files.createTempDirectory("hawser-streams-");
        try {
            ProcessBuilder builder = new ProcessBuilder("bash", "-euo", "pipefail",
                    Files.writeString(streams.resolve("script"), script).toString()).directory(dir.toFile())
                    .redirectInput(Files.write(streams.resolve("in"), input).toFile())
                    .redirectOutput(streams.resolve("out").toFile()).redirectError(streams.resolve("err").toFile());
            builder.environment().keySet().removeIf(name -> name.startsWith("HAWSER_"));
            builder.environment().putAll(environment);
            builder.environment().put("HAWSER_JAVA_HOME", System.getProperty("java.home"));
            builder.environment().put("PATH", HOME.resolve("bin") + ":" + System.getenv("PATH"));
            Process process = builder.start();
            boolean ended = process.waitFor(Duration.ofMinutes(5));
            process.destroyForcibly();
            String err = Files.readString(streams.resolve("err"));
            assertTrue(ended, () -> "it never ended: " + script + "\n" + err);
            return new Result(process.exitValue(), Files.readAllBytes(streams.resolve("out")), err);
        } finally {
            Folders.delete(streams);
        }
    }

    /** Starts a new cluster on free ports. Closing the result kills it. */
    LocalCluster clusterUp(int nodes, int shards, String... more) throws IOException, InterruptedException {
        Result result = run(Stream.concat(Stream.of("cluster", "up", "--dir", "cluster", "--nodes", "" + nodes,
                "--shards", "" + shards, "--base-port", "" + Ports.freeBase(nodes)), Stream.of(more))
                .toArray(String[]::new));
        if (result.exitCode != 0) {
            killClusters();
        }
        result.ok();
        return LocalCluster.open(dir.resolve("cluster"));
    }

    void killClusters() throws IOException {
        try (Stream<Path> folders = Files.list(dir)) {
            for (Path folder : folders.filter(LocalCluster::existsIn).toList()) {
                LocalCluster.open(folder).close();
            }
        }
    }

    private static Path unpack() {
        try {
            Path folder = Files.createTempDirectory("hawser installed ");
            Runtime.getRuntime().addShutdownHook(new Thread(() -> {
                try {
                    Folders.delete(folder);
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            }));
            assertEquals(0, new ProcessBuilder("tar", "-xzf", System.getProperty("tarball"), "-C", folder.toString())
                    .start().waitFor());
            try (Stream<Path> tops = Files.list(folder)) {
                List<Path> top = tops.toList();
                assertEquals(1, top.size());
                return top.getFirst();
            }
        } catch (IOException | InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }
}
