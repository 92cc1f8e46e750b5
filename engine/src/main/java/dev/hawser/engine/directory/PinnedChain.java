package dev.hawser.engine.directory;

import dev.hawser.directory.Directory;
import dev.hawser.peer.message.Delta;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.Entry;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The way from a copy of the directory to its {@linkplain Directory#pin pin}. Signatures prove nothing there, as the copy
 * still honours keys that are retired, so one peer's entries are first only followed, by their hashes. If they lead to the
 * pin, they are fetched again and applied. A false history thus costs a position for each entry, and changes nothing.
 */
final class PinnedChain {
    private final Directory directory;
    /** Consecutive, from a position that the copy has had. */
    private final List<LogPosition> traced = new ArrayList<>();
    private final Set<Integer> sources = new HashSet<>();

    PinnedChain(Directory directory) {
        this.directory = directory;
    }

    /** Whether the way is still unknown, so that no delta can be applied. */
    boolean isTracing() {
        LogPosition pin = directory.pinned();
        if (directory.hasReachedPin()) {
            traced.clear();
            return false;
        }
        return traced.isEmpty() || !traced.getLast().equals(pin);
    }

    /** The index after which deltas are wanted. */
    long after() {
        return isTracing() && !traced.isEmpty() ? traced.getLast().index() : directory.version();
    }

    /**
     * Follows a peer's deltas, and returns whether to ask it for more. If they break the chain or miss the pin, it starts
     * over, with the same peer if the fault may be another's.
     */
    boolean trace(int from, List<Delta> deltas) {
        if (traced.isEmpty()) {
            sources.clear();
            traced.add(directory.position());
        }
        sources.add(from);
        int before = traced.size();
        LogPosition pin = directory.pinned();
        for (Delta delta : deltas) {
            for (Entry entry : delta.entries()) {
                LogPosition last = traced.getLast();
                if (entry.index() == last.index() + 1 && entry.index() <= pin.index()) {
                    if (!entry.follows(last) || (entry.index() == pin.index() && !entry.position().equals(pin))) {
                        traced.clear();
                        return sources.size() > 1;
                    }
                    traced.add(entry.position());
                }
            }
        }
        return traced.size() > before;
    }

    /** Whether the delta may be applied: it is past the pin, or on the way to it. */
    boolean admits(Delta delta) {
        if (isTracing()) {
            return false;
        }
        return delta.entries().stream().allMatch(entry -> {
            long at = traced.isEmpty() ? -1 : entry.index() - traced.getFirst().index();
            return at < 0 || at >= traced.size() || traced.get((int) at).equals(entry.position());
        });
    }
}
