package dev.hawser.cli.events;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hawser.cli.Main;
import dev.hawser.cli.cluster.ClusterSpec;
import dev.hawser.cli.cluster.LocalCluster;
import dev.hawser.cli.cluster.ScratchCluster;
import dev.hawser.client.HawserClient;
import java.io.ByteArrayOutputStream;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Node processes, and commands against them under the admin profile. */
final class CommandedCluster implements AutoCloseable {
    record Ran(int exit, String err) {}

    final LocalCluster nodes;
    final HawserClient client;
    private final ScratchCluster scratch;

    CommandedCluster(ClusterSpec spec) throws Exception {
        scratch = new ScratchCluster("events", spec);
        nodes = scratch.cluster();
        nodes.up(_ -> {});
        client = nodes.connect().withTimeout(Duration.ofSeconds(60));
    }

    static <T> CompletableFuture<T> meanwhile(Supplier<T> work) {
        return CompletableFuture.supplyAsync(work, task -> new Thread(task).start());
    }

    /** Returns standard output if the command succeeds, and standard error if not. */
    String hawser(int exitCode, String... args) {
        return as(nodes.adminProfile(), exitCode, args);
    }

    String as(Path profile, int exitCode, String... args) {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        ByteArrayOutputStream err = new ByteArrayOutputStream();
        int code = Main.run(InputStream.nullInputStream(), out, err, under(profile, args).toArray(String[]::new));
        assertEquals(exitCode, code, err.toString(StandardCharsets.UTF_8));
        return (code == 0 ? out : err).toString(StandardCharsets.UTF_8);
    }

    /** Runs a command line, split at spaces, that prints to {@code out}. */
    Ran into(OutputStream out, String line) {
        ByteArrayOutputStream err = new ByteArrayOutputStream();
        return new Ran(run(InputStream.nullInputStream(), out, err, line), err.toString(StandardCharsets.UTF_8));
    }

    int run(InputStream in, OutputStream out, OutputStream err, String line) {
        return Main.run(in, out, err, under(nodes.adminProfile(), line.split(" ")).toArray(String[]::new));
    }

    ProcessBuilder process(String... args) {
        return new ProcessBuilder(Stream.concat(Stream.of(ProcessHandle.current().info().command().orElseThrow(), "-cp",
                System.getProperty("java.class.path"), "--enable-native-access=ALL-UNNAMED", Main.class.getName()),
                under(nodes.adminProfile(), args)).toList());
    }

    private static Stream<String> under(Path profile, String... args) {
        return Stream.concat(Stream.of(args), Stream.of("--profile", profile.toString()));
    }

    @Override
    public void close() {
        client.close();
        scratch.close();
    }
}
