package dev.hawser.cli.admin;

import dev.hawser.node.config.TrustFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code trust export}. */
@Command(description = "Write the current ca.pem and crl.pem, for HTTPS callers, and trust.root, for `verify --trust`. They refuse removed nodes and retired keys, and hold no secret.")
public final class TrustExport extends AdminCommand {
    record Exported(List<String> files, long directoryVersion, List<Integer> nodesToRotate) {}

    @Option(names = "--out", paramLabel = "DIR", required = true, description = "The folder to write them in. Earlier ones are replaced.")
    private Path out = Path.of("");

    @Override
    protected void run(Admin admin) throws IOException {
        Files.createDirectories(out);
        TrustFiles.Written written = TrustFiles.write(out, admin, terminal());
        List<String> files = TrustFolder.FILES.stream().map(name -> out.resolve(name).toString()).toList();
        print(new Exported(files, written.version(), written.nodesToRotate()),
                "Wrote " + String.join(", ", files) + ", as of directory version " + written.version() + ".");
    }
}
