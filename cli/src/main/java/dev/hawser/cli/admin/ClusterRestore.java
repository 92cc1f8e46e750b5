package dev.hawser.cli.admin;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.hawser.admin.Names;
import dev.hawser.admin.pki.Authority;
import dev.hawser.archive.store.ObjectStore;
import dev.hawser.cli.archive.CutReport;
import dev.hawser.cli.archive.StoreOptions;
import dev.hawser.cli.archive.Survey;
import dev.hawser.cli.cluster.ClusterInitCommand;
import dev.hawser.cli.cluster.NewMachines;
import dev.hawser.cli.support.CliException;
import dev.hawser.cli.support.HawserCommand;
import dev.hawser.cli.support.Terminal;
import dev.hawser.client.Profile;
import dev.hawser.directory.Directory;
import dev.hawser.directory.accounts.RuleBook;
import dev.hawser.directory.records.Access;
import dev.hawser.directory.records.Credential;
import dev.hawser.directory.topology.NodeSpec;
import dev.hawser.node.config.Bundle;
import dev.hawser.node.config.ClusterFounder;
import dev.hawser.node.config.ClusterRestorer;
import dev.hawser.protocol.archive.ArchiveLocation;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.restore.ArchivedDirectory;
import dev.hawser.restore.Cut;
import dev.hawser.restore.EraChoice;
import dev.hawser.restore.ErasuresPastCut;
import dev.hawser.restore.HistoryChoice;
import dev.hawser.restore.Restored;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code cluster restore}. */
@Command(description = "Make a lost cluster anew from its archive, on new nodes. It takes the old admin profile, with its authority.")
public final class ClusterRestore extends HawserCommand {
    record Result(@JsonUnwrapped CutReport archive, int newEra, String profile, List<ClusterInitCommand.Placed> nodes,
            List<CredentialList.Listed> credentials) {}

    private static final int MOST_CREDENTIALS_SHOWN = 50;

    @Option(names = "--archive", paramLabel = "URL", required = true, description = "A folder, or s3://BUCKET/PREFIX. The restored cluster goes on writing to it, so give a drill a copy.")
    private String url = "";

    @Option(names = "--accept-loss", description = "Required, except for a drill: whatever had not reached the archive is lost for good, and the old nodes are retired.")
    private boolean acceptLoss;

    @Option(names = "--cut-at-damage", order = 923, description = "End a shard before its first damaged or missing volume, and lose all after it, instead of refusing.")
    private boolean cutAtDamage;

    @Option(names = "--give-up-shard", paramLabel = "N", order = 923, description = "Let --cut-at-damage keep nothing of this shard, whose damage is from before its last purge. May be repeated.")
    private List<Integer> givenUp = new ArrayList<>();

    @Option(names = "--accept-retired-keys", order = 924, description = "Take an end that only keys which have since been retired have signed. Whoever holds those could have written it.")
    private boolean acceptRetiredKeys;

    @Option(names = "--drill", description = "Rehearse on a copy of the archive. None of the real cluster's files trusts the drill's nodes or proofs.")
    private boolean drill;

    @Option(names = "--replace-running", order = 925, description = "Restore although the old cluster still answers. All that it acknowledges from now on is lost.")
    private boolean replaceRunning;

    @Mixin
    private NewMachines target = new NewMachines();

    @Mixin
    private StoreOptions stores = new StoreOptions();

    @Mixin
    private Survey survey = new Survey();

    private final Set<Integer> namedAsRunning = new HashSet<>();

    @Override
    protected void run() throws IOException, InterruptedException {
        AdminCommand.requireUsage(!(drill && replaceRunning),
                "a drill replaces nothing, so leave out --replace-running");
        AdminCommand.requireUsage(acceptLoss || drill,
                "a restore loses whatever had not reached the archive, and retires the old"
                        + " nodes. `hawser archive verify --archive URL` shows where it ends; then pass --accept-loss");
        ArchiveLocation location = stores.location(url);
        target.check();
        HistoryChoice choice = survey.choice(null);
        Profile admin = Profile.load(profilePath());
        List<Authority> held = new AuthoritySecrets(profilePath()).read();
        Hash cluster = Hash.parse(admin.cluster());
        try (ObjectStore store = stores.open(location, cluster)) {
            ArchivedDirectory archived = survey.directory(location, store, cluster, choice, terminal());
            ClusterRestorer restorer = new ClusterRestorer(archived, admin, held, drill);
            Profile holder = Authority.asHolder(admin, held);
            requireRightKind(archived, location, store, holder);
            List<NodeSpec> machines = target.machines(archived.directory().topology().active().size());
            Survey.Found found = survey.cuts(archived, admin.retirements(), choice, terminal());
            CutReport report = CutReport.of(found, List.of());
            report.lines().stream().skip(1).forEach(this::say);
            requireRestorable(found);
            List<ErasuresPastCut> erasures = Survey.erasuresPast(found, admin.retirements(), choice);

            // Reading the archive can take hours, in which the old machines may have come back.
            requireRightKind(archived, location, store, holder);
            terminal().progress("signing the new era");
            Restored restored = target.write(() -> restorer.restore(target.folder(), machines,
                    machine -> target.settingsOf(machine, machines.size()), found.cuts(), erasures, location,
                    Admin.actor()));
            for (NodeSpec node : restored.directory().topology().active()) {
                stores.giveCredentials(new Bundle(ClusterFounder.bundleFolder(target.folder(), node.id())));
            }
            if (target.isLocal()) {
                target.start(terminal()::progress);
            }
            erasures.forEach(this::report);
            report(report, restored.directory(), location);
        }
    }

    /** Keeps a drill from harming the real cluster, and from being taken for it. */
    private void requireRightKind(ArchivedDirectory archived, ArchiveLocation location, ObjectStore store,
            Profile admin) {
        List<Directory> real = Stream.concat(Stream.of(archived.directory()), EraChoice.later(archived))
                .filter(era -> !isOfDrill(era)).toList();
        if (drill && real.stream().map(Directory::archive).anyMatch(place -> mayBeSamePlace(location, place)
                || (place != null && stores.isSameStore(store, location, place, archived.directory().cluster())))) {
            throw CliException.failed("nothing was restored: " + location + " is where the real cluster keeps its"
                    + " archive, and a drill would write to it. Copy it to another folder or prefix, and pass that");
        } else if (!drill && isOfDrill(archived.directory())) {
            throw CliException.failed("nothing was restored: a drill has written to this archive. Pass the real"
                    + " archive, or --era N for an era from before the drill, or --drill for another drill");
        } else if (!drill && !replaceRunning) {
            real.forEach(era -> requireStopped(new ReplacedCluster(admin, era.topology())));
        }
    }

    private void requireStopped(ReplacedCluster old) {
        if (old.mayStillServe()) {
            throw CliException.failed("nothing was restored: a majority of the old cluster's directory, or of a shard,"
                    + " still answers. To rehearse, pass --drill and a copy of the archive. To replace that cluster,"
                    + " stop its nodes first, or pass --replace-running");
        } else if (namedAsRunning.addAll(old.answering())) {
            terminal().note("hawser: the old cluster still runs on " + Names.nodes(old.answering())
                    + ". Stop it there, and keep the disks, which may have more than the archive.");
        }
    }

    /** A link or a second mount gives a folder another name, and a server has many. */
    static boolean mayBeSamePlace(ArchiveLocation one, @Nullable ArchiveLocation other) {
        try {
            return other != null && (one.url().equals(other.url())
                    || (!one.isS3() && !other.isS3() && Files.isSameFile(Path.of(one.url()), Path.of(other.url()))));
        } catch (IOException notOnThisMachine) {
            return false;
        }
    }

    private static boolean isOfDrill(Directory directory) {
        return !directory.topology().drillAuthorities().isEmpty();
    }

    private void requireRestorable(Survey.Found found) {
        if (!found.damage().isEmpty() && !cutAtDamage) {
            throw CliException.failed("the archive is damaged, so nothing was restored: "
                    + CutReport.firstOf(found.damage())
                    + ". Put the objects back, or pass --cut-at-damage to end at the"
                    + " cuts before them"
                    + (survey.isQuick()
                            ? ""
                            : ", or --quick to keep what follows old damage, which then fails to read"));
        }
        List<Integer> emptied = found.cuts().stream().filter(Cut::isEmptied).map(Cut::shard)
                .filter(shard -> !givenUp.contains(shard)).toList();
        if (!emptied.isEmpty()) {
            throw CliException.failed(
                    "nothing was restored: no cut can be before a purge, so --cut-at-damage would keep nothing of "
                            + Names.shards(emptied) + ". Put the objects back"
                            + (survey.isQuick() ? "" : ", or pass --quick instead to keep all but the damaged events")
                            + ", or add --give-up-shard N to lose a whole shard");
        }
        if (!found.lacking().isEmpty()) {
            throw CliException.failed("nothing was restored: " + CutReport.firstOf(found.lacking())
                    + ". Find the missing objects, or leave out --expect to lose those entries");
        }
        if (!found.doubted().isEmpty() && !acceptRetiredKeys) {
            throw CliException.failed("nothing was restored: retired keys signed the end of "
                    + Names.shards(found.doubted()) + ", and whoever holds those could have written it. If they were"
                    + " not stolen, or proofs kept elsewhere agree with these cuts, pass --accept-retired-keys");
        }
        found.damage().forEach(each -> terminal().note("hawser: cut short: " + Terminal.printable(each)));
    }

    private void report(ErasuresPastCut past) {
        KeptErasures.report(past.shard(), past.kept(), terminal());
        if (!past.unkept().isEmpty()) {
            terminal()
                    .note("hawser: in " + Names.shards(List.of(past.shard())) + " " + Terminal.printable(past.unkept())
                            + ". Repeat those that were yours, before you give clients the new authority.");
        }
    }

    private void report(CutReport report, Directory directory, ArchiveLocation location) {
        List<CredentialList.Listed> credentials = directory.credentials().stream()
                .filter(each -> each.access() != Access.REVOKED)
                .sorted(Comparator.comparing((Credential each) -> !each.tenants().isEmpty()))
                .map(CredentialList::listed)
                .toList();
        List<ClusterInitCommand.Placed> nodes = ClusterInitCommand.placed(directory.topology().active(),
                target.folder());
        Path profile = ClusterFounder.adminProfile(target.folder()).toAbsolutePath().normalize();
        int era = EraChoice.number(directory.eras().term());

        List<String> lines = new ArrayList<>(List.of("", "A revocation after that is lost. Review these "
                + Names.count(credentials.size(), "credential") + ", which work again:"));
        credentials.stream().limit(MOST_CREDENTIALS_SHOWN)
                .forEach(each -> lines.add("  " + Terminal.printable(each.line())));
        if (credentials.size() > MOST_CREDENTIALS_SHOWN) {
            lines.add("  and " + (credentials.size() - MOST_CREDENTIALS_SHOWN) + " more: `hawser credential list`");
        }
        if (directory.rules().isExpiryPaused()) {
            lines.add("Also, " + RuleBook.PAUSED + ".");
        }
        lines.addAll(List.of("", "Restored " + report.summary() + " as era " + era + ", on "
                + Names.nodes(nodes.stream().map(ClusterInitCommand.Placed::id).toList())
                + (drill ? ". This is a drill, and the real cluster is unchanged." : ". Every old node is retired.")));
        lines.add((target.isLocal() ? "" : ClusterInitCommand.instructions(nodes) + stores.reminder(location))
                + (drill
                        ? "Only its own admin files, ca.pem and trust.root work with it."
                        : "It has a new authority: back up its admin files, update clients with `hawser trust refresh`,"
                                + " and hand out the new ca.pem and trust.root.")
                + " To use the cluster:\n"
                + "  export HAWSER_PROFILE=" + Terminal.shellWord(profile));
        print(new Result(report, era, profile.toString(), nodes, credentials), String.join("\n", lines));
    }
}
