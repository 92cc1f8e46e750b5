package dev.hawser.admin;

import dev.hawser.directory.topology.NodeEntry;
import dev.hawser.protocol.Shards;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Has the nodes rid their disks of archived entries, and asks how far they have. Any node may once have held any shard. */
public final class Wipes {
    public static final String WIPE = "wipe";
    public static final String GONE_THROUGH = "gone-through";
    public static final String GONE_FROM_STORE = "gone-from-store";
    public static final String DROP_CACHES = "drop-caches";
    private static final Duration POLL = Duration.ofMillis(500);
    /** A node may be restarting. */
    private static final Duration SILENCE = Duration.ofSeconds(10);
    /** A member's stored run may go on past the last volume, and is trimmed only whole. */
    private static final Duration FLUSH_AGAIN = Duration.ofSeconds(20);

    /**
     * What the nodes say.
     *
     * @param through by shard, the index through which no node that answered has an entry in any file
     * @param silent the nodes that did not answer
     */
    public record Gone(Map<Integer, Long> through, Set<Integer> silent) {}

    private record Wait(String reason, boolean needsFlush) {}

    private final AdminClient admin;

    public Wipes(AdminClient admin) {
        this.admin = admin;
    }

    /**
     * Waits until each shard's entries through its index have left every node that answers. The nodes go on if it is interrupted.
     *
     * @param flush archives those shards
     * @param goOn is told what is awaited, and says whether to wait longer
     * @return the nodes that are not done, and why
     */
    public SortedMap<Integer, String> wipe(Map<Integer, Long> through, Runnable flush, Predicate<String> goOn)
            throws InterruptedException {
        byte[] body = write(through);
        flush.run();
        long flushedAt = System.nanoTime();
        long allHeardAt = flushedAt;
        while (true) {
            // Even one that was done, since a move may have given it a copy from one that was not.
            Answers<Wait> answers = admin.callEach(nodes(), WIPE, body,
                    bytes -> WireReader.leading(bytes, in -> new Wait(in.string(), in.bool()))).join();
            SortedMap<Integer, String> left = new TreeMap<>();
            answers.given().forEach((node, wait) -> left.put(node, wait.reason));
            left.values().removeIf(String::isEmpty);
            long now = System.nanoTime();
            allHeardAt = answers.failed().isEmpty() ? now : allHeardAt;
            boolean isOver = left.isEmpty() && (answers.failed().isEmpty() || now - allHeardAt > SILENCE.toNanos());
            left.putAll(answers.failed());
            if (isOver || !goOn.test("waiting for node " + left.firstKey() + ": " + left.get(left.firstKey()))) {
                return left;
            }
            if (answers.given().values().stream().anyMatch(Wait::needsFlush)
                    && now - flushedAt > FLUSH_AGAIN.toNanos()) {
                flush.run();
                flushedAt = System.nanoTime();
            }
            Thread.sleep(POLL);
        }
    }

    /** Has the nodes forget the archive's pages that they hold in memory. Returns those that did not answer, and why. */
    public SortedMap<Integer, String> dropCaches() {
        return new TreeMap<>(admin.callEach(nodes(), DROP_CACHES, bytes -> bytes).join().failed());
    }

    public Gone goneThrough(Collection<Integer> shards) {
        byte[] body = new WireWriter().list(List.copyOf(new TreeSet<>(shards)), Shards::write).toBytes();
        Answers<Map<Integer, Long>> answers = admin.callEach(nodes(), GONE_THROUGH, body,
                bytes -> WireReader.leading(bytes, in -> read(in, shards.size()))).join();
        Map<Integer, Long> least = new TreeMap<>();
        shards.forEach(shard -> least.put(shard,
                answers.given().values().stream().mapToLong(each -> each.getOrDefault(shard, 0L)).min().orElse(0)));
        return new Gone(least, answers.failed().keySet());
    }

    /** How far a shard's members find a finished purge of their own log in the store. */
    public Answers<Long> goneFromStore(int shard, List<Integer> members) {
        return admin.callEach(members, GONE_FROM_STORE, Shards.write(shard, new WireWriter()).toBytes(),
                bytes -> WireReader.leading(bytes, WireReader::number)).join();
    }

    private List<Integer> nodes() {
        return admin.directory().join().topology().members().stream().map(NodeEntry::id).toList();
    }

    /** Encodes an index for each of some shards. */
    public static byte[] write(Map<Integer, Long> indexes) {
        return new WireWriter().list(List.copyOf(indexes.entrySet()),
                (each, out) -> Shards.write(each.getKey(), out).number(each.getValue())).toBytes();
    }

    public static Map<Integer, Long> read(WireReader in, int most) {
        return in.list(most, from -> Map.entry(Shards.read(from), from.number())).stream()
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, Math::max));
    }
}
