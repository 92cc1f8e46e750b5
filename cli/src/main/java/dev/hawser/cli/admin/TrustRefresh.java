package dev.hawser.cli.admin;

import dev.hawser.admin.DirectoryView;
import dev.hawser.admin.Names;
import dev.hawser.api.Retirements;
import dev.hawser.cli.support.CliException;
import dev.hawser.client.Profile;
import dev.hawser.directory.topology.NodeEntry;
import dev.hawser.directory.topology.Topology;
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
        DirectoryView view = admin.directory();
        Profile current = ProfileFile.current(admin, view);
        for (Path file : files) {
            if (Files.notExists(file)) {
                current.save(file);
                continue;
            }
            ProfileFile.update(file, old -> {
                if (!old.cluster().equals(current.cluster())) {
                    throw CliException.failed(file + " is a profile of another cluster");
                }
                // A file that is ahead was just written by another command, or is from before a restore.
                boolean ahead = old.retirements().version() > view.version();
                DirectoryView latest = ahead ? admin.directory() : view;
                requireNoneRevived(file, old.retirements(), latest.topology());
                Profile made = ahead ? ProfileFile.current(admin, latest) : current;
                return new Profile(made.cluster(), made.seeds(), made.roots(), made.certificate(), old.key(),
                        old.authorities(), made.retirements());
            });
        }
        List<String> names = files.stream().map(Path::toString).toList();
        print(new Refreshed(names, view.version()),
                "Wrote " + String.join(", ", names) + ", as of directory version " + view.version() + ".");
    }

    private static void requireNoneRevived(Path file, Retirements known, Topology topology) {
        List<Integer> revived = topology.members().stream().filter(node -> node.keyFloor() < known.keyFloor(node.id()))
                .map(NodeEntry::id).toList();
        if (!revived.isEmpty()) {
            throw CliException.failed(file + " knows as retired the keys that " + Names.nodes(revived)
                    + " may use here, so this may be an old copy of the cluster. If it is the real one, put back or"
                    + " restored, refresh a file that does not exist, and copy the `key` line into it");
        }
    }
}
