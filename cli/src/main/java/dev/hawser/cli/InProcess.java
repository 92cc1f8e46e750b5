package dev.hawser.cli;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hawser.cli.support.CliException;
import dev.hawser.cli.support.Json;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Runs one command from inside another, under a profile. A failure is thrown with the command's own message. */
public record InProcess(Path profile) {
    public String run(String input, String... args) {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        ByteArrayOutputStream err = new ByteArrayOutputStream();
        String[] line = Stream.concat(Stream.of(args), Stream.of("--profile", profile.toString()))
                .toArray(String[]::new);
        if (Main.run(new ByteArrayInputStream(input.getBytes(StandardCharsets.UTF_8)), out, err, line) != 0) {
            // A command that ran to its end and found something unfinished says so on standard output.
            throw CliException.failed("'hawser " + args[0] + "' failed: "
                    + (err.size() > 0 ? err : out).toString(StandardCharsets.UTF_8).strip());
        }
        return out.toString(StandardCharsets.UTF_8);
    }

    public JsonNode json(String input, String... args) throws IOException {
        return Json.MAPPER
                .readTree(run(input, Stream.concat(Stream.of(args), Stream.of("--json")).toArray(String[]::new)));
    }
}
