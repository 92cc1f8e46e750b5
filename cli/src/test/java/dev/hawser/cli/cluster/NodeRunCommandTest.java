package dev.hawser.cli.cluster;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.cli.Main;
import dev.hawser.client.HawserClient;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(180)
class NodeRunCommandTest {
    /** Runs the command, and ends one of its event loops when its input does. */
    static final class Mortal {
        private Mortal() {}

        public static void main(String[] args) throws IOException {
            new Thread(() -> Main.run(InputStream.nullInputStream(), System.out, System.err, args)).start();
            System.in.readAllBytes();
            // Nothing outside the command has its loops, but each one's thread keeps it among its locals.
            var _ = Thread.getAllStackTraces().keySet().stream()
                    .filter(thread -> thread.getName().startsWith("hawser-pulse"))
                    .flatMap(thread -> IntStream.range(0, 1000)
                            .mapToObj(((FastThreadLocalThread) thread).threadLocalMap()::indexedVariable))
                    .filter(EventLoop.class::isInstance).map(EventLoop.class::cast).findFirst().orElseThrow()
                    .shutdownGracefully(0, 1, TimeUnit.SECONDS);
        }
    }

    @Test
    void aNodeServesThoughItsOutputIsFull() throws Exception {
        try (ScratchCluster scratch = new ScratchCluster("mute", ClusterSpec.of(1, 1, Ports.freeBase(1)))) {
            Process node = nodeRun(scratch, Main.class).redirectOutput(new File("/dev/full")).start();
            try (HawserClient client = scratch.cluster().connect()) {
                assertTrue(node.errorReader().lines().anyMatch(line -> line.contains("is listening")));
                Readiness.awaitWritable(client, List.of(1), true, Duration.ofMinutes(1), _ -> {});
            } finally {
                node.destroyForcibly().waitFor();
            }
        }
    }

    private static ProcessBuilder nodeRun(ScratchCluster scratch, Class<?> main) {
        return new ProcessBuilder(ProcessHandle.current().info().command().orElseThrow(), "-cp",
                System.getProperty("java.class.path"), "--enable-native-access=ALL-UNNAMED", main.getName(), "node",
                "run", "--config", scratch.cluster().node(1).config().toString());
    }

    @Test
    void aNodeWhoseThreadHasDiedEndsWithOne() throws Exception {
        try (ScratchCluster scratch = new ScratchCluster("mortal", ClusterSpec.of(1, 1, Ports.freeBase(1)))) {
            Process node = nodeRun(scratch, Mortal.class)
                    .redirectErrorStream(true).start();
            try {
                assertTrue(node.inputReader().lines().anyMatch(line -> line.contains("is listening")));
                node.getOutputStream().close();
                assertTrue(node.waitFor(1, TimeUnit.MINUTES), "it lives on");
                String said = node.inputReader().lines().collect(Collectors.joining("\n"));
                assertEquals(1, node.exitValue(), said);
                assertTrue(said.contains("threads has died"), said);
            } finally {
                node.destroyForcibly().waitFor();
            }
        }
    }
}
