package dev.hawser.cli.cluster;

import dev.hawser.cli.support.Folders;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;

/** A local cluster in a temporary folder. Its processes and files go when it is closed, or this process is stopped. */
public final class ScratchCluster implements AutoCloseable {
    private final LocalCluster cluster;
    private final Thread hook = new Thread(this::destroy);

    /** Starts no node. */
    public ScratchCluster(String name, ClusterSpec spec) throws IOException {
        cluster = LocalCluster.create(Files.createTempDirectory("hawser-" + name + "-"), spec);
        Runtime.getRuntime().addShutdownHook(hook);
    }

    public LocalCluster cluster() {
        return cluster;
    }

    @Override
    public void close() {
        destroy();
    }

    private synchronized void destroy() {
        try {
            cluster.close();
            Folders.delete(cluster.dir());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
