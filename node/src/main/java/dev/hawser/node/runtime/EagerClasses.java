package dev.hawser.node.runtime;

import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.jar.JarFile;
import java.util.regex.Pattern;
import java.util.zip.ZipEntry;

/**
 * Initialises every class that an append's path could come to use. The JVM compiles a use of an uninitialised class as a
 * trap, so the first index file, failover or copy would throw away the code that appends run on, for seconds.
 * journal/several-cores.md has the measurements.
 */
public final class EagerClasses {
    private static final Pattern WANTED = Pattern
            .compile("dev/hawser/(api|consensus|engine|peer|pools|protocol|storage|transport|wire)/.*\\.class");

    private EagerClasses() {}

    /** Call it before other threads use these classes, since two threads can deadlock in their initialisers. */
    public static void initialise() throws IOException {
        try {
            Path jar = Path.of(EagerClasses.class.getProtectionDomain().getCodeSource().getLocation().toURI());
            if (Files.isRegularFile(jar)) {
                try (JarFile classes = new JarFile(jar.toFile())) {
                    for (String name : classes.stream().map(ZipEntry::getName).filter(WANTED.asMatchPredicate())
                            .toList()) {
                        Class.forName(name.substring(0, name.lastIndexOf('.')).replace('/', '.'));
                    }
                }
            }
        } catch (URISyntaxException | ClassNotFoundException e) {
            throw new IllegalStateException(e);
        }
    }
}
