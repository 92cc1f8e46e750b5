package dev.hawser.lab.bench.features;

import dev.hawser.api.Event;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.cli.support.CliException;
import dev.hawser.client.feed.FeedScope;
import dev.hawser.client.feed.Group;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Starts a process for each use, so every time includes the start of a JVM. Events go to the file {@code output}. */
record CommandUser(List<String> launcher, Path profile, Path output) implements User {
    @Override
    public String name() {
        return "Command";
    }

    @Override
    public Reply.Appended append(String tenant, String stream, long expectedVersion, Event event)
            throws IOException, InterruptedException {
        String condition = expectedVersion == Request.Append.ANY_VERSION ? "" : " --expect " + expectedVersion;
        Process process = start(
                "append " + tenant + " " + stream + " --id " + event.id() + " --type " + event.type() + condition);
        try (OutputStream in = process.getOutputStream()) {
            in.write(event.data());
        }
        return Printed.appended(finish(process));
    }

    @Override
    public Delivery newest(String tenant, String stream, String token) throws IOException, InterruptedException {
        return read(tenant + " " + stream + " --backward --limit 1 --token=" + token, tenant, stream);
    }

    @Override
    public Delivery scan(String tenant, String stream) throws IOException, InterruptedException {
        return read(tenant + " " + stream, tenant, stream);
    }

    @Override
    public Delivery feed(FeedScope scope, @Nullable String cursor) throws IOException, InterruptedException {
        return read(words(scope) + (cursor == null ? "" : " --cursor=" + cursor), scope.tenant(), scope.stream());
    }

    @Override
    public String end(FeedScope scope) throws IOException, InterruptedException {
        return Printed.afterEvents(run("read " + words(scope) + " --start end")).required("cursor").asText();
    }

    @Override
    public Delivery work(Group group, int count) throws IOException, InterruptedException {
        return lines(words(group.scope()) + (group.scope().tenant() == null ? " " + group.tenant() : "") + " --group "
                + group.name(), count);
    }

    @Override
    public Subscription follow(String tenant) throws IOException {
        Process process = start("read " + tenant + " --follow");
        return new FollowedLines(process.getInputStream(), "", process::destroy);
    }

    @Override
    public Delivery catchUp(String tenant, int count) throws IOException, InterruptedException {
        return lines(tenant + " --follow --limit " + count, count);
    }

    private Delivery lines(String words, int count) throws IOException, InterruptedException {
        finish(command("read " + words).redirectOutput(output.toFile()).start());
        return () -> {
            try (InputStream in = Files.newInputStream(output)) {
                return new FollowedLines(in, "", in).take(count).decode();
            }
        };
    }

    @Override
    public Delivery step(FeedScope scope, String tenant, String position) throws IOException, InterruptedException {
        return read(words(scope) + (scope.tenant() == null ? " " + tenant : "") + " --limit 1 --position " + position,
                null, null);
    }

    @Override
    public byte[] receipt(String tenant, String stream, long version) throws IOException, InterruptedException {
        return run("receipt " + tenant + " " + stream + " " + version);
    }

    /** Runs the words, which are split at spaces, and then the files. Returns what it printed, as JSON. */
    byte[] run(String words, Path... files) throws IOException, InterruptedException {
        return finish(start(words, files));
    }

    private Delivery read(String words, @Nullable String tenant, @Nullable String stream)
            throws IOException, InterruptedException {
        finish(command("read " + words).redirectOutput(output.toFile()).start());
        return () -> Printed.events(List.of(Files.readAllBytes(output)), String.valueOf(tenant),
                String.valueOf(stream));
    }

    private Process start(String words, Path... files) throws IOException {
        return command(words, files).start();
    }

    private ProcessBuilder command(String words, Path... files) throws IOException {
        // Some file systems sync a file that was truncated when it is closed.
        Files.deleteIfExists(output);
        List<String> line = new ArrayList<>(launcher);
        line.addAll(List.of(words.split(" ")));
        Stream.of(files).forEach(file -> line.add(file.toString()));
        line.addAll(List.of("--json", "--profile", profile.toString()));
        return new ProcessBuilder(line).redirectError(ProcessBuilder.Redirect.INHERIT);
    }

    private static byte[] finish(Process process) throws IOException, InterruptedException {
        byte[] printed = process.getInputStream().readAllBytes();
        if (process.waitFor() != 0) {
            throw CliException.failed("a command exited with " + process.exitValue());
        }
        return printed;
    }

    private static String words(FeedScope scope) {
        String feed = scope.tenant() == null
                ? "--all-tenants"
                : scope.tenant() + (scope.stream() == null ? "" : " " + scope.stream());
        return feed + scope.types().stream().map(type -> " --type " + type).collect(Collectors.joining());
    }
}
