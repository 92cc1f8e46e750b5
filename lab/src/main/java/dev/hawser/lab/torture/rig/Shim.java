package dev.hawser.lab.torture.rig;

import dev.hawser.cli.cluster.LocalNode;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Fills and stalls a node's disk, and moves its clock, through a library that is preloaded into its process. */
public final class Shim {
    /** In the order of the numbers in a node's control file; see {@code shim.c}. */
    public enum Dial {
        DISK_FULL, SYNC_STALLED, WRITE_STALLED, CLOCK_OFFSET_SECONDS, SYNC_DELAY_MILLIS, CUT_BASE_PORT, ONLY_PID, STORE_FULL, STORE_DELAY_MILLIS
    }

    private final Path folder;

    private Shim(Path folder) {
        this.folder = folder;
    }

    /** Compiles the library into the folder, or throws with the reason that it cannot be had. */
    static Shim build(Path folder) throws IOException, InterruptedException {
        Path source = folder.resolve("shim.c");
        try (InputStream in = Objects.requireNonNull(Shim.class.getResourceAsStream("shim.c"))) {
            Files.copy(in, source);
        }
        Path log = folder.resolve("shim.log");
        Process compiler = new ProcessBuilder("gcc", "-O1", "-shared", "-fPIC", "-o", "shim.so", "shim.c", "-ldl")
                .directory(folder.toFile()).redirectErrorStream(true).redirectOutput(log.toFile()).start();
        if (compiler.waitFor() != 0) {
            throw new IOException("gcc failed; see " + log);
        }
        return new Shim(folder);
    }

    Map<String, String> environmentOf(LocalNode node, @Nullable ArchiveFolder archive) throws IOException {
        Files.write(control(node.id()), new byte[Dial.values().length * Long.BYTES]);
        return Map.of("LD_PRELOAD", folder.resolve("shim.so").toString(), "SHIM_CONTROL",
                control(node.id()).toString(), "SHIM_DATA", node.data().toString(), "SHIM_STORE",
                archive == null ? "" : archive.objects.toString());
    }

    /** Takes effect at once, and lasts across the node's restarts. */
    public void set(int node, Dial dial, long value) throws IOException {
        try (RandomAccessFile file = new RandomAccessFile(control(node).toFile(), "rw")) {
            file.seek((long) dial.ordinal() * Long.BYTES);
            file.write(ByteBuffer.allocate(Long.BYTES).order(ByteOrder.nativeOrder()).putLong(value).array());
        }
    }

    private Path control(int node) {
        return folder.resolve("control-" + node);
    }
}
