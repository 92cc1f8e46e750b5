package dev.hawser.testkit;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** A real S3 server on loopback: SeaweedFS, which makes a bucket when it is first written to. */
public final class S3Server implements AutoCloseable {
    public static final String KEY_ID = "hawser-test";
    public static final String SECRET = "not-a-secret";
    private static final Duration START = Duration.ofMinutes(2);

    private final Process process;
    private final URI endpoint;

    /** Skips the calling test if {@code weed} is not installed. */
    public S3Server(Path folder) throws IOException, InterruptedException {
        String weed = Programs.findOrSkip("weed");
        // An address of this process's own, on which no other test's ports are.
        long pid = ProcessHandle.current().pid();
        String host = "127." + (64 + (pid >> 14 & 127)) + "." + (pid >> 7 & 127) + "." + (1 + (pid & 127));
        long port = 17_000 + pid % 100 * 10;
        endpoint = URI.create("http://" + host + ":" + (port + 6));
        Path identities = Files.writeString(Files.createDirectories(folder).resolve("identities.json"), """
                {"identities": [{"name": "test", "credentials": [{"accessKey": "%s", "secretKey": "%s"}],
                 "actions": ["Admin", "Read", "List", "Write"]}]}""".formatted(KEY_ID, SECRET));
        Path log = folder.resolve("weed.log");
        process = new ProcessBuilder(List.of(weed, "-logtostderr", "server", "-dir=" + folder, "-ip=" + host,
                "-ip.bind=" + host, "-master.telemetry=false", "-master.peers=none", "-master.port=" + port,
                "-master.port.grpc=" + (port + 1), "-master.volumeSizeLimitMB=256", "-volume.port=" + (port + 2),
                "-volume.port.grpc=" + (port + 3), "-volume.max=64", "-volume.minFreeSpace=64MiB",
                "-filer.port=" + (port + 4), "-filer.port.grpc=" + (port + 5), "-s3", "-s3.port=" + (port + 6),
                "-s3.port.grpc=" + (port + 7), "-s3.port.iceberg=0", "-s3.iam=false", "-s3.config=" + identities))
                .directory(folder.toFile()).redirectErrorStream(true).redirectOutput(log.toFile()).start();
        long deadline = System.nanoTime() + START.toNanos();
        while (!Files.readString(log).contains("Start Seaweed S3 API Server")) {
            if (!process.isAlive() || System.nanoTime() - deadline > 0) {
                close();
                throw new IOException("the S3 server did not start:\n" + Files.readString(log));
            }
            Thread.sleep(50);
        }
    }

    public URI endpoint() {
        return endpoint;
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }
}
