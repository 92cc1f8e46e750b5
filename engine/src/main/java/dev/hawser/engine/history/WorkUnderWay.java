package dev.hawser.engine.history;

import java.util.LinkedHashMap;
import java.util.NavigableSet;
import java.util.TreeSet;

/** The uploads and reads of the archive that have begun and not ended, for a purge that must outwait them. Safe from any thread. */
public final class WorkUnderWay {
    private static final int MOST_ASKERS = 64;

    private final NavigableSet<Long> open = new TreeSet<>();
    /** The last work that had begun when each first asked. */
    private final LinkedHashMap<Long, Long> askers = new LinkedHashMap<>();
    private long last;

    /** Returns what ends it. */
    public synchronized Runnable begin() {
        long number = ++last;
        open.add(number);
        return () -> end(number);
    }

    private synchronized void end(long number) {
        open.remove(number);
    }

    /** Whether all has ended that had begun when this asker first came. */
    synchronized boolean hasEnded(long asker) {
        long awaited = askers.computeIfAbsent(asker, _ -> last);
        if (askers.size() > MOST_ASKERS) {
            askers.pollFirstEntry();
        }
        return open.isEmpty() || open.first() > awaited;
    }
}
