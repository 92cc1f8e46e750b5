package dev.hawser.cli.cluster;

import dev.hawser.cli.support.CliException;
import dev.hawser.files.OwnerOnly;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Starts and ends the process of one or more local nodes. */
final class NodeProcess {
    private static final Duration POLL = Duration.ofMillis(20);
    private static final Duration START_LIMIT = Duration.ofMinutes(5);
    private static final Duration STOP_LIMIT = Duration.ofSeconds(20);

    private NodeProcess() {}

    /** Returns once the nodes listen; throws with the process's own error if it ends first. */
    static void start(List<String> jvm, Map<String, String> environment, List<LocalNode> nodes)
            throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(jvm);
        command.addAll(List.of("node", "run"));
        nodes.forEach(node -> command.addAll(List.of("--config", node.config().toString())));
        LocalNode first = nodes.getFirst();
        OwnerOnly.open(first.log(), StandardOpenOption.CREATE, StandardOpenOption.APPEND).close();
        File log = first.log().toFile();
        long logStart = log.length();
        ProcessBuilder builder = new ProcessBuilder(command).redirectInput(new File("/dev/null"))
                .redirectOutput(Redirect.appendTo(log)).redirectErrorStream(true);
        builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        builder.environment().putIfAbsent("MALLOC_ARENA_MAX", "2");
        builder.environment().putAll(environment);
        Process process = builder.start();
        boolean listening = false;
        try {
            long deadline = System.nanoTime() + START_LIMIT.toNanos();
            while (!PidFile.isListening(nodes.getLast().pidFile())) {
                if (process.waitFor(POLL) || System.nanoTime() > deadline) {
                    throw CliException.failed("node " + first.id() + " did not start: "
                            + lastError(first.log(), logStart) + " (see " + log + ")");
                }
            }
            listening = true;
        } finally {
            if (!listening) {
                process.destroyForcibly();
            }
        }
    }

    /** Returns once the node's process has let go of its files and ports. One that ignores the request is killed. */
    static void end(LocalNode node, boolean gently) throws IOException, InterruptedException {
        long start = System.nanoTime();
        Optional<ProcessHandle> process = Optional.empty();
        while (PidFile.isHeld(node.pidFile())) {
            long waited = System.nanoTime() - start;
            if (process.isEmpty()) {
                process = PidFile.holder(node.pidFile());
                process.ifPresent(gently ? ProcessHandle::destroy : ProcessHandle::destroyForcibly);
            } else if (waited > STOP_LIMIT.toNanos()) {
                process.get().destroyForcibly();
            }
            if (waited > 2 * STOP_LIMIT.toNanos()) {
                throw CliException
                        .failed("cannot stop node " + node.id() + ": a process still holds " + node.pidFile());
            }
            Thread.sleep(POLL);
        }
    }

    /** Java has no call for signals other than TERM and KILL. */
    static void signal(LocalNode node, String signal) throws IOException, InterruptedException {
        Optional<ProcessHandle> process = PidFile.holder(node.pidFile());
        if (process.isPresent()) {
            new ProcessBuilder("sh", "-c", "kill -s " + signal + " " + process.get().pid()).start().waitFor();
        }
    }

    static String lastError(Path log, long from) throws IOException {
        try (InputStream in = Files.newInputStream(log)) {
            in.skipNBytes(Math.max(from, Files.size(log) - (1 << 14)));
            List<String> lines = new String(in.readAllBytes(), StandardCharsets.UTF_8).lines()
                    .filter(line -> !line.isBlank() && !line.startsWith("\t")).toList();
            return lines.isEmpty() ? "it printed nothing" : lines.getLast().replaceFirst("^hawser: ", "");
        }
    }
}
