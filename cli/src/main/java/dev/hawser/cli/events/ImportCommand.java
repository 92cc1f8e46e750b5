package dev.hawser.cli.events;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.hawser.admin.Names;
import dev.hawser.api.Limits;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.cli.support.CliException;
import dev.hawser.cli.support.HawserCommand;
import dev.hawser.cli.support.Terminal;
import dev.hawser.client.HawserClient;
import dev.hawser.client.HawserException;
import dev.hawser.client.Importer;
import dev.hawser.client.OutcomeUnknownException;
import dev.hawser.node.http.EventLines;
import dev.hawser.node.http.Lines;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ForkJoinPool;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(description = "Append the events of a JSON Lines file, each stream's in order. It is safe to interrupt, and to run again.")
public final class ImportCommand extends HawserCommand {
    record Imported(long events, long written, long skipped,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) long positionSaves) {}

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
        try (InputStream in = isPiped() ? terminal().in() : Files.newInputStream(file)) {
            Lines lines = new Lines(!isPiped() && Files.isRegularFile(file) ? in : new SlowInput(in));
            EventLines events = new EventLines(lines, ignored, "--ignore", ForkJoinPool.commonPool());
            if (check) {
                check(events);
                return;
            }
            try (HawserClient client = connect(Duration.ofSeconds(Math.min(timeout, 10)))) {
                Importer importer = new Importer(client, patience);
                importer.onProgress(new ImportProgress(terminal(), importer, lines, isPiped() ? 0 : Files.size(file)));
                load(events, importer);
            }
        }
    }

    private boolean isPiped() {
        return file.toString().equals("-");
    }

    private void load(EventLines lines, Importer importer) throws IOException, InterruptedException {
        long positionSaves;
        try {
            positionSaves = lines.store(importer);
        } catch (Importer.RefusedException refusal) {
            throw CliException.of(refusal.failure().code(),
                    inFile() + EventLines.explain(refusal) + "Put that right, and run the command again");
        } catch (OutcomeUnknownException stuck) {
            throw CliException.unknown("the import could not go on: " + stuck.getMessage()
                    + ". Run the command again, which skips what is stored");
        } catch (HawserException stopped) {
            throw CliException.of(stopped.code(), stopped.failure().message()
                    + ". Run the command again from the first line, which skips what is stored");
        }
        wrote("every line is stored");
        long events = importer.written() + importer.skipped();
        print(new Imported(events, importer.written(), importer.skipped(), positionSaves),
                "Imported " + Names.count(events, "event")
                        + ": " + importer.written() + " written, " + importer.skipped() + " already there."
                        + (positionSaves == 0
                                ? ""
                                : " Left out " + Names.count(positionSaves, "save")
                                        + " of positions, since imported events get new places in the log."));
    }

    private String inFile() {
        return isPiped() ? "" : file + ", ";
    }

    private void check(EventLines lines) throws IOException {
        long events = 0;
        long bad = 0;
        long last = 0;
        for (EventLines.Line line; bad < MOST_NAMED && (line = lines.next()) != null;) {
            last = line.number();
            String problem = problem(line);
            if (problem == null) {
                events += line instanceof EventLines.Good ? 1 : 0;
            } else {
                bad++;
                terminal().note(Terminal.printable(inFile() + "line " + last + ": " + problem));
                exitFailed();
                if (line instanceof EventLines.Bad fatal && fatal.endsFile()) {
                    break;
                }
            }
        }
        print(new Checked(events, bad),
                Names.count(events, "event") + " and " + Names.count(bad, "bad line") + " through line " + last + ".");
    }

    private static @Nullable String problem(EventLines.Line line) {
        return switch (line) {
            case EventLines.Bad bad -> bad.cause();
            case EventLines.PositionSave _ -> null;
            case EventLines.Good good -> {
                Reply.Failure refusal = Limits.check(new Request.Append("", good.tenant(), good.stream(),
                        Request.Append.ANY_VERSION, List.of(good.event())));
                yield refusal != null ? refusal.message() : Limits.nameProblem("tenant name", good.tenant());
            }
        };
    }
}
