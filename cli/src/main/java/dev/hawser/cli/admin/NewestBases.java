package dev.hawser.cli.admin;

import dev.hawser.admin.ArchiveSummary;
import dev.hawser.admin.ClusterStatus;
import dev.hawser.admin.Names;
import dev.hawser.archive.catalog.Catalog;
import dev.hawser.archive.purge.PurgeSite;
import dev.hawser.archive.store.ObjectStore;
import dev.hawser.cli.archive.ClusterComparison;
import dev.hawser.cli.archive.CutReport;
import dev.hawser.cli.archive.Survey;
import dev.hawser.cli.proofs.TrustRoots;
import dev.hawser.cli.support.CliException;
import dev.hawser.cli.support.Terminal;
import dev.hawser.proof.TrustRoot;
import dev.hawser.protocol.archive.Base;
import dev.hawser.restore.Cut;
import dev.hawser.restore.EraChoice;
import dev.hawser.restore.HistoryChoice;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The newest base of each of some shards, as the archive itself proves it, in the history that a running cluster is in. */
final class NewestBases {
    private NewestBases() {}

    /**
     * Leaves out a shard with nothing archived. It fails on any doubt, since objects are deleted on its word.
     *
     * @param mayAskAgain whether to return null instead, if a shard's signers have just left it or retired their keys
     */
    static PurgeSite.@Nullable Archived read(Admin admin, ClusterStatus status, ObjectStore store, TrustRoot root,
            Set<Integer> shards,
            boolean mayAskAgain, Terminal terminal)
            throws IOException, InterruptedException {
        int era = ArchiveSummary.of(status).era();
        for (Catalog other : Catalog.all(store)) {
            if (EraChoice.number(other.era()) > era) {
                throw CliException.failed(
                        "another cluster has been restored from this archive since, so only that one may purge it;"
                                + " if you have deleted that cluster for good, move genesis/" + other.name()
                                + "-* and eras/" + other.name() + " out of the archive");
            }
        }
        HistoryChoice.Live live = ArchiveVerify.live(admin, status);
        HistoryChoice choice = new HistoryChoice(era, List.of(), live);
        ClusterComparison comparison = new ClusterComparison(live, store);
        Survey survey = Survey.quick();
        Survey.Found found = survey.cuts(survey.directory(store, TrustRoots.clusterOf(root), choice, terminal),
                root.retirements(), choice, shards::contains, terminal);
        List<String> problems = new ArrayList<>(found.damage());
        problems.addAll(comparison.lacking(found));
        if (!found.doubted().isEmpty() && mayAskAgain) {
            return null;
        } else if (!found.doubted().isEmpty()) {
            problems.add("retired keys signed the end of " + Names.shards(found.doubted()));
        }
        if (!problems.isEmpty()) {
            throw CliException.failed("the archive does not verify: " + CutReport.firstOf(problems));
        }
        NavigableMap<Integer, Base> byShard = new TreeMap<>();
        found.cuts().stream().flatMap(cut -> Stream.ofNullable(cut.certified())).map(Cut.Certified::base)
                .forEach(base -> byShard.put(base.shard(), base));
        return new PurgeSite.Archived(found.archived().directory(), byShard);
    }
}
