package dev.hawser.archive.catalog;

import dev.hawser.archive.store.StoreException;
import dev.hawser.directory.Directory;
import dev.hawser.directory.topology.Genesis;
import dev.hawser.peer.gate.Proofs;
import dev.hawser.peer.message.Delta;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.Entry;
import dev.hawser.wire.WireWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** Every history of the directory that one era's catalog proves, from the genesis on. */
public final class DirectoryTree {
    public record Branch(Directory directory, List<Delta> deltas) {}

    private static final int AT_ONCE = 32;
    private static final int SMALL_BYTES = 512 << 10;

    private final Catalog catalog;
    private final Genesis genesis;
    private final BiPredicate<Directory, Delta> mayFollow;
    private final List<Branch> branches = new ArrayList<>();
    private final List<Delta> unplaced = new ArrayList<>();
    private final Map<Catalog.Part, String> unreadable = new HashMap<>();
    private final long listed;

    /**
     * Throws {@link StoreException} if the store fails.
     *
     * @param mayFollow what the reader asks of a delta, besides that the directory before it accepts it
     */
    public DirectoryTree(Catalog catalog, Genesis genesis, BiPredicate<Directory, Delta> mayFollow) {
        this.catalog = catalog;
        this.genesis = genesis;
        this.mayFollow = mayFollow;
        branches.add(new Branch(new Directory(genesis), new ArrayList<>()));
        List<Catalog.Part> parts = Fetch.patiently(catalog::directory);
        listed = parts.stream().mapToLong(Catalog.Part::last).max().orElse(0);
        // Of two checkpoints on one entry, only the earlier members' can prove their handover.
        fetch(parts).stream().sorted(Comparator.comparingLong(DirectoryTree::last)
                .thenComparingInt(delta -> delta.checkpoint().body().generation())).forEach(this::place);
    }

    /** Never empty. */
    public List<Branch> branches() {
        return branches;
    }

    /** The greatest version that the catalog named. */
    public long listed() {
        return listed;
    }

    private static long last(Delta delta) {
        return delta.entries().getLast().index();
    }

    private boolean extend(Branch branch, Delta delta) {
        return mayFollow.test(branch.directory, delta) && branch.directory.apply(delta).advanced()
                && branch.deltas.add(delta);
    }

    private static String mark(Delta delta) {
        WireWriter out = new WireWriter();
        delta.write(out);
        return Catalog.mark(List.of(out.toBytes()));
    }

    /** Packs come first, so that an object whose name shows it to repeat a delta of one need not be read. */
    private List<Delta> fetch(List<Catalog.Part> parts) {
        List<Delta> deltas = new ArrayList<>();
        Set<String> seen = new HashSet<>();
        Queue<Catalog.Part> left = new ArrayDeque<>(
                parts.stream().sorted(Comparator.comparingLong(each -> each.first() - each.last())).toList());
        while (!left.isEmpty()) {
            List<Catalog.Part> some = takeSome(left, seen);
            Map<Catalog.Part, List<Delta>> together = some.size() < 2
                    ? Map.of()
                    : catalog.deltas(some, genesis.cluster());
            for (Catalog.Part part : some) {
                List<Delta> held = together.containsKey(part)
                        ? together.get(part)
                        : Fetch.unlessDamaged(() -> catalog.deltas(part, genesis.cluster()),
                                damage -> unreadable.put(part, damage));
                if (held != null) {
                    held.stream().filter(delta -> seen.add(mark(delta))).forEach(deltas::add);
                    seen.add(part.mark());
                }
            }
        }
        unreadable.keySet().removeIf(part -> seen.contains(part.mark()));
        return deltas;
    }

    /** The next that are still needed, and that can be fetched together: they are small, and none may repeat another. */
    private static List<Catalog.Part> takeSome(Queue<Catalog.Part> left, Set<String> seen) {
        List<Catalog.Part> some = new ArrayList<>();
        for (Catalog.Part next; some.size() < AT_ONCE && (next = left.peek()) != null; left.remove()) {
            Catalog.Part part = next;
            if (seen.contains(part.mark())) {
                continue;
            } else if (some.stream().anyMatch(other -> !isSmall(other) || !isSmall(part)
                    || (other.first() <= part.last() && part.first() <= other.last()))) {
                break;
            }
            some.add(part);
        }
        return some;
    }

    private static boolean isSmall(Catalog.Part part) {
        return part.item().size() > 0 && part.item().size() <= SMALL_BYTES;
    }

    private void place(Delta delta) {
        if (branches.stream().anyMatch(branch -> branch.directory.holds(delta))
                || branches.stream().anyMatch(branch -> extend(branch, delta))) {
            return;
        }
        for (Branch trunk : branches) {
            Branch fork = before(trunk, delta);
            if (fork != null && extend(fork, delta)) {
                branches.add(fork);
                return;
            }
        }
        unplaced.add(delta);
    }

    /** A copy of a branch as it was where a delta leaves it, or null if the delta does not start on it. */
    private @Nullable Branch before(Branch trunk, Delta delta) {
        Entry leaving = delta.entries().stream()
                .dropWhile(entry -> entry.position().equals(trunk.directory.position(entry.index()))).findFirst()
                .orElse(null);
        LogPosition shared = leaving == null || leaving.index() < 1
                ? null
                : trunk.directory.position(leaving.index() - 1);
        if (leaving == null || shared == null || !leaving.follows(shared)) {
            return null;
        }
        Branch copy = new Branch(new Directory(genesis), new ArrayList<>());
        trunk.deltas.stream().takeWhile(each -> last(each) <= shared.index()).forEach(each -> extend(copy, each));
        return copy;
    }

    /** Why a branch may end too soon, or null. A longer one must not hide that, nor that another has lost its start. */
    public @Nullable String damage(Directory directory) {
        Map.Entry<Catalog.Part, String> beyond = unreadable.entrySet().stream()
                .filter(each -> each.getKey().last() > directory.version())
                .min(Comparator.comparingLong(each -> each.getKey().first())).orElse(null);
        if (beyond != null || branches.stream().allMatch(branch -> branch.directory.version() < listed)) {
            return "the directory has a gap after version " + directory.version() + ", and goes on to " + listed
                    + (beyond == null ? "" : " (" + beyond.getValue() + ")");
        }
        Proofs proofs = new Proofs(directory);
        return unplaced.stream().filter(delta -> proofs.check(delta.checkpoint()) == null).findFirst()
                .map(delta -> "keys in force signed version " + last(delta)
                        + " of a history of the directory whose earlier versions are missing")
                .orElse(null);
    }
}
