package dev.hawser.lab.bench.features;

import dev.hawser.api.Limits;
import dev.hawser.cli.admin.Admin;
import dev.hawser.cli.support.Folders;
import dev.hawser.cli.support.HawserCommand;
import dev.hawser.cli.support.JdkHttps;
import dev.hawser.client.Profile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(description = "Time each feature through Java, HTTP and the command, small and large, on an idle cluster. Checks every answer.")
public final class FeaturesCommand extends HawserCommand {
    @Option(names = "--megabytes", paramLabel = "MB", description = "The size of a large read (default: 400).")
    int megabytes = 400;

    @Option(names = "--bytes", paramLabel = "N", description = "The size of each event in a large read (default: 2048).")
    int bytes = 2048;

    @Option(names = "--only", paramLabel = "TEXT", description = "Time only the rows whose feature or size has this text, such as MB.")
    String only = "";

    @Option(names = "--millis", paramLabel = "MS", description = "Repeat each use for this long, and at least once (default: 1500).")
    int millis = 1500;

    @Override
    protected void run() throws IOException, InterruptedException, GeneralSecurityException {
        int many = requireRange("--megabytes", megabytes, 2, 800) * 1_000_000
                / requireRange("--bytes", bytes, 100, Limits.APPEND_BYTES);
        Timings timings = new Timings(Duration.ofMillis(requireRange("--millis", millis, 0, 60_000)),
                only, terminal()::progress);
        Profile profile = Profile.load(profilePath());
        Path scratch = Files.createTempDirectory("hawser-features-");
        try (Admin admin = Admin.connect(profilePath())) {
            String address = admin.directory().topology().members().getFirst().spec().http();
            new Features(admin, new HttpUser(JdkHttps.tls(profile).getSocketFactory(), address, profile.key()),
                    new CommandUser(launcher(), profilePath(), scratch.resolve("output")), timings)
                    .timeAll(many, bytes, scratch);
        } finally {
            Folders.delete(scratch);
        }
        print(Map.of("timings", timings.all()), timings.markdown());
    }

    /** The script that started this process, which chooses the JVM's flags. */
    private static List<String> launcher() {
        return List.of(System.getProperty("hawser.launcher", "hawser"));
    }
}
