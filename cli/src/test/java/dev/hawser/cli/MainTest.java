package dev.hawser.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.cli.support.Json;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MainTest {
    private final ByteArrayOutputStream out = new ByteArrayOutputStream();
    private final ByteArrayOutputStream err = new ByteArrayOutputStream();

    private int run(String line) {
        out.reset();
        err.reset();
        return Main.run(InputStream.nullInputStream(), out, err, line.isEmpty() ? new String[0] : line.split(" ", -1));
    }

    @Test
    void everyCommandHasHelpJsonAndAProfile() {
        for (Commands.Route route : Commands.all()) {
            assertEquals(0, run(route.path() + " --help"), route.path());
            String help = out.toString(StandardCharsets.UTF_8);
            assertTrue(help.contains("--json") && help.contains("--profile"), help);
        }
    }

    @Test
    void helpAndJsonMayComeBeforeTheCommand() throws IOException {
        for (String command : List.of("", " tenant", " tenant create")) {
            assertEquals(0, run("help" + command));
            assertTrue(out.toString(StandardCharsets.UTF_8).startsWith("Usage: hawser" + command + " ["));
        }
        assertEquals(1, run("--json cluster down --dir no-such-folder"));
        assertEquals("failed", Json.MAPPER.readTree(err.toByteArray()).get("code").asText());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            2 | apend t s                                 | did you mean
            2 | cluster                                   | up, down
            2 | append t                                  | STREAM
            2 | append t s --expct 1                      | did you mean --expect
            2 | append t s --expect x                     | --expect
            2 | append t s --expect -1                    | --expect must be a version
            2 | append t s --profile=                     | no profile
            2 | cluster up --dir unused --nodes 0         | --nodes must be from 1
            2 | cluster up --dir unused --base-port 65530 | --base-port must be from 1 to 65521
            2 | receipt t s                               | VERSION
            2 | verify --trust x                          | name either a FILE
            2 | tenant quota t 1MB                        | is not a whole number
            2 | --profile                                 | --profile
            1 | --profile no-such-file tenant list        | no such file
            1 | read t s --profile no-such-file           | no such file
            1 | cluster down --dir no-such-folder         | holds no local cluster
            """)
    void aMistakeGetsOneLineAndItsExitCode(int exitCode, String line, String cause) {
        assertEquals(exitCode, run(line));
        String error = err.toString(StandardCharsets.UTF_8);
        assertTrue(error.startsWith("hawser: ") && error.contains(cause), error);
        assertEquals(1, error.lines().count());
        assertEquals(0, out.size());
    }

    @Test
    void usersTextCannotBreakTheErrorsLine() throws IOException {
        assertEquals(1, run("cluster down --dir a\n\033[2Jb"));
        assertTrue(err.toString(StandardCharsets.UTF_8).contains("a\\u000a\\u001b[2Jb"));
        assertEquals(1, run("cluster down --json --dir a\"b"));
        assertEquals("failed", Json.MAPPER.readTree(err.toByteArray()).get("code").asText());
    }

    @Test
    void aFailedFoundingLeavesTheFolderAsItWas(@TempDir Path dir) throws IOException {
        Path inventory = Files.writeString(dir.resolve("hosts.csv"), "host,zone\n127.0.0.1,a\n");
        String init = "cluster init --inventory " + inventory + " --out " + dir;
        assertEquals(1, run(init + " --set memory=lots"));
        try (Stream<Path> files = Files.list(dir)) {
            assertEquals(List.of(inventory), files.toList());
        }
        assertEquals(0, run(init));
        String profile = Files.readString(dir.resolve("admin.profile"));
        assertEquals(1, run(init));
        assertEquals(profile, Files.readString(dir.resolve("admin.profile")));
    }
}
