package dev.hawser.restore;

import dev.hawser.archive.catalog.Catalog;
import dev.hawser.archive.catalog.Fetch;
import dev.hawser.archive.catalog.StoreGate;
import dev.hawser.archive.store.ObjectStore;
import dev.hawser.directory.Directory;
import dev.hawser.directory.topology.Era;
import dev.hawser.peer.gate.Proofs;
import dev.hawser.peer.gate.Rejection;
import dev.hawser.peer.message.Delta;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.log.EventBatch;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which era of an archive to read. It is the newest, unless the archive has two histories, as when a cluster went on
 * after a drill had restored it. Only the operator knows which of those is real.
 */
public final class EraChoice {
    private EraChoice() {}

    /** 0 for a cluster that was never restored. */
    public static int number(long term) {
        return (int) (term >>> Era.TERM_BITS);
    }

    /** Above every era in the archive. The rest is drawn, so that restores from two copies share no term. */
    static long nextTerm(ObjectStore store, long parent, RandomGenerator random) {
        long newest = Fetch.patiently(() -> Catalog.all(store)).stream().mapToLong(Catalog::era).max().orElse(0);
        return ((number(Math.max(newest, parent)) + 1L) << Era.TERM_BITS) + random.nextLong(1L << (Era.TERM_BITS - 2));
    }

    /** One whose genesis is lost counts if its directory proves it, since every era's genesis is the same. */
    private static List<Catalog> eras(ObjectStore store, Hash cluster) {
        List<Catalog> named = Fetch.patiently(() -> Catalog.all(store));
        return named.isEmpty()
                ? named
                : Fetch.patiently(() -> Catalog.begun(store)).stream().filter(era -> named.contains(era)
                        || DirectoryBranches.read(era, cluster).stream()
                                .anyMatch(each -> each.directory().eras().term() == era.era()))
                        .toList();
    }

    /** Throws {@link RestoreException} if the era is not there, or if the choice leaves two histories. */
    public static ArchivedDirectory read(ObjectStore store, Hash cluster, HistoryChoice choice) {
        List<Catalog> all = eras(store, cluster);
        if (all.isEmpty()) {
            throw new RestoreException("the archive holds nothing of cluster " + cluster);
        }
        List<Integer> numbers = all.stream().map(each -> number(each.era())).toList();
        int number = Objects.requireNonNullElse(choice.era(), numbers.getLast());
        if (!numbers.contains(number)) {
            throw new RestoreException("the archive has no era " + number + ", only " + numbers);
        }
        // Restores from two copies of an archive have the same number.
        List<ArchivedDirectory> branches = all.stream().filter(each -> number(each.era()) == number)
                .flatMap(each -> DirectoryBranches.read(each, cluster).stream()).toList();
        ArchivedDirectory chosen = among(branches, choice);
        if (chosen.directory().eras().term() != chosen.catalog().era()) {
            throw new RestoreException("the archive has only a part of the directory of era " + number
                    + (chosen.damage() == null ? "" : " (" + chosen.damage() + ")"));
        }
        if (choice.era() == null) {
            // The operator who restored the running cluster has already passed over those that did not lead to it.
            boolean runs = choice.live() != null
                    && chosen.directory().hasApplied(Shards.DIRECTORY, choice.live().directory())
                    && choice.live().directory().term() >= chosen.catalog().era();
            all.stream().filter(each -> number(each.era()) != number && (!runs || line(chosen).contains(each)))
                    .forEach(older -> requireEnded(older, chosen));
        }
        return chosen;
    }

    /** One era's directory, for a recovery to apply. It throws as {@link #read} does. */
    public static List<Delta> deltas(Catalog era, Hash cluster) {
        return read(era.store(), cluster, new HistoryChoice(number(era.era()), List.of(), null)).deltas();
    }

    /** The directories of the eras that were passed over for an earlier one. */
    public static Stream<Directory> later(ArchivedDirectory chosen) {
        return eras(chosen.catalog().store(), chosen.directory().cluster()).stream()
                .filter(each -> number(each.era()) > number(chosen.catalog().era()))
                .flatMap(each -> {
                    try {
                        return DirectoryBranches.read(each, chosen.directory().cluster()).stream();
                    } catch (RestoreException damaged) {
                        return Stream.empty(); // That may be why it was passed over.
                    }
                })
                .map(ArchivedDirectory::directory);
    }

    /**
     * Keys decide nothing here: a cluster that was put back to before a rotation looks just like a thief's copy from
     * then.
     */
    private static ArchivedDirectory among(List<ArchivedDirectory> branches, HistoryChoice choice) {
        List<HistoryChoice.Branch<ArchivedDirectory>> rivals = new ArrayList<>();
        Map<Catalog, @Nullable String> damage = new HashMap<>();
        for (Catalog catalog : branches.stream().map(ArchivedDirectory::catalog).distinct().toList()) {
            List<ArchivedDirectory> own = branches.stream().filter(each -> each.catalog().equals(catalog)).toList();
            Directory first = own.getFirst().directory();
            int floor = own.stream().mapToInt(each -> each.directory().authorityFloor()).max().orElseThrow();
            Recoveries recoveries = Recoveries.read(
                    StoreGate.among(catalog, first, new Proofs(first), others(own.getFirst(), own)),
                    catalog, Shards.DIRECTORY, own.stream().map(ArchivedDirectory::history).toList(),
                    record -> record.authority() >= floor
                            && own.stream().map(each -> new Proofs(each.directory()).check(record))
                                    .noneMatch(Rejection.BAD_SIGNATURE::equals));
            damage.put(catalog, recoveries.damage());
            recoveries.all().filter(recovery -> !own.stream()
                    .allMatch(each -> Recoveries.surelyKeeps(recovery, each.history(), each.directory().position())))
                    .forEach(recovery -> rivals.add(recoveries.branch(recovery,
                            own.stream().map(each -> each.keptBy(recovery))
                                    .max(Comparator.comparingLong(each -> each.directory().version())).orElseThrow())));
        }
        if (branches.size() + rivals.size() == 1) {
            return branches.getFirst().orDamagedBy(damage.get(branches.getFirst().catalog()));
        }
        HistoryChoice.Chosen<ArchivedDirectory> chosen = choice.among("the directory",
                Stream.concat(branches.stream().map(each -> branch(each, branches, choice.live())), rivals.stream())
                        .toList());
        ArchivedDirectory taken = chosen.history().orDamagedBy(damage.get(chosen.history().catalog()));
        return new ArchivedDirectory(taken.catalog(), taken.directory(), taken.deltas(), taken.listed(), taken.damage(),
                chosen.note(), others(taken, branches));
    }

    private static List<Directory> others(ArchivedDirectory one, List<ArchivedDirectory> all) {
        return all.stream().map(ArchivedDirectory::directory).filter(other -> !other.equals(one.directory())).toList();
    }

    private static HistoryChoice.Branch<ArchivedDirectory> branch(ArchivedDirectory archived,
            List<ArchivedDirectory> all, HistoryChoice.@Nullable Live live) {
        Directory directory = archived.directory();
        List<Directory> others = others(archived, all);
        long time = archived.deltas().stream().flatMap(delta -> delta.entries().stream())
                .filter(entry -> others.stream()
                        .noneMatch(other -> entry.position().equals(other.position(entry.index()))))
                .flatMap(entry -> entry.body() instanceof EventBatch records
                        ? Stream.of(records.timeMillis())
                        : Stream.empty())
                .max(Long::compare).orElse(HistoryChoice.UNDATED);
        boolean doubted = others.stream().anyMatch(other -> archived.signers().anyMatch(new Proofs(other)::isRetired));
        return new HistoryChoice.Branch<>(archived, archived.history(), directory.position(), time,
                (time == HistoryChoice.UNDATED
                        ? "no record since the fork"
                        : "last record of " + HistoryChoice.time(time)) + ", last order: "
                        + (directory.audit().isEmpty() ? "none" : directory.audit().getLast().summary()),
                doubted, live != null && live.directory().equals(directory.position(live.directory().index())));
    }

    /** The catalogs of a directory's era and of those that led to it, newest first. */
    static List<Catalog> line(ArchivedDirectory archived) {
        return Stream.concat(Stream.of(0L), archived.directory().eras().all().stream().map(Era::term))
                .map(term -> new Catalog(archived.catalog().store(), term)).toList().reversed();
    }

    private static void requireEnded(Catalog older, ArchivedDirectory newest) {
        Directory directory = newest.directory();
        List<Catalog> line = line(newest).reversed();
        int at = line.indexOf(older);
        if (at < 0
                || Parting.of(line.get(at + 1), directory.eras().all().get(at), directory).wentOn(older, directory)) {
            int last = number(newest.catalog().era());
            throw new RestoreException("the archive has two histories: era " + number(older.era())
                    + " has entries that era " + last + " does not, as when a cluster goes on after a drill."
                    + " Look at each with `hawser archive verify --era N`, and choose one with --era");
        }
    }
}
