package dev.hawser.admin;

import dev.hawser.api.EraseOrder;
import dev.hawser.client.HawserClient;
import dev.hawser.client.HawserException;
import dev.hawser.directory.topology.NodeEntry;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.log.Ruling;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.time.Duration;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Has the nodes rid their disks of archived entries, and asks how far they have. Any node may once have held any shard. */
public final class Wipes {
    public static final String WIPE = "wipe";
    public static final String GONE_THROUGH = "gone-through";
    public static final String SETTLE = "settle";
    public static final String RECORD = "purge-record";
    public static final String BEGUN = "purge-begun";
    public static final String LOOK = "purge-look";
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

    /**
     * What a member finds in a shard's log and archive.
     *
     * @param recorded how far a purge has found the removals gone
     * @param objection why that may no longer be so
     */
    public record Look(long recorded, @Nullable String objection) {
        public void write(WireWriter out) {
            out.number(recorded).optional(objection, (text, to) -> to.string(text));
        }

        static Look read(WireReader in) {
            return new Look(in.number(), in.optional(WireReader::string));
        }
    }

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

    /**
     * Waits until each node has ended the uploads and reads of the archive that it has under way, and has then dropped its caches.
     * Returns those that have not, and why.
     *
     * @param asker a number that no other wait has
     */
    public SortedMap<Integer, String> settle(long asker, Deadline deadline) throws InterruptedException {
        SortedMap<Integer, String> left = new TreeMap<>();
        nodes().forEach(node -> left.put(node, ""));
        Deadline silence = new Deadline(SILENCE);
        while (true) {
            Answers<Boolean> answers = admin.callEach(List.copyOf(left.keySet()), SETTLE,
                    new WireWriter().i64(asker).toBytes(), bytes -> WireReader.leading(bytes, WireReader::bool)).join();
            left.putAll(answers.failed());
            answers.given().forEach((node, done) -> left.compute(node,
                    (_, _) -> done ? null : "it has yet to end an upload or a read of the archive"));
            if (left.isEmpty() || (!answers.given().containsValue(false) && silence.hasPassed()) || !deadline.pause()) {
                return left;
            }
        }
    }

    /** Offers the record to each member in turn, of which only the leader takes it. Throws a lasting refusal, or else the last. */
    public static void record(HawserClient client, int shard, List<Integer> members, Ruling record,
            EraseOrder order) {
        byte[] body = order.write(record.write(Shards.write(shard, new WireWriter()))).toBytes();
        for (Iterator<Integer> nodes = members.iterator();;) {
            try {
                client.call(nodes.next(), RECORD, body);
                return;
            } catch (HawserException refusal) {
                if (!refusal.code().isPassing() || !nodes.hasNext()) {
                    throw refusal;
                }
            }
        }
    }

    /** How far a purge has begun, by a majority of the shard's members. Empty if so many do not answer. */
    public static List<Long> begun(HawserClient client, int shard, List<Integer> members) {
        byte[] body = Shards.write(shard, new WireWriter()).toBytes();
        return ofMajority(members,
                node -> client.callAsync(node, BEGUN, body)
                        .thenApply(bytes -> WireReader.leading(bytes, WireReader::number)));
    }

    /**
     * Has a majority of the shard's members look at its archive now. Empty if so many do not answer.
     *
     * @param asker a number that no other look has
     */
    public static List<Look> look(HawserClient client, int shard, List<Integer> members, long asker) {
        byte[] body = Shards.write(shard, new WireWriter()).i64(asker).toBytes();
        return ofMajority(members, node -> awaitLook(client, node, body));
    }

    private static CompletableFuture<Look> awaitLook(HawserClient client, int node, byte[] body) {
        return client.callAsync(node, LOOK, body).thenCompose(bytes -> {
            Look look = new WireReader(bytes).optional(Look::read);
            return look == null ? awaitLook(client, node, body) : CompletableFuture.completedFuture(look);
        });
    }

    private static <T> List<T> ofMajority(List<Integer> members, IntFunction<CompletableFuture<T>> ask) {
        int majority = Shards.majority(members.size());
        Map<Integer, T> given = Answers.until(members, ask, all -> all.size() >= majority, Duration.ZERO).join()
                .given();
        return given.size() >= majority ? List.copyOf(given.values()) : List.of();
    }

    /** For nodes that lack {@link #settle}. Returns those that did not answer, and why. */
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
