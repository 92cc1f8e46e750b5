package dev.hawser.node.runtime;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadFactory;

/** Makes threads give way to the node. On a full core the scheduler would give each of them as much as the node itself. */
final class LowPriority {
    private static final String THREAD_NAME = "C2 Compiler";
    /** About a tenth of an ordinary thread's share. */
    private static final int NICE = 10;
    private static final int PRIO_PROCESS = 0;
    private static final int THIS_THREAD = 0;

    private LowPriority() {}

    /** Its threads give way, where the system allows. Java's own priorities do nothing on Linux. */
    static ThreadFactory of(ThreadFactory threads) {
        return work -> threads.newThread(() -> {
            setNice(THIS_THREAD);
            work.run();
        });
    }

    /**
     * Code that runs for the first time, as in a fault, would halve the node's speed when it can least afford that. The
     * JVM's own flag for this warns unless it runs as root, and also slows the quick compiler, which a cold node needs.
     *
     * @return the folders of the threads that now give way; none where the system hides them or refuses
     */
    static List<Path> lowerOptimisingCompiler() {
        List<Path> lowered = new ArrayList<>();
        try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
            for (Path thread : threads) {
                if (nameOf(thread).startsWith(THREAD_NAME)
                        && setNice(Integer.parseInt(thread.getFileName().toString()))) {
                    lowered.add(thread);
                }
            }
        } catch (IOException hidden) {
            // The compiler keeps its priority.
        }
        return lowered;
    }

    private static String nameOf(Path thread) throws IOException {
        try {
            return Files.readString(thread.resolve("comm"), StandardCharsets.ISO_8859_1);
        } catch (NoSuchFileException ended) {
            return "";
        }
    }

    @SuppressWarnings("restricted")
    private static boolean setNice(int thread) {
        Linker linker = Linker.nativeLinker();
        ValueLayout number = ValueLayout.JAVA_INT;
        try {
            return (int) linker.downcallHandle(linker.defaultLookup().findOrThrow("setpriority"),
                    FunctionDescriptor.of(number, number, number, number)).invokeExact(PRIO_PROCESS, thread, NICE) == 0;
        } catch (Throwable e) {
            throw new LinkageError("setpriority", e);
        }
    }
}
