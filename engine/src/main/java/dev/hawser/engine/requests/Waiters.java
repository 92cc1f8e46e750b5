package dev.hawser.engine.requests;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Matches one shard's new entries with those who wait for them, at a cost that does not grow with the other waiters. Until a
 * waiter is woken, no entry through {@link #passed} is for it, so its feed may skip them all. For one thread.
 */
public final class Waiters<W> {
    public static final long ALL_TENANTS = 0;
    /** About the longest that a request takes from its scan to its wait. A later one scans again. */
    private static final long MEMORY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** A stream of this name or, unless it is exact, whose name begins so. It must not be {@link #isEverything everything}. */
    public record Interest(long owner, String name, boolean exact) {
        public boolean isEverything() {
            return owner == ALL_TENANTS && name.isEmpty();
        }

        private boolean mayWant(Commit commit) {
            List<String> streams = commit.streams();
            return (owner == ALL_TENANTS || owner == commit.owner()) && (streams == null
                    || streams.stream().anyMatch(stream -> exact ? stream.equals(name) : stream.startsWith(name)));
        }
    }

    private record Remembered(Commit commit, long at) {}

    /** With the index after which each waits. */
    private final Map<Interest, Map<W, Long>> waiters = new LinkedHashMap<>();
    private final BitSet prefixLengths = new BitSet();
    /** How many interests in a prefix have each hash, so that a name's other prefixes need not be made. */
    private final Map<Long, Integer> prefixHashes = new HashMap<>();
    /** By owner, how many interests name streams. */
    private final Map<Long, Integer> byName = new ConcurrentHashMap<>();
    /** The tenants' entries after {@link #forgotten}, through {@link #passed}. */
    private final Deque<Remembered> recent = new ArrayDeque<>();
    private long forgotten;
    private long passed;

    /** Begins after an index. */
    public Waiters(long after) {
        forgotten = after;
        passed = after;
    }

    public long passed() {
        return passed;
    }

    /** Whether it is worth reading which streams this owner's entries have. From any thread. */
    public boolean needsStreams(long owner) {
        return byName.containsKey(owner) || byName.containsKey(ALL_TENANTS);
    }

    /** Returns false, and adds nothing, if an entry that has already been passed may be for it. */
    public boolean add(W waiter, Interest interest, long after) {
        if (after < forgotten || (after < passed && recent.reversed().stream().map(Remembered::commit)
                .takeWhile(commit -> commit.index() > after).anyMatch(interest::mayWant))) {
            return false;
        }
        waiters.computeIfAbsent(interest, _ -> {
            countNames(interest, 1);
            return new LinkedHashMap<>();
        }).put(waiter, after);
        if (!interest.exact) {
            prefixLengths.set(interest.name.length());
        }
        return true;
    }

    public void remove(W waiter, Interest interest) {
        Map<W, Long> alike = waiters.get(interest);
        if (alike != null && alike.remove(waiter) != null && alike.isEmpty()) {
            waiters.remove(interest);
            countNames(interest, -1);
        }
    }

    private static long extend(long hash, int character) {
        return (Long.rotateLeft(hash, 29) + character) * 0x9E3779B97F4A7C15L;
    }

    private void countNames(Interest interest, int more) {
        if (!interest.exact) {
            prefixHashes.merge(
                    interest.name.chars().asLongStream().reduce(interest.owner,
                            (hash, next) -> extend(hash, (int) next)),
                    more,
                    (count, _) -> count + more == 0 ? null : count + more);
        }
        if (!interest.name.isEmpty()) {
            byName.merge(interest.owner, more, (count, _) -> count + more == 0 ? null : count + more);
        }
    }

    boolean isEmpty() {
        return waiters.isEmpty();
    }

    List<W> all() {
        return waiters.values().stream().flatMap(alike -> alike.keySet().stream()).toList();
    }

    /** Takes the entries that follow {@link #passed}. {@code wake} must remove its waiter, and is called just before its entry is passed. */
    public void pass(Commit.Batch batch, long now, Consumer<W> wake) {
        while (!recent.isEmpty() && now - recent.getFirst().at > MEMORY_NANOS) {
            forgotten = recent.removeFirst().commit.index();
        }
        for (Commit commit : batch.commits()) {
            passed = commit.index() - 1;
            for (Interest interest : interestsIn(commit)) {
                Map<W, Long> alike = waiters.get(interest);
                if (alike != null) {
                    alike.entrySet().stream().filter(each -> each.getValue() < commit.index()).map(Map.Entry::getKey)
                            .toList().forEach(wake);
                }
            }
            recent.add(new Remembered(commit, now));
        }
        passed = batch.through();
    }

    private List<Interest> interestsIn(Commit commit) {
        List<String> streams = commit.streams();
        if (streams == null) {
            // Some may have begun to wait for a stream while the entry was being passed over unread.
            return needsStreams(commit.owner())
                    ? waiters.keySet().stream().filter(interest -> interest.mayWant(commit)).toList()
                    : List.of(new Interest(commit.owner(), "", false));
        }
        List<Interest> interests = new ArrayList<>();
        for (String stream : streams) {
            for (long owner : List.of(commit.owner(), ALL_TENANTS)) {
                interests.add(new Interest(owner, stream, true));
                addPrefixes(owner, stream, interests);
            }
        }
        return interests;
    }

    private void addPrefixes(long owner, String stream, List<Interest> interests) {
        long hash = owner;
        for (int length = 0; length <= stream.length() && length < prefixLengths.length(); length++) {
            hash = length == 0 ? hash : extend(hash, stream.charAt(length - 1));
            if (prefixLengths.get(length) && prefixHashes.containsKey(hash)) {
                interests.add(new Interest(owner, stream.substring(0, length), false));
            }
        }
    }
}
