package dev.hawser.cli.admin;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.hawser.admin.Provisioning;
import dev.hawser.api.Limits;
import dev.hawser.cli.support.CliException;
import dev.hawser.client.Profile;
import dev.hawser.directory.records.Access;
import dev.hawser.node.config.Quantities;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code credential create}. */
@Command(description = "Create a key for one tenant, for several, for a service that acts for all, or for a role. It is shown only once.")
public final class CredentialCreate extends AdminCommand {
    record Created(String id, String key, String access, List<String> tenants,
            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String expiresAt,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean erase) {}

    @Parameters(paramLabel = "TENANT", description = "The tenants that it reaches.")
    private List<String> named = new ArrayList<>();

    @Option(names = "--tenant", paramLabel = "TENANT", description = "The same as naming TENANT.")
    private List<String> flagged = new ArrayList<>();

    @Option(names = "--all-tenants", description = "Reach every tenant, present and future.")
    private boolean all;

    @Option(names = "--read", description = "Allow reading. With neither this nor --write, both are allowed.")
    private boolean read;

    @Option(names = "--write", description = "Allow appending.")
    private boolean write;

    @Option(names = "--consume", description = "Allow reading, and saving positions and groups, but no appending.")
    private boolean consume;

    @Option(names = "--erase", description = "Also allow erasing streams, for good.")
    private boolean erase;

    @Option(names = "--expires", paramLabel = "TIME", description = "End by itself after this long, such as 12h or 30d.")
    private @Nullable String expires;

    @Option(names = "--admin", description = "Reach every tenant and the cluster's status. Orders also take the authority file.")
    private boolean operator;

    @Option(names = "--provisioner", description = "Create tenants, and manage their keys, quotas and freezes, without the authority. Reads no event.")
    private boolean provisioner;

    @Option(names = "--monitor", description = "See the cluster's status, and nothing of any tenant.")
    private boolean monitor;

    @Option(names = "--label", paramLabel = "TEXT", description = "A note for `credential list`.")
    private String label = "";

    @Option(names = "--out", paramLabel = "FILE", description = "Write a profile that uses the key, ready to hand out.")
    private @Nullable Path out;

    private Access access() {
        if (provisioner || monitor) {
            return provisioner ? Access.PROVISIONER : Access.MONITOR;
        }
        if (consume) {
            return Access.CONSUME;
        }
        return operator ? Access.ADMIN : read == write ? Access.READ_WRITE : read ? Access.READ : Access.WRITE;
    }

    private @Nullable Duration lifetime() {
        try {
            return expires == null ? null : Quantities.duration(expires);
        } catch (IllegalArgumentException malformed) {
            throw CliException.usage("--expires: " + malformed.getMessage());
        }
    }

    private List<String> tenants() {
        return Stream.concat(named.stream(), flagged.stream()).distinct().sorted().toList();
    }

    @Override
    protected void checkUsage() {
        requireUsage(
                Stream.of(!tenants().isEmpty(), all || operator, provisioner, monitor).filter(given -> given)
                        .count() == 1,
                "either name tenants, or give --all-tenants or --admin, or --provisioner, or --monitor");
        requireUsage(!(provisioner || monitor) || !(read || write || consume || erase),
                "a provisioner or monitor neither reads nor writes events");
        requireUsage(!operator || read == write, "an --admin credential both reads and writes");
        requireUsage(!consume || !(write || operator),
                "--consume allows no appending, so leave out --write and --admin");
        Duration lifetime = lifetime();
        requireSound(lifetime == null ? null : Provisioning.lifetimeProblem(lifetime));
        requireSound(label.isEmpty() ? null : Limits.nameProblem("label", label));
        if (out != null) {
            requireUsage(!Files.exists(out), out + " already exists; choose another name");
            Path folder = out.toAbsolutePath().getParent();
            requireUsage(folder != null && Files.isDirectory(folder) && Files.isWritable(folder),
                    "cannot write in " + folder);
        }
    }

    private void requireSound(@Nullable String problem) {
        requireUsage(problem == null, String.valueOf(problem));
    }

    @Override
    protected void run(Admin admin) throws IOException, InterruptedException {
        Access access = access();
        Profile current = ProfileFile.current(admin, admin.directory());
        Provisioning.NewCredential created = admin.provisioning().createCredential(access, tenants(), label,
                lifetime(), erase);
        if (out != null) {
            current.withKey(created.key()).save(out);
        }
        String end = Objects.toString(created.expires(), null);
        printRow(new Created(created.id(), created.key(), CredentialList.name(access), tenants(), end, erase),
                "Created credential " + created.id() + (end == null ? "" : " (expires " + end + ")")
                        + (out == null ? ". Its key: " + created.key() : " in " + out));
    }
}
