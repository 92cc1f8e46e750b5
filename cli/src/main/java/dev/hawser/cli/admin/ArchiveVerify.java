package dev.hawser.cli.admin;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.hawser.archive.store.ObjectStore;
import dev.hawser.cli.archive.CutReport;
import dev.hawser.cli.archive.StoreOptions;
import dev.hawser.cli.archive.Survey;
import dev.hawser.cli.proofs.TrustRoots;
import dev.hawser.cli.support.CliException;
import dev.hawser.cli.support.HawserCommand;
import dev.hawser.cli.support.Terminal;
import dev.hawser.proof.TrustRoot;
import dev.hawser.protocol.archive.ArchiveLocation;
import dev.hawser.protocol.crypto.Hash;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code archive verify}. */
@Command(description = "Check every byte of the archive, with no node's help, and show where a restore would end. It changes nothing.")
public final class ArchiveVerify extends HawserCommand {
    record Result(boolean valid, @JsonUnwrapped CutReport archive) {}

    @Parameters(paramLabel = "URL", arity = "0..1", description = "A folder, or s3://BUCKET/PREFIX (default: ask the cluster where its archive is).")
    private @Nullable String named;

    @Option(names = "--archive", paramLabel = "URL", description = "The same.")
    private @Nullable String url;

    @Option(names = "--trust", paramLabel = "ROOT", description = "The cluster's trust.root, as for `hawser verify` (default: the profile).")
    private @Nullable String trust;

    @Mixin
    private StoreOptions stores = new StoreOptions();

    @Mixin
    private Survey survey = new Survey();

    @Override
    protected void run() throws IOException, InterruptedException {
        AdminCommand.requireUsage(named == null || url == null, "name the archive once");
        AdminCommand.requireUsage(trust != null || hasProfile(),
                "say whose archive to check, with --trust ROOT or --profile FILE");
        TrustRoot root = TrustRoots.of(trust == null ? profilePath().toString() : trust);
        Hash cluster = TrustRoots.clusterOf(root);
        CutReport report;
        try (ObjectStore store = stores.open(location(), cluster)) {
            report = CutReport
                    .of(survey.cuts(survey.directory(store, cluster, terminal()), root.retirements(), terminal()));
        }
        if (json()) {
            print(new Result(report.problems().isEmpty(), report), "");
        }
        report.lines().stream().skip(1).forEach(this::say);
        if (!report.problems().isEmpty()) {
            report.problems().stream().skip(1).forEach(problem -> say(Terminal.printable(problem)));
            throw CliException.failed("the archive does not verify: " + CutReport.firstOf(report.problems()));
        }
        say("Verified: " + (survey.isQuick() ? "the newest state of " : "") + report.summary()
                + ". An archive can hide its newest objects; --expect compares it with a receipt or an export.");
    }

    private ArchiveLocation location() throws IOException {
        String given = named == null ? url : named;
        if (given != null) {
            return stores.location(given);
        }
        AdminCommand.requireUsage(!stores.namesServer(), "an endpoint or a region goes with s3://BUCKET/PREFIX");
        try (Admin admin = Admin.connect(profilePath())) {
            return ArchiveStatusCommand.requireLocation(admin.status());
        } catch (CliException down) {
            throw down.isPassing()
                    ? CliException.usage("the cluster cannot say where its archive is, so name it with --archive URL: "
                            + down.getMessage())
                    : down;
        }
    }
}
