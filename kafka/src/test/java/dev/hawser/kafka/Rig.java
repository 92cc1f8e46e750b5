package dev.hawser.kafka;

import dev.hawser.cli.support.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Hawser, a broker and a worker. They are slow to start, so the test classes of one JVM share them. */
abstract class Rig {
    static final List<String> QUICK_JVM = List.of("-Xmx768m", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC");

    static Path dir;
    static Broker broker;
    static ConnectWorker worker;
    static Hawser hawser;

    @RegisterExtension
    static final BeforeAllCallback START = context -> {
        if (dir == null) {
            dir = Files.createTempDirectory("hawser-kafka-");
            context.getRoot().getStore(ExtensionContext.Namespace.GLOBAL).put(Rig.class, (AutoCloseable) Rig::stop);
            broker = new Broker(dir, QUICK_JVM);
            worker = new ConnectWorker(dir, broker, QUICK_JVM, true);
            hawser = Hawser.ofThreeNodes(dir, 8);
        }
    };

    private static void stop() throws IOException {
        try (Broker _ = broker; Hawser _ = hawser; ConnectWorker _ = worker) {
            Files.writeString(Path.of(System.getProperty("plugin")).resolveSibling("worker.log"), worker.process.log());
        } finally {
            Folders.delete(dir);
        }
    }

    @AfterEach
    void deleteConnectors() throws Exception {
        worker.deleteConnectors();
    }
}
