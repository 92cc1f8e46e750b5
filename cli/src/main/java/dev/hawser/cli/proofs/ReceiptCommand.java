package dev.hawser.cli.proofs;

import dev.hawser.cli.support.CliException;
import dev.hawser.cli.support.HawserCommand;
import dev.hawser.client.HawserClient;
import dev.hawser.files.OwnerOnly;
import dev.hawser.proof.Receipt;
import dev.hawser.proof.ReceiptJson;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(description = "Get proof that one event was committed, which anyone can check offline with 'hawser verify'.")
public final class ReceiptCommand extends HawserCommand {
    @Parameters(index = "0", paramLabel = "TENANT", description = "The tenant's name.")
    String tenant = "";

    @Parameters(index = "1", paramLabel = "STREAM", description = "The stream's name.")
    String stream = "";

    @Parameters(index = "2", paramLabel = "VERSION", arity = "0..1", description = "The event's version.")
    @Nullable
    Long version;

    @Option(names = "--id", paramLabel = "ID", description = "The event's id, instead of its version.")
    @Nullable
    String id;

    @Option(names = "--out", paramLabel = "FILE", description = "Write the receipt to this new file (default: standard output).")
    @Nullable
    Path out;

    @Override
    protected void run() throws IOException {
        if ((version == null) == (id == null) || (version != null && version < 1)) {
            throw CliException.usage("name the event by its VERSION, from 1, or by --id");
        }
        if (out != null && Files.isRegularFile(out) && Files.size(out) > 0) {
            throw CliException.failed(out + " already exists; choose another --out, or delete it");
        }
        try (HawserClient client = connect(Duration.ofSeconds(20))) {
            String text = id == null
                    ? client.receipt(tenant, stream, Objects.requireNonNull(version))
                    : client.receipt(tenant, stream, id);
            Receipt receipt = ReceiptJson.decode(text.getBytes(StandardCharsets.UTF_8));
            receipt.verify(TrustRoots.ofProfile(profilePath()));
            if (out == null) {
                terminal().println(text);
            } else {
                OwnerOnly.write(out, text + "\n");
                print(Map.of("file", out.toString(), "version", receipt.version()),
                        "Wrote the receipt for version " + receipt.version() + " to " + out + ".");
            }
        }
    }
}
