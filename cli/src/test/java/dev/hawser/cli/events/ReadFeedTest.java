package dev.hawser.cli.events;

import static dev.hawser.cli.events.CommandedCluster.meanwhile;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hawser.api.Anchor;
import dev.hawser.api.Cursor;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Event;
import dev.hawser.api.Reply;
import dev.hawser.cli.cluster.ClusterSpec;
import dev.hawser.cli.cluster.Ports;
import dev.hawser.cli.events.CommandedCluster.Ran;
import dev.hawser.cli.support.Json;
import dev.hawser.client.Events;
import dev.hawser.client.HawserClient;
import dev.hawser.client.HawserException;
import dev.hawser.client.ReadOptions;
import dev.hawser.client.feed.Feeds;
import dev.hawser.client.feed.Positions;
import dev.hawser.testkit.Programs;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** {@code read} as a feed, against node processes. */
@Timeout(180)
class ReadFeedTest {
    private static CommandedCluster cluster;
    private static HawserClient client;

    @BeforeAll
    static void start() throws Exception {
        cluster = new CommandedCluster(ClusterSpec.of(3, 8, Ports.freeBase(3)));
        client = cluster.client;
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void aFeedResumesFromACursorAPositionOrAVersion() throws IOException {
        hawser(0, "tenant", "create", "acme");
        client.append("acme", "a", List.of(event(1), event(2), event(3)));
        String token = client.append("acme", "b", List.of(event(4))).token();
        assertEquals("1234", hawser(0, "read", "acme", "--raw", "--token", token));

        JsonNode page = Json.MAPPER.readTree(hawser(0, "read", "acme", "--json", "--limit", "2"));
        assertEquals("34", hawser(0, "read", "acme", "--raw", "--cursor", page.get("cursor").asText()));
        assertEquals("1", hawser(0, "read", "acme", "--raw", "--position", "p", "--limit", "1"));
        assertEquals("23", hawser(0, "read", "acme", "--raw", "--position", "p", "--follow", "--limit", "2"));
        assertEquals("4", hawser(0, "read", "acme", "--raw", "--position", "p"));
        assertEquals("", hawser(0, "read", "acme", "--raw", "--position", "p"));
        assertEquals("23", hawser(0, "read", "acme", "a", "--raw", "--follow", "--from", "2", "--limit", "2"));

        assertTrue(hawser(1, "read", "acme", "a", "--position", "p").contains("another feed"));
        assertTrue(hawser(2, "read", "acme", "--from", "2").contains("--cursor"));
    }

    @Test
    void aFollowedPositionMovesPastEventsOfOtherTypes() throws Exception {
        hawser(0, "tenant", "create", "sifted");
        hawser(0, "read", "sifted", "--position", "p");
        CompletableFuture<String> read = CommandedCluster.meanwhile(() -> hawser(0, "read", "sifted", "--raw",
                "--follow", "--position", "p", "--type", "Wanted", "--limit", "1"));
        Positions positions = Feeds.of(client).positions("sifted");
        for (int other = 1; other <= 2; other++) {
            client.append("sifted", "s", List.of(event(other)));
            assertTimeoutPreemptively(Duration.ofSeconds(60), () -> {
                while (positions.status("p").lag().events() > 0) {
                    Thread.sleep(50);
                }
            });
        }
        client.append("sifted", "s", List.of(Events.json("Wanted", "3")));
        assertEquals("3", read.join());
    }

    @Test
    void shortRunsOfAFollowedPositionTakeTheShardsInTurn() {
        hawser(0, "tenant", "create", "turns", "--shards", "4");
        for (int stream = 0; stream < 16; stream++) {
            client.append("turns", "s" + stream, Stream.generate(() -> event(7)).limit(20).toList());
        }
        // No shard gets past its first stream, so a stream stands for its shard.
        assertEquals(4, IntStream.range(0, 16)
                .mapToObj(_ -> hawser(0, "read", "turns", "--follow", "--position", "p", "--limit", "1").split("\t",
                        -1)[1])
                .distinct().limit(4).count());
    }

    @Test
    void aReaderThatLeavesIsNoFailureInGerman() throws Exception {
        hawser(0, "tenant", "create", "german");
        client.append("german", "s", List.of(Events.binary("", new byte[1 << 19])));
        Process read = Programs.inGermanOrSkip(cluster.process("read", "german", "--raw")).start();
        read.getInputStream().close();
        assertEquals("", new String(read.getErrorStream().readAllBytes(), StandardCharsets.UTF_8));
    }

    @Test
    void aGroupIsAPositionThatCanBeListedResetAndDeleted() throws IOException {
        hawser(0, "tenant", "create", "shared", "--shards", "4");
        client.append("shared", "a", List.of(event(1), event(2), Event.json("other", "Other", "3")));
        assertEquals("3", hawser(0, "read", "shared", "a", "--raw", "--type", "Other"));
        assertEquals("", hawser(0, "read", "shared", "--raw", "--position", "late", "--start", "end"));
        assertEquals("1", hawser(0, "read", "shared", "--raw", "--group", "g", "--follow", "--limit", "1"));
        client.append("shared", "a", List.of(event(4)));
        JsonNode listed = Json.MAPPER.readTree(hawser(0, "position", "list", "shared", "--json"));
        assertEquals(List.of("g", "late"), listed.findValuesAsText("name"));
        assertEquals(List.of("3", "1"), listed.findValuesAsText("lag"));
        assertEquals("234", hawser(0, "read", "shared", "--raw", "--group", "g"));
        assertEquals("4", hawser(0, "read", "shared", "--raw", "--position", "late", "--start", "end"));

        hawser(0, "position", "reset", "shared", "g", "--start", "beginning");
        assertEquals("1234", hawser(0, "read", "shared", "--raw", "--group", "g"));
        hawser(0, "position", "delete", "shared", "g");
        assertEquals(2, hawser(0, "position", "list", "shared").lines().count());
        assertEquals("1234", hawser(0, "read", "shared", "a", "--raw", "--position", "g"));
    }

    @Test
    void allTenantsAreReadFromACursorOrAPosition() throws IOException {
        hawser(0, "tenant", "create", "one");
        hawser(0, "tenant", "create", "two");
        hawser(0, "read", "--all-tenants", "one", "--position", "p");
        String cursor = Json.MAPPER.readTree(hawser(0, "read", "--all-tenants", "--json")).get("cursor").asText();
        client.append("one", "s", List.of(event(5)));
        assertEquals("5", hawser(0, "read", "--all-tenants", "one", "--position", "p", "--raw"));
        JsonNode line = Json.MAPPER
                .readTree(hawser(0, "read", "--all-tenants", "--follow", "--json", "--limit", "1", "--cursor", cursor));
        client.append("two", "s", List.of(event(6)));
        assertEquals("6", hawser(0, "read", "--all-tenants", "--raw", "--cursor", line.get("cursor").asText()));
        assertTrue(hawser(2, "read", "--all-tenants", "--position", "p").contains("TENANT"));
        assertTrue(hawser(2, "read").contains("--all-tenants"));
    }

    @Test
    void aLongFeedComesWholeInEveryFormat() throws IOException {
        hawser(0, "tenant", "create", "long", "--shards", "2");
        for (int i = 0; i < 40; i++) {
            client.append("long", "s" + i % 8, Stream.generate(() -> event(7)).limit(10 + 13 * i).toList());
        }
        client.append("long", "odd", List.of(Events.json("", "\"\uFFFD\""), Events.binary("", new byte[]{-1})));
        int count = 40 * 10 + 13 * 780 + 2;
        JsonNode events = Json.MAPPER.readTree(hawser(0, "read", "long", "--json")).get("events");
        Map<String, Integer> versions = new HashMap<>();
        events.forEach(event -> assertEquals(versions.merge(event.get("stream").asText(), 1, Integer::sum),
                event.get("version").asInt()));
        assertEquals(count, events.size());
        assertEquals(List.of("/w=="), events.findValuesAsText("data_base64"));
        assertEquals(count, hawser(0, "read", "long", "--follow", "--limit", "" + count).lines().count());
    }

    @Test
    void refusalsSayWhatAScriptOrAPersonNeeds(@TempDir Path dir) throws IOException {
        hawser(0, "tenant", "create", "slips");
        client.append("slips", "s", List.of(event(1)));
        assertEquals(1, Json.MAPPER.readTree(hawser(0, "read", "slips", "s", "--json")).get("head").asInt());
        assertEquals(1,
                Json.MAPPER.readTree(hawser(1, "append", "slips", "s", "--format", "binary", "--expect", "0", "--json"))
                        .get("current_version").asInt());

        Path reader = dir.resolve("reader.profile");
        hawser(0, "credential", "create", "slips", "--read", "--out", reader.toString());
        assertTrue(cluster.as(reader, 1, "read", "slips", "--position", "p").contains("may only read"));
        assertTrue(cluster.as(reader, 1, "status").contains("admin.profile"));

        String https = cluster.nodes.node(1).http().substring("https://".length());
        Files.writeString(reader, Files.readString(reader).replaceFirst("(?m)^seeds = .*", "seeds = " + https));
        assertTrue(cluster.as(reader, 1, "read", "slips", "--timeout", "5").contains("not a Hawser client port"));
    }

    @Test
    void aPositionIsNotSavedPastWhatCouldBePrinted() {
        hawser(0, "tenant", "create", "piped");
        client.append("piped", "s", List.of(event(1)));
        assertEquals(new Ran(1, ""), cluster.into(failing("Broken pipe"), "read piped --position p"));
        assertEquals(1, hawser(0, "read", "piped", "--position", "p").lines().count());
    }

    @Test
    void aPositionCountsOnlyWhatThePipesReaderTook() throws Exception {
        hawser(0, "tenant", "create", "headed");
        client.append("headed", "s", IntStream.rangeClosed(1, 600).mapToObj(i -> Events.json("", i + "\n")).toList());
        assertEquals("1\n", pipedInto("head", "-1"));
        assertEquals("2\n", hawser(0, "read", "headed", "--raw", "--position", "p", "--limit", "1"));
        // By then events go down the pipe in bulk, and those that head drops must come again.
        assertTrue(pipedInto("head", "-300").endsWith("\n302\n"));
        String rest = pipedInto("cat");
        assertTrue(rest.contains("303\n") && rest.endsWith("600\n") && !rest.contains("100\n"), rest);
        assertEquals("", hawser(0, "read", "headed", "--position", "p"));
    }

    /** Node.js and ksh join processes by sockets. */
    @Test
    void aPositionCountsOnlyWhatASocketsReaderTook() throws Exception {
        hawser(0, "tenant", "create", "socket");
        client.append("socket", "s", IntStream.rangeClosed(1, 9).mapToObj(ReadFeedTest::event).toList());
        String leavesAtTheThird = """
                import socket, subprocess, sys
                ours, its = socket.socketpair()
                command = subprocess.Popen(sys.argv[1:], stdout=its)
                its.close()
                print(ours.recv(2, socket.MSG_WAITALL).decode(), ours.recv(1, socket.MSG_PEEK).decode(), end="")
                ours.close()
                command.wait()
                """;
        for (String option : List.of("position", "group")) {
            ProcessBuilder reader = cluster.process("read", "socket", "--raw", "--" + option, option);
            reader.command(Stream.concat(Stream.of(Programs.findOrSkip("python3"), "-c", leavesAtTheThird),
                    reader.command().stream()).toList());
            assertEquals("12 3", reader.start().inputReader().readAllAsString());
            assertEquals("3456789", hawser(0, "read", "socket", "--raw", "--position", option));
        }
    }

    /** Any process that shares a pipe can make it so. */
    @Test
    void aNonBlockingPipeThatFillsIsWaitedFor() throws Exception {
        hawser(0, "tenant", "create", "unblocked");
        String data = IntStream.range(0, 100_000).mapToObj(Integer::toString).collect(Collectors.joining());
        client.append("unblocked", "s", List.of(Events.binary("", data.getBytes(StandardCharsets.UTF_8))));
        String readsOnlyAFullPipe = """
                import os, select, subprocess, sys, time
                ours, its = os.pipe()
                os.set_blocking(its, False)
                command = subprocess.Popen(sys.argv[1:], stdout=its)
                while command.poll() is None and select.select([], [its], [], 0)[1]:
                    time.sleep(0.05)
                time.sleep(0.5)
                os.close(its)
                print(os.fdopen(ours).read(), end="")
                sys.exit(command.wait())
                """;
        ProcessBuilder reader = cluster.process("read", "unblocked", "--raw");
        reader.command(Stream.concat(Stream.of(Programs.findOrSkip("python3"), "-c", readsOnlyAFullPipe),
                reader.command().stream()).toList());
        Process python = reader.start();
        String printed = python.inputReader().readAllAsString();
        assertEquals(0, python.waitFor());
        assertEquals(data, printed);
    }

    @Test
    void aPositionCountsNothingOfAnObjectThatWasNotFinished() throws Exception {
        hawser(0, "tenant", "create", "object");
        client.append("object", "s", IntStream.rangeClosed(1, 9).mapToObj(ReadFeedTest::event).toList());
        String[] read = {"read", "object", "--json", "--position", "p"};
        List<Process> pipeline = ProcessBuilder.startPipeline(
                List.of(cluster.process(read).redirectError(ProcessBuilder.Redirect.DISCARD),
                        new ProcessBuilder("dd", "bs=64k", "count=1")));
        pipeline.getFirst().waitFor();
        assertEquals(9, Json.MAPPER.readTree(cluster.process(read).start().inputReader().readAllAsString())
                .get("events").size());
        assertEquals(0, Json.MAPPER.readTree(hawser(0, read)).get("events").size());
    }

    private static String pipedInto(String... reader) throws IOException, InterruptedException {
        List<Process> pipeline = ProcessBuilder.startPipeline(List.of(
                cluster.process("read", "headed", "--raw", "--position", "p", "--timeout", "60")
                        .redirectError(ProcessBuilder.Redirect.DISCARD),
                new ProcessBuilder(reader)));
        byte[] printed = pipeline.getLast().getInputStream().readAllBytes();
        pipeline.getFirst().waitFor();
        return new String(printed, StandardCharsets.UTF_8);
    }

    @Test
    void aCleanStopSavesWhatWasDelivered() throws Exception {
        hawser(0, "tenant", "create", "stopped");
        Process reader = cluster.process("read", "stopped", "--raw", "--follow", "--position", "p").start();
        try {
            for (int data = 1; data <= 3; data++) {
                client.append("stopped", "s", List.of(event(data)));
                assertEquals('0' + data, reader.getInputStream().read());
            }
            reader.toHandle().destroy();
            reader.waitFor();
        } finally {
            reader.destroyForcibly();
        }
        assertEquals("", hawser(0, "read", "stopped", "--position", "p"));
    }

    @Test
    void aFollowerWhoseSaveFallsInAnOutageGoesOn() throws Exception {
        hawser(0, "tenant", "create", "outage");
        client.append("outage", "s", List.of(event(1)));
        ByteArrayOutputStream err = new ByteArrayOutputStream();
        ByteArrayOutputStream out = new ByteArrayOutputStream() {
            @Override
            public void flush() throws IOException {
                if (size() == 1 && cluster.nodes.isRunning(3)) {
                    try {
                        cluster.nodes.stop(List.of(2, 3));
                    } catch (InterruptedException e) {
                        throw new IOException(e);
                    }
                }
            }
        };
        CompletableFuture<Integer> exitCode = meanwhile(() -> cluster.run(InputStream.nullInputStream(), out, err,
                "read outage --raw --follow --limit 2 --position p --timeout 5"));
        while (err.size() == 0) {
            Thread.sleep(20);
        }
        cluster.nodes.up(_ -> {});
        client.append("outage", "s", List.of(event(2)));
        assertEquals(0, exitCode.join(), err.toString(StandardCharsets.UTF_8));
        assertEquals("12", out.toString(StandardCharsets.UTF_8));
        assertEquals("", hawser(0, "read", "outage", "--position", "p"));
    }

    @Test
    void aReaderThatWakesAfterAnotherHasGoneOnLeavesThePosition() {
        hawser(0, "tenant", "create", "paused");
        client.append("paused", "s", List.of(event(1), event(2), event(3)));
        Ran overtaken = cluster.into(
                atEachByte(() -> assertEquals("123", hawser(0, "read", "paused", "--raw", "--position", "p"))),
                "read paused --raw --limit 1 --position p");
        assertTrue(overtaken.exit() == 1 && overtaken.err().contains("another reader"), overtaken::toString);
        assertEquals("", hawser(0, "read", "paused", "--position", "p"));
    }

    @Test
    void aGroupsCommandEndsThoughEventsKeepComing() {
        hawser(0, "tenant", "create", "busy");
        client.append("busy", "s", List.of(event(1)));
        // Each batch that is printed brings another event, so no batch is empty.
        assertEquals(0, cluster.into(atEachByte(() -> client.append("busy", "s", List.of(event(2)))),
                "read busy --raw --group g").exit());
        assertFalse(hawser(0, "read", "busy", "--raw", "--position", "g").contains("1"));
    }

    @Test
    void aReadEndsThoughEventsComeFasterThanItPrints() {
        hawser(0, "tenant", "create", "flooded");
        Runnable page = () -> client.append("flooded", "s", Stream.generate(() -> event(1)).limit(1000).toList());
        IntStream.range(0, 8).forEach(_ -> page.run());
        AtomicInteger printed = new AtomicInteger();
        // Each page that is printed brings two more, up to a bound that only a read with no end reaches.
        assertEquals(new Ran(0, ""), cluster.into(atEachByte(() -> {
            if (printed.getAndIncrement() % 500 == 0 && printed.get() < 200_000) {
                page.run();
            }
        }), "read flooded --raw"));
        assertTrue(printed.get() >= 8000 && printed.get() < 200_000, printed::toString);
    }

    @Test
    void aCommandThatHasWrittenAndCannotPrintDoesNotSayThatItFailed() {
        OutputStream full = failing("No space left on device");
        assertEquals(3, cluster.into(full, "tenant create unprinted").exit());
        Ran append = cluster.into(full, "append unprinted s --format binary");
        assertEquals(3, append.exit());
        assertEquals(1, cluster.into(full, "read unprinted s").exit());
        String id = client.read("unprinted", "s", ReadOptions.forward()).events().getFirst().event().id();
        assertTrue(append.err().contains("--id " + id));
    }

    @Test
    void readsEndWhereTheyShouldAndNamesFitAUrl() throws IOException {
        hawser(0, "tenant", "create", "edges");
        client.append("edges", "s", List.of(event(1), event(2)));
        assertEquals("", hawser(0, "read", "edges", "s", "--backward", "--from", "0"));
        assertEquals("21", hawser(0, "read", "edges", "s", "--backward", "--raw"));
        assertTrue(hawser(2, "tenant", "create", "..").contains("URL"));
        assertTrue(hawser(1, "append", "edges", "..", "--format", "binary").contains("URL"));

        Cursor cursor = Cursor.decode(Json.MAPPER.readTree(hawser(0, "read", "edges", "--json")).get("cursor").asText(),
                new Cursor.Feed(client.cluster(), "edges", null));
        Anchor seen = cursor.place(0).seen();
        cursor.moveTo(Cursor.Place.after(0, new Anchor(seen.index(), seen.fingerprint() == 1 ? 2 : 1)));
        assertTrue(hawser(1, "read", "edges", "--cursor", cursor.text()).contains("older copy"));
        assertTrue(hawser(1, "read", "edges", "--follow", "--cursor", cursor.text()).contains("older copy"));
    }

    @Test
    void anEventThatNoFeedWouldShowIsRefused() {
        hawser(0, "tenant", "create", "hidden");
        for (String stream : List.of("$hawser/x", "$hawser/position/p")) {
            assertEquals(ErrorCode.BAD_REQUEST,
                    assertThrows(HawserException.class, () -> client.append("hidden", stream, List.of(event(1))))
                            .code());
            assertTrue(hawser(1, "append", "hidden", stream, "--format", "binary").contains("reserved"));
        }
        client.append("hidden", "$hawser", List.of(event(2)));
        assertEquals("2", hawser(0, "read", "hidden", "--raw", "--position", "p"));
    }

    @Test
    void followingHasNoGapOrRepeatWhileEachNodeIsKilled() throws Exception {
        hawser(0, "tenant", "create", "wide", "--shards", "8");
        CompletableFuture<String> followed = meanwhile(
                () -> hawser(0, "read", "wide", "--follow", "--json", "--limit", "600"));
        for (int node = 1; node <= 3; node++) {
            List<CompletableFuture<Reply.Appended>> appends = new ArrayList<>();
            for (int i = 0; i < 200; i++) {
                appends.add(client.appendAsync("wide", "s" + i % 20, List.of(event(i))));
                if (i == 100) {
                    cluster.nodes.kill(node);
                }
            }
            appends.forEach(CompletableFuture::join);
            cluster.nodes.up(_ -> {});
        }
        Map<String, Integer> versions = new HashMap<>();
        for (String line : followed.join().lines().toList()) {
            JsonNode event = Json.MAPPER.readTree(line);
            assertEquals(versions.merge(event.get("stream").asText(), 1, Integer::sum), event.get("version").asInt());
        }
        assertEquals(Collections.nCopies(20, 30), List.copyOf(versions.values()));
    }

    private static Event event(int data) {
        return Events.json("", String.valueOf(data));
    }

    private static OutputStream failing(String why) {
        return new OutputStream() {
            @Override
            public void write(int next) throws IOException {
                throw new IOException(why);
            }
        };
    }

    private static OutputStream atEachByte(Runnable action) {
        return new OutputStream() {
            @Override
            public void write(int next) {
                action.run();
            }
        };
    }

    private static String hawser(int exitCode, String... args) {
        return cluster.hawser(exitCode, args);
    }
}
