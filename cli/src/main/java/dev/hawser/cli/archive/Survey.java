package dev.hawser.cli.archive;

import dev.hawser.admin.Names;
import dev.hawser.api.Retirements;
import dev.hawser.archive.catalog.Catalog;
import dev.hawser.archive.catalog.Fetch;
import dev.hawser.archive.store.ObjectStore;
import dev.hawser.cli.proofs.ProofFiles;
import dev.hawser.cli.support.CliException;
import dev.hawser.cli.support.Parallel;
import dev.hawser.cli.support.Terminal;
import dev.hawser.directory.Directory;
import dev.hawser.directory.accounts.Tenant;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.archive.ArchiveLocation;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.restore.ArchivedDirectory;
import dev.hawser.restore.Cut;
import dev.hawser.restore.CutFinder;
import dev.hawser.restore.EraChoice;
import dev.hawser.restore.ErasuresPastCut;
import dev.hawser.restore.ForkException;
import dev.hawser.restore.HistoryChoice;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Reads an archive with no cluster's help, for {@code archive verify} and for a restore. */
public final class Survey {
    /**
     * What the archive proves.
     *
     * @param damage what it names and cannot give
     * @param lacking what {@code --expect} proves, and it does not have
     * @param doubted the shards, perhaps with the directory, whose ends rest on retired keys
     */
    public record Found(ArchivedDirectory archived, List<Cut> cuts, boolean volumesAreChecked, List<String> damage,
            List<String> lacking,
            List<Integer> doubted) {}

    /** What one check of a volume holds at most: the volume, its rows and the tables that it merges. */
    private static final long HEAP_BYTES_EACH = 96 << 20;
    private static final int MOST_AT_ONCE = 32;

    @Option(names = "--expect", paramLabel = "FILE", order = 920, description = "A receipt or an export that was kept elsewhere. Fail unless the archive has all that it proves. May be repeated.")
    private List<Path> expected = new ArrayList<>();

    @Option(names = "--quick", order = 921, description = "Check only each shard's newest state, and not every volume.")
    private boolean quick;

    @Option(names = "--since", paramLabel = "FILE", order = 921, description = "The output of an earlier `archive verify --json`. Do not read again the volumes that it checked. May be repeated.")
    private List<Path> since = new ArrayList<>();

    @Option(names = "--era", paramLabel = "N", order = 922, description = "Which era to read, if an older one went on. Each restore begins the next, from 0.")
    private @Nullable Integer era;

    @Option(names = "--history", paramLabel = "NAME", order = 922, description = "Which branch to follow where a shard or the directory forks: a name from the refusal, or `newest` for the one written to last. May be repeated.")
    private List<String> histories = new ArrayList<>();

    /** The bases that {@code --since} vouches for. */
    private Set<Hash> audited = Set.of();

    public static Survey quick() {
        Survey survey = new Survey();
        survey.quick = true;
        return survey;
    }

    public boolean isQuick() {
        return quick;
    }

    public boolean isIncremental() {
        return !audited.isEmpty();
    }

    /** Whether the operator may have asked for another history than that of a cluster in this era. */
    public boolean namesAnother(int running) {
        return !histories.isEmpty() || (era != null && era != running);
    }

    /** {@code live} is what the running cluster says, or null. */
    public HistoryChoice choice(HistoryChoice.@Nullable Live live) {
        if (!histories.stream().allMatch(name -> name.matches(HistoryChoice.NEWEST + "|[0-9a-f]{16}"))) {
            throw CliException
                    .usage("--history takes " + HistoryChoice.NEWEST + ", or the 16 digits that name a branch");
        }
        return new HistoryChoice(era, histories, live);
    }

    /** For an archive whose place the operator may have named. */
    public ArchivedDirectory directory(ArchiveLocation place, ObjectStore store, Hash cluster, HistoryChoice choice,
            Terminal terminal) throws IOException {
        audited = EarlierChecks.bases(since, cluster, place, terminal);
        return directory(store, cluster, choice, terminal).foundAt(place);
    }

    public ArchivedDirectory directory(ObjectStore store, Hash cluster, HistoryChoice choice, Terminal terminal) {
        terminal.progress("reading the directory");
        return EraChoice.read(store, cluster, choice);
    }

    /** {@code known} are the retirements that the operator's own files show. */
    public Found cuts(ArchivedDirectory archived, Retirements known, HistoryChoice choice, Terminal terminal)
            throws IOException, InterruptedException {
        return cuts(archived, known, choice, _ -> true, terminal);
    }

    /** The same for only some shards. */
    public Found cuts(ArchivedDirectory archived, Retirements known, HistoryChoice choice, IntPredicate wanted,
            Terminal terminal)
            throws IOException, InterruptedException {
        Map<Path, ProofFiles.Proved> proved = new LinkedHashMap<>();
        for (Path file : expected) {
            proved.put(file, ProofFiles.read(file, archived.directory().cluster()));
        }
        if (known.version() > archived.directory().version()) {
            terminal.note("hawser: warning: your trust root has seen version " + known.version()
                    + " of the directory, and the archive ends at " + archived.directory().version());
        }
        Cut[] cuts = new Cut[archived.directory().shardCount()];
        List<Integer> shards = IntStream.range(0, cuts.length).filter(wanted).boxed().toList();
        AtomicLong bytes = new AtomicLong();
        AtomicLong done = new AtomicLong();
        Runnable progress = () -> terminal
                .progress(
                        "checked " + done + " of " + Names.count(shards.size(), "shard") + ", "
                                + Sizes.of(bytes.get()));
        CutFinder finder = new CutFinder(archived, known, choice, !quick, audited, more -> {
            bytes.addAndGet(more);
            progress.run();
        });
        SortedMap<Integer, ForkException> forks = new ConcurrentSkipListMap<>();
        Parallel.forEach(atOnce(), shards, shard -> {
            try {
                cuts[shard] = finder.find(shard);
            } catch (ForkException fork) {
                forks.put(shard, fork);
            }
            done.incrementAndGet();
            progress.run();
        });
        if (!forks.isEmpty()) {
            forks.values().stream().skip(1).forEach(fork -> terminal.note("hawser: " + fork.fork()));
            throw forks.firstEntry().getValue();
        }

        List<String> lacking = new ArrayList<>();
        proved.forEach((file, proof) -> lacking(proof, archived.directory(), finder, cuts)
                .forEach(what -> lacking.add(file + " proves " + what)));
        List<Cut> found = shards.stream().map(shard -> cuts[shard]).toList();
        return new Found(archived, found, !quick, Stream.concat(Stream.ofNullable(archived.damage()), found.stream()
                .filter(cut -> cut.damage() != null).map(cut -> "shard " + cut.shard() + ": " + cut.damage())).toList(),
                lacking, Stream.concat(Stream.of(Shards.DIRECTORY).filter(_ -> archived.signersRetired(known)),
                        found.stream().filter(Cut::signersRetired).map(Cut::shard)).toList());
    }

    /** By shard. */
    public static List<ErasuresPastCut> erasuresPast(Found found, Retirements known, HistoryChoice choice)
            throws IOException, InterruptedException {
        CutFinder finder = new CutFinder(found.archived, known, choice, false, _ -> {});
        List<Catalog> eras = Fetch.patiently(() -> Catalog.all(found.archived.catalog().store()));
        SortedMap<Integer, ErasuresPastCut> past = new ConcurrentSkipListMap<>();
        Parallel.forEach(atOnce(), found.cuts, cut -> past.put(cut.shard(), finder.erasuresPast(cut, eras)));
        return List.copyOf(past.values());
    }

    private static int atOnce() {
        return Math.clamp(Runtime.getRuntime().maxMemory() / HEAP_BYTES_EACH, 1, MOST_AT_ONCE);
    }

    private static List<String> lacking(ProofFiles.Proved proof, Directory directory, CutFinder finder, Cut[] cuts) {
        List<String> lacking = new ArrayList<>();
        proof.lastAppends().forEach((shard, last) -> {
            if (cuts[shard] != null && !finder.holds(cuts[shard], last)) {
                long end = cuts[shard].end().index();
                lacking.add("entry " + last.index() + " of shard " + shard + ", and the archive "
                        + (end < last.index() ? "ends at entry " + end : "has another entry there"));
            } else if (cuts[shard] != null) {
                Stream.ofNullable(finder.damageOf(cuts[shard], proof.firstIndex(), last.index()))
                        .forEach(damage -> lacking
                                .add("entry " + last.index() + " of shard " + shard + ", and " + damage));
            }
        });
        // Events are reached by their tenant's id, which one that is made again does not have.
        Tenant tenant = directory.tenant(proof.tenant().tenant());
        if (tenant == null || !tenant.id().equals(proof.tenant().id())) {
            lacking.add("tenant " + proof.tenant().tenant() + ", and the archive's directory "
                    + (tenant == null ? "ends before it was made" : "has another of that name"));
        }
        return lacking;
    }
}
