package dev.hawser.archive.pages;

import dev.hawser.archive.store.StoreException;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/** What was last used, up to a size. Safe from any thread. */
public final class PageCache {
    /** Behind a store that hangs, a reader must go on to a call of its own, which has its deadline. */
    private static final long TURN_MILLIS = 1000;

    private static final int OFFERS_A_PLACE = 32;
    private static final int PASSING_PAGES = 64;

    private record Held(Object value, int bytes) {}

    private final long capacity;
    private final Map<Object, Held> held = new LinkedHashMap<>(16, 0.75f, true);
    /** The last few that found no place, since an append asks for its pages more than once. They still die young. */
    private final SequencedMap<Object, Object> passing = new LinkedHashMap<>();
    private final Map<Object, Lock> turns = new ConcurrentHashMap<>();
    private long bytes;
    private int offers;

    public PageCache(long capacity) {
        this.capacity = capacity;
    }

    long capacity() {
        return capacity;
    }

    public synchronized @Nullable Object get(Object key) {
        Held found = held.get(key);
        return found == null ? passing.get(key) : found.value;
    }

    public synchronized void put(Object key, Object value, int weight) {
        remove(key);
        held.put(key, new Held(value, weight));
        bytes += weight;
        for (Iterator<Held> oldest = held.values().iterator(); bytes > capacity;) {
            bytes -= oldest.next().bytes;
            oldest.remove();
        }
    }

    /** For one of very many pages that are wanted at random. Few get into a full cache, or they would drive out those that lead to them. */
    synchronized void offer(Object key, Object value, int weight) {
        if (bytes + weight <= capacity || ++offers % OFFERS_A_PLACE == 0) {
            put(key, value, weight);
        } else if (passing.put(key, value) == null && passing.size() > PASSING_PAGES) {
            passing.pollFirstEntry();
        }
    }

    /**
     * Runs what fetches many pages for all readers, after any other that began with the same key. A client asks for several
     * pages of a feed at once, and each would fetch the same.
     */
    void inTurn(Object key, Runnable fetch) {
        Lock turn = turns.computeIfAbsent(key, _ -> new ReentrantLock());
        try {
            if (turn.tryLock(TURN_MILLIS, TimeUnit.MILLISECONDS)) {
                try {
                    fetch.run();
                } finally {
                    turns.remove(key, turn);
                    turn.unlock();
                }
            }
        } catch (InterruptedException stopping) {
            throw new StoreException(StoreException.Kind.UNAVAILABLE, "a read of the archive was interrupted",
                    stopping);
        }
    }

    public synchronized void clear() {
        held.clear();
        passing.clear();
        bytes = 0;
    }

    synchronized void remove(Object key) {
        passing.remove(key);
        Held gone = held.remove(key);
        bytes -= gone == null ? 0 : gone.bytes;
    }
}
