package dev.hawser.storage.disk;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** The JDK's option for direct I/O. */
final class DirectIo {
    /** Found by name, because the compiler's warning about {@code jdk.unsupported} cannot be suppressed. */
    static final OpenOption OPTION = option();

    private DirectIo() {}

    private static OpenOption option() {
        try {
            return (OpenOption) Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this Java runtime lacks the module jdk.unsupported", e);
        }
    }

    static boolean worksOn(Path file) {
        try (FileChannel probe = FileChannel.open(file, StandardOpenOption.READ, OPTION)) {
            return probe.isOpen();
        } catch (IOException | UnsupportedOperationException e) {
            return false;
        }
    }
}
