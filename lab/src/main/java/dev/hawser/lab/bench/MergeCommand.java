package dev.hawser.lab.bench;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import dev.hawser.cli.support.CliException;
import dev.hawser.cli.support.HawserCommand;
import dev.hawser.cli.support.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(description = "Combine the result files of a run's parts into one report.")
public final class MergeCommand extends HawserCommand {
    @Parameters(paramLabel = "FILE", arity = "1..*", description = "What 'bench --out' wrote, one for each part.")
    List<Path> files = new ArrayList<>();

    @Option(names = "--timeline", description = "Also report each second.")
    boolean timeline;

    @Override
    protected void run() throws IOException {
        TreeMap<Integer, Measurement> parts = new TreeMap<>();
        Measurement.Run run = read(files.getFirst()).run();
        for (Path file : files) {
            Measurement part = read(file);
            if (!part.run().equals(run)) {
                throw CliException.usage(file + " and " + files.getFirst() + " are from different runs: "
                        + Json.write(part.run()) + " and " + Json.write(run));
            }
            if (parts.put(part.part(), part) != null) {
                throw CliException.usage(file + " repeats part " + part.part());
            }
        }
        List<Integer> missing = IntStream.rangeClosed(1, run.parts()).filter(part -> !parts.containsKey(part)).boxed()
                .toList();
        if (!missing.isEmpty()) {
            throw CliException.usage("the run has " + run.parts() + " parts, and these are missing: " + missing);
        }
        Report report = Report.of(List.copyOf(parts.values()), timeline);
        print(report, ReportText.of(report));
        if (report.failed()) {
            exitFailed();
        }
    }

    private static Measurement read(Path file) throws IOException {
        try {
            return Json.MAPPER.readerFor(Measurement.class)
                    .with(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
                    .readValue(Files.readAllBytes(file));
        } catch (JacksonException e) {
            throw CliException.usage(file + " is not a file that 'bench --out' wrote: " + e.getOriginalMessage());
        }
    }
}
