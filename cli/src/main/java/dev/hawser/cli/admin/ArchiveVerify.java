package dev.hawser.cli.admin;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.hawser.admin.ArchiveSummary;
import dev.hawser.admin.ClusterStatus;
import dev.hawser.admin.Deadline;
import dev.hawser.admin.Names;
import dev.hawser.admin.NodeArchive;
import dev.hawser.archive.store.ObjectStore;
import dev.hawser.cli.archive.ClusterComparison;
import dev.hawser.cli.archive.CutReport;
import dev.hawser.cli.archive.StoreOptions;
import dev.hawser.cli.archive.Survey;
import dev.hawser.cli.proofs.TrustRoots;
import dev.hawser.cli.support.CliException;
import dev.hawser.cli.support.HawserCommand;
import dev.hawser.cli.support.Terminal;
import dev.hawser.client.HawserException;
import dev.hawser.proof.TrustRoot;
import dev.hawser.protocol.archive.ArchiveLocation;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.restore.HistoryChoice;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code archive verify}. */
@Command(description = "Check every byte of the archive, and show where a restore would end. It needs no node, but compares the archive with a cluster that is using it. It changes nothing.")
public final class ArchiveVerify extends HawserCommand {
    record Result(boolean valid, String place, @JsonUnwrapped CutReport archive) {}

    /**
     * The archive to check.
     *
     * @param live what the cluster that uses it says, or null
     * @param gap why that is not of every shard, or null
     */
    private record Source(ArchiveLocation location, HistoryChoice.@Nullable Live live, @Nullable String gap) {}

    private static final Duration ELECTIONS = Duration.ofSeconds(10);

    @Parameters(paramLabel = "URL", arity = "0..1", description = "A folder, or s3://BUCKET/PREFIX (default: ask the cluster where its archive is).")
    private @Nullable String named;

    @Option(names = "--archive", paramLabel = "URL", description = "The same.")
    private @Nullable String url;

    @Option(names = "--trust", paramLabel = "ROOT", description = "The cluster's trust.root, as for `hawser verify` (default: the profile).")
    private @Nullable String trust;

    @Option(names = "--part", paramLabel = "I/N", description = "Check only part I of N of the shards, from 1/N on, so that N machines can share the work.")
    private @Nullable String part;

    @Mixin
    private StoreOptions stores = new StoreOptions();

    @Mixin
    private Survey survey = new Survey();

    @Override
    protected void run() throws IOException, InterruptedException {
        AdminCommand.requireUsage(named == null || url == null, "name the archive once");
        AdminCommand.requireUsage(trust != null || hasProfile(),
                "say whose archive to check, with --trust ROOT or --profile FILE");
        IntPredicate shards = shardsOfPart();
        TrustRoot root = TrustRoots.of(trust == null ? profilePath().toString() : trust);
        Hash cluster = TrustRoots.clusterOf(root);
        String given = named == null ? url : named;
        AdminCommand.requireUsage(given != null || !stores.namesServer(),
                "an endpoint or a region goes with s3://BUCKET/PREFIX");
        Source source = given == null ? clustersOwn() : named(stores.location(given));
        CutReport report;
        try (ObjectStore store = stores.open(source.location, cluster)) {
            HistoryChoice choice = survey.choice(source.live);
            ClusterComparison comparison = source.live == null ? null : new ClusterComparison(source.live, store);
            Survey.Found found = survey.cuts(survey.directory(source.location, store, cluster, choice, terminal()),
                    root.retirements(),
                    choice, shards, terminal());
            report = CutReport.of(found, comparison == null ? doubts(found) : comparison.lacking(found));
        }
        if (json()) {
            print(new Result(report.problems().isEmpty(), source.location.toString(), report), "");
        }
        report.lines().stream().skip(1).forEach(this::say);
        if (!report.problems().isEmpty()) {
            report.problems().stream().skip(1).forEach(problem -> say(Terminal.printable(problem)));
            throw CliException.failed("the archive does not verify: " + CutReport.firstOf(report.problems()));
        }
        say("Verified: " + (survey.isQuick() ? "the newest state of " : "") + report.summary()
                + (part == null ? "" : " of part " + part)
                + (survey.isIncremental() ? ", relying on --since for the older volumes" : "")
                + (source.live != null && source.gap == null
                        ? (survey.isQuick()
                                ? ", as far as the cluster has archived"
                                : ", and all that the cluster has archived") + (part == null ? "." : " of that part.")
                        : ". It was not compared with a running cluster, and an archive can hide its newest objects;"
                                + " --expect compares it with a receipt or an export."));
    }

    /** With no cluster to compare it with, a thief could have written such an end. */
    private static List<String> doubts(Survey.Found found) {
        return found.doubted().isEmpty()
                ? List.of()
                : List.of("retired keys signed the end of " + Names.shards(found.doubted())
                        + ", so a restore would need --accept-retired-keys");
    }

    private IntPredicate shardsOfPart() {
        Matcher numbers = Pattern.compile("([1-9][0-9]{0,5})/([1-9][0-9]{0,5})").matcher(part == null ? "1/1" : part);
        String usage = "--part takes I/N with I from 1 to N, such as 2/8";
        AdminCommand.requireUsage(numbers.matches(), usage);
        int own = Integer.parseInt(numbers.group(1));
        int parts = Integer.parseInt(numbers.group(2));
        AdminCommand.requireUsage(own <= parts, usage);
        return shard -> shard % parts == own - 1;
    }

    private Source clustersOwn() throws IOException, InterruptedException {
        try {
            Source source = ask();
            if (source.live != null && source.gap != null) {
                throw CliException
                        .failed(source.gap + ", so nobody can say how far each shard is archived: see `hawser status`,"
                                + " or name the archive with --archive URL");
            }
            return source;
        } catch (CliException down) {
            throw down.isPassing()
                    ? CliException.usage("the cluster cannot say where its archive is, so name it with --archive URL: "
                            + down.getMessage())
                    : down;
        }
    }

    /** The cluster may be gone, or use another place, and an auditor has no way to ask it. */
    private Source named(ArchiveLocation location) throws IOException, InterruptedException {
        try {
            Source own = trust == null ? ask() : null;
            return own != null && own.location.equals(location) ? own : new Source(location, null, null);
        } catch (CliException | HawserException noAnswer) {
            return new Source(location, null, null);
        }
    }

    static HistoryChoice.Live live(Admin admin, ClusterStatus status) {
        return new HistoryChoice.Live(admin.evidence().position(status.directory().version()).orElseThrow(),
                ArchiveSummary.of(status).shards().values().stream()
                        .collect(Collectors.toMap(NodeArchive.Shard::shard, NodeArchive.Shard::archived)));
    }

    private Source ask() throws IOException, InterruptedException {
        try (Admin admin = Admin.connect(profilePath())) {
            ClusterStatus status = admin.status();
            ArchiveLocation location = ArchiveStatusCommand.requireLocation(status);
            Deadline deadline = new Deadline(ELECTIONS);
            while (!ArchiveSummary.of(status).isWhole() && deadline.pause()) {
                status = admin.status();
            }
            ArchiveSummary archive = ArchiveSummary.of(status);
            return new Source(location, survey.namesAnother(archive.era())
                    ? null
                    : live(admin, status),
                    archive.isWhole() ? null : archive.whyNotWhole());
        }
    }
}
