package dev.hawser.restore;

import dev.hawser.archive.catalog.Catalog;
import dev.hawser.archive.store.ObjectStore;
import dev.hawser.directory.topology.Era;
import dev.hawser.protocol.crypto.Hash;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Which era of an archive to read. It is the newest, unless the archive has two histories, as when a cluster went on
 * after a drill had restored it. Only the operator knows which of those is real.
 */
public final class EraChoice {
    /** An era's number is the high part of its first term. No shard has so many elections that it reaches the next. */
    private static final int TERM_BITS = 32;

    private EraChoice() {}

    /** 0 for a cluster that was never restored. */
    public static int number(long term) {
        return (int) (term >>> TERM_BITS);
    }

    /** Above every era in the archive. The rest is drawn, so that restores from two copies share no term. */
    static long nextTerm(ObjectStore store, long parent, RandomGenerator random) {
        long newest = Fetch.patiently(() -> Catalog.all(store)).stream().mapToLong(Catalog::era).max().orElse(0);
        return ((number(Math.max(newest, parent)) + 1L) << TERM_BITS) + random.nextLong(1L << (TERM_BITS - 2));
    }

    /** {@code number} is null unless the operator has named one. */
    public static ArchivedDirectory read(ObjectStore store, Hash cluster, @Nullable Integer number) {
        List<Catalog> all = Fetch.patiently(() -> Catalog.all(store));
        if (all.isEmpty()) {
            throw new RestoreException("the archive holds nothing of cluster " + cluster);
        }
        List<Integer> numbers = all.stream().map(each -> number(each.era())).toList();
        if (number != null && !numbers.contains(number)) {
            throw new RestoreException("the archive has no era " + number + ", only " + numbers);
        }
        ArchivedDirectory chosen = ArchivedDirectory
                .read(number == null ? all.getLast() : all.get(numbers.lastIndexOf(number)), cluster);
        if (number == null) {
            all.subList(0, all.size() - 1).forEach(older -> requireEnded(older, chosen));
        }
        return chosen;
    }

    private static void requireEnded(Catalog older, ArchivedDirectory newest) {
        List<Era> line = newest.directory().eras().all();
        Era next = IntStream.range(0, line.size()).filter(at -> (at == 0 ? 0 : line.get(at - 1).term()) == older.era())
                .mapToObj(line::get).findFirst().orElse(null);
        if (next == null || IntStream.range(0, newest.directory().shardCount()).anyMatch(shard -> Fetch.patiently(
                () -> older.certificates(shard).limit(1)
                        .anyMatch(top -> Catalog.through(top) > next.cut(shard).index())))) {
            int last = number(newest.catalog().era());
            throw new RestoreException("the archive has two histories: era " + number(older.era())
                    + " has entries that era " + last + " does not, as when a cluster goes on after a drill."
                    + " Look at each with `hawser archive verify --era N`, and choose one with --era");
        }
    }
}
