package dev.hawser.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hawser.admin.Provisioning;
import dev.hawser.cli.admin.Admin;
import dev.hawser.cli.cluster.ClusterSpec;
import dev.hawser.cli.cluster.Ports;
import dev.hawser.cli.cluster.ScratchCluster;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Compiles the manual's Java blocks as Java 17, and runs them against node processes. */
@Timeout(180)
class JavaExamplesTest {
    /** Supplies the names that the examples take for granted. Each run of the feed's example is a restart. */
    private static String program(Object[] blocks) {
        return """
                import dev.hawser.api.*;
                import dev.hawser.client.*;
                import dev.hawser.client.feed.*;
                import java.nio.file.Path;
                import java.time.Duration;
                import java.util.*;
                import java.util.concurrent.Callable;

                public class Examples implements Callable<List<String>> {
                    final List<String> seen = new ArrayList<>();
                    final Examples mailer = this;
                    boolean running;

                    void handle(List<StoredEvent> page) { page.forEach(stored -> seen.add("read " + stored.event().id())); }
                    void handle(StoredEvent stored) { seen.add("mailed " + stored.event().id()); running = false; }

                    public List<String> call() throws Exception {
                        %s
                        try (HawserClient client = HawserClient.connect(Profile.load(Path.of("acme.profile")))) {
                            %s
                            for (String next : List.of("inv-2", "inv-3")) {
                                running = true;
                                %s
                                client.append("acme", "account-7", List.of(Event.json(next, "Invoiced", "1")));
                            }
                            running = true;
                            %s
                        }
                        return seen;
                    }
                }
                """
                .formatted(blocks);
    }

    @Test
    void theyRunAndAFeedResumesFromItsPosition(@TempDir Path dir) throws Exception {
        Object[] blocks = Stream
                .of(blocks("using/java-client.md"), blocks("concepts/feeds.md"), blocks("concepts/groups.md"))
                .flatMap(page -> page).toArray();
        assertEquals(4, blocks.length, "each block needs a place in the program");
        try (var scratch = new ScratchCluster("examples", ClusterSpec.of(1, 1, Ports.freeBase(1)));
                var loader = new URLClassLoader(new URL[]{dir.toUri().toURL()}, getClass().getClassLoader())) {
            scratch.cluster().up(_ -> {});
            Path profile = scratch.cluster().adminProfile();
            try (Admin admin = Admin.connect(profile)) {
                admin.provisioning().createTenants(List.of(new Provisioning.TenantSpec("acme", 1, 0)));
            }
            Path source = Files.writeString(dir.resolve("Examples.java"),
                    program(blocks).replace("acme.profile", profile.toString()));
            assertEquals(0, ToolProvider.getSystemJavaCompiler().run(null, null, null, "--release", "17", "-proc:none",
                    "-cp", System.getProperty("java.class.path"), source.toString()));
            var examples = (Callable<?>) loader.loadClass("Examples").getConstructor().newInstance();
            assertEquals(List.of("read inv-1", "mailed inv-1", "mailed inv-2", "mailed inv-1", "mailed inv-2",
                    "mailed inv-3"), examples.call());
        }
    }

    private static Stream<String> blocks(String page) throws IOException {
        return Pattern.compile("(?ms)^```java\n(.*?)^```").matcher(Files.readString(Path.of("../docs", page))).results()
                .map(block -> block.group(1));
    }
}
