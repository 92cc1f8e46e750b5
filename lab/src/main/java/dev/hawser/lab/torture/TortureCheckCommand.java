package dev.hawser.lab.torture;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(description = "Check saved histories against every promise. The files of several load machines are checked as one.")
public final class TortureCheckCommand extends VerdictCommand {
    @Parameters(paramLabel = "FILE", arity = "1..*", description = "History files.")
    List<Path> files = List.of();

    @Option(names = "--skew", paramLabel = "MS", defaultValue = "100", description = "How far apart the load machines' clocks may be (default: ${DEFAULT-VALUE}).")
    int skewMillis;

    @Override
    protected void run() throws IOException {
        require(skewMillis >= 0, "--skew cannot be negative");
        require(files.stream().map(file -> file.toAbsolutePath().normalize()).distinct().count() == files.size(),
                "a file is named twice");
        judge(files, Duration.ofMillis(skewMillis));
    }
}
