package dev.hawser.cli.admin;

import dev.hawser.cli.support.CliException;
import dev.hawser.client.Profile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code trust refresh}. */
@Command(description = "Give profiles the current authority, retirements and seeds. Each keeps its key. A file that does not exist is made with no key, for a service that adds its own.")
public final class TrustRefresh extends AdminCommand {
    record Refreshed(List<String> profiles, long directoryVersion) {}

    @Parameters(paramLabel = "FILE", arity = "1..*", description = "The profiles to rewrite or make.")
    private List<Path> files = new ArrayList<>();

    @Override
    protected void run(Admin admin) throws IOException {
        Profile current = admin.profile().withRetirements(ProfileFile.currentRetirements(admin)).withKey("");
        for (Path file : files) {
            if (Files.notExists(file)) {
                current.save(file);
                continue;
            }
            ProfileFile.update(file, old -> {
                if (!old.cluster().equals(current.cluster())) {
                    throw CliException.failed(file + " is a profile of another cluster");
                }
                return new Profile(current.cluster(), current.seeds(), current.roots(), current.certificate(),
                        old.key(),
                        old.authorities(), old.retirements()).withRetirements(current.retirements());
            });
        }
        List<String> names = files.stream().map(Path::toString).toList();
        long version = current.retirements().version();
        print(new Refreshed(names, version),
                "Wrote " + String.join(", ", names) + ", as of directory version " + version + ".");
    }
}
