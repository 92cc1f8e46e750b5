package dev.hawser.cli.events;

import dev.hawser.admin.Names;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Limits;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.cli.support.CliException;
import dev.hawser.cli.support.HawserCommand;
import dev.hawser.cli.support.Terminal;
import dev.hawser.client.HawserClient;
import dev.hawser.client.Importer;
import dev.hawser.client.OutcomeUnknownException;
import dev.hawser.client.text.NotText;
import dev.hawser.node.http.EventLine;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(description = "Append the events of a JSON Lines file, each stream's in order. It is safe to interrupt, and to run again.")
public final class ImportCommand extends HawserCommand {
    record Imported(long events, long written, long skipped) {}

    record Checked(long events, long bad) {}

    private static final int MOST_NAMED = 100;

    @Parameters(index = "0", paramLabel = "FILE", description = "One object a line, with tenant, stream, id, type, data and metadata; - for standard input.")
    Path file = Path.of("-");

    @Option(names = "--check", description = "Only read the file, and name its bad lines. It needs no cluster.")
    boolean check;

    @Option(names = "--ignore", paramLabel = "FIELD", split = ",", description = "Other fields that the lines have, which are left out.")
    List<String> ignored = new ArrayList<>();

    @Option(names = "--timeout", paramLabel = "SECONDS", description = "How long to keep trying while nothing can be stored (default: 60).")
    int timeout = 60;

    @Override
    protected void run() throws IOException, InterruptedException {
        Duration patience = Duration.ofSeconds(requireRange("--timeout", timeout, 1, 86_400));
        if (Files.isDirectory(file)) {
            throw CliException.usage(file + " is a folder; import takes a file");
        }
        EventLine.Parser parser = new EventLine.Parser(ignored);
        try (InputStream in = isPiped() ? terminal().in() : Files.newInputStream(file)) {
            if (check) {
                check(new Lines(in), parser);
            } else {
                try (HawserClient client = connect(Duration.ofSeconds(Math.min(timeout, 10)))) {
                    load(new Lines(in), parser, new Importer(client, patience));
                }
            }
        }
    }

    private boolean isPiped() {
        return file.toString().equals("-");
    }

    private void load(Lines lines, EventLine.Parser parser, Importer importer)
            throws IOException, InterruptedException {
        importer.onProgress(new ImportProgress(terminal(), importer, lines, isPiped() ? 0 : Files.size(file)));
        try {
            for (byte[] bytes = lines.next(); bytes != null; bytes = lines.next()) {
                EventLine line;
                try {
                    line = parse(parser, bytes);
                } catch (IllegalArgumentException bad) {
                    importer.finish();
                    throw stopped(lines.number(), ErrorCode.BAD_REQUEST, String.valueOf(bad.getMessage()));
                }
                importer.add(lines.number(), line.tenant(), line.stream(), line.event());
            }
            importer.finish();
        } catch (Importer.RefusedException refusal) {
            throw stopped(refusal.number(), refusal.failure().code(), refusal.failure().message());
        } catch (OutcomeUnknownException stuck) {
            throw CliException.unknown("nothing could be stored for " + timeout + " s: " + stuck.getMessage()
                    + ". Run the command again, which skips what is stored");
        }
        long events = importer.written() + importer.skipped();
        print(new Imported(events, importer.written(), importer.skipped()), "Imported " + Names.count(events, "event")
                + ": " + importer.written() + " written, " + importer.skipped() + " already there.");
    }

    private CliException stopped(long line, ErrorCode code, String cause) {
        return CliException.of(code, place(line) + cause + ". "
                + (line == 1 ? "" : "All lines before it are stored. ") + "Put that right, and run the command again");
    }

    private String place(long line) {
        return (isPiped() ? "" : file + ", ") + "line " + line + ": ";
    }

    private void check(Lines lines, EventLine.Parser parser) throws IOException {
        long events = 0;
        long bad = 0;
        for (byte[] bytes; bad < MOST_NAMED && (bytes = lines.next()) != null;) {
            String problem = problem(parser, bytes);
            if (problem == null) {
                events++;
            } else {
                bad++;
                terminal().note(Terminal.printable(place(lines.number()) + problem));
                exitFailed();
                if (bytes.length > Lines.LONGEST_BYTES || (events == 0 && NotText.problem(bytes) != null)) {
                    break;
                }
            }
        }
        print(new Checked(events, bad), Names.count(events, "event") + " and " + Names.count(bad, "bad line")
                + " through line " + lines.number() + ".");
    }

    private static @Nullable String problem(EventLine.Parser parser, byte[] bytes) {
        try {
            EventLine line = parse(parser, bytes);
            Reply.Failure refusal = Limits.check(
                    new Request.Append("", line.tenant(), line.stream(), Request.Append.ANY_VERSION,
                            List.of(line.event())));
            return refusal != null ? refusal.message() : Limits.nameProblem("tenant name", line.tenant());
        } catch (IllegalArgumentException bad) {
            return bad.getMessage();
        }
    }

    private static EventLine parse(EventLine.Parser parser, byte[] line) {
        try {
            if (line.length > Lines.LONGEST_BYTES) {
                throw new IllegalArgumentException("the line is longer than " + Lines.LONGEST_BYTES + " bytes");
            }
            return parser.parse(line);
        } catch (IllegalArgumentException bad) {
            throw new IllegalArgumentException(advised(String.valueOf(bad.getMessage()), line), bad);
        }
    }

    /** Names the cause where the whole file is in another shape. */
    private static String advised(String cause, byte[] line) {
        String text = new String(line, StandardCharsets.UTF_8).replace("\uFEFF", "").strip();
        if (text.startsWith("[")) {
            return "this is a JSON array, not one object a line; `jq -c '.[]'` converts it";
        }
        if (text.equals("{")) {
            return "an object goes on over several lines; `jq -c .` puts each on one";
        }
        return cause.contains("unknown field")
                ? cause + "; move it into metadata, or leave it out with --ignore"
                : cause;
    }
}
