package dev.hawser.kafka;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.function.Executable;

/** One of Kafka's programs, unchanged, with nothing of Hawser on its class path. */
final class KafkaProcess implements AutoCloseable {
    private static final Pattern HAWSERS = Pattern.compile("^(hawser-|netty-|bc[a-z]+-jdk|AmazonCorretto)");

    private final ProcessBuilder builder;
    private final Path log;
    private volatile Process process;

    KafkaProcess(Path log, List<String> jvmOptions, String... mainAndArguments) throws IOException {
        this.log = log;
        List<String> command = new ArrayList<>(List.of(System.getProperty("java.home") + "/bin/java",
                "--enable-native-access=ALL-UNNAMED", "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn",
                "-Dorg.slf4j.simpleLogger.showDateTime=true"));
        command.addAll(jvmOptions);
        command.addAll(List.of(mainAndArguments));
        builder = new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(Redirect.appendTo(log.toFile()));
        builder.environment().put("CLASSPATH", Stream.of(System.getProperty("java.class.path").split(":"))
                .filter(entry -> entry.endsWith(".jar") && !HAWSERS.matcher(new File(entry).getName()).find())
                .collect(Collectors.joining(":")));
        start();
        Runtime.getRuntime().addShutdownHook(new Thread(() -> process.destroyForcibly()));
    }

    void start() throws IOException {
        process = builder.start();
    }

    void kill() {
        process.destroyForcibly().onExit().join();
    }

    void whileStopped(Executable work) throws Throwable {
        signal("STOP");
        try {
            work.execute();
        } finally {
            signal("CONT");
        }
    }

    private void signal(String name) throws IOException, InterruptedException {
        assertEquals(0, new ProcessBuilder("sh", "-c", "kill -" + name + " " + process.pid()).start().waitFor());
    }

    int waitFor() throws InterruptedException {
        return process.waitFor();
    }

    String log() throws IOException {
        return Files.readString(log);
    }

    void requireAlive() throws IOException {
        if (!process.isAlive()) {
            throw new IllegalStateException("the process ended:\n" + log());
        }
    }

    @Override
    public void close() {
        kill();
    }
}
