package dev.hawser.engine.directory;

import dev.hawser.engine.liveness.FailureDetector;
import dev.hawser.engine.loop.Flusher;
import dev.hawser.engine.loop.Loop;
import dev.hawser.peer.message.Delta;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Sha256;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.Entry;
import dev.hawser.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the deltas whose notes are damaged under a running node. Their proofs are too old to check now, so a copy is
 * recognised by its hashes. The next start checks it like any other note.
 */
final class NoteRepairs {
    private record Stored(LogPosition last, Hash checkpoint) {}

    private final Loop loop;
    private final Flusher flusher;
    private final FailureDetector failureDetector;
    /** The notes that advanced the directory, by number. */
    private final NavigableMap<Integer, Stored> stored = new TreeMap<>();
    private final NavigableSet<Integer> lost = new TreeSet<>();
    private long turnedAt;
    private int turn;
    /** The turns for which the first lost note has been asked for. */
    private int vainTurns;
    private boolean askedEveryone;

    NoteRepairs(Loop loop, Flusher flusher, FailureDetector failureDetector) {
        this.loop = loop;
        this.flusher = flusher;
        this.failureDetector = failureDetector;
        turnedAt = loop.now();
    }

    void stored(int note, Delta delta) {
        stored.put(note, describe(delta));
    }

    private static Stored describe(Delta delta) {
        WireWriter checkpoint = new WireWriter();
        delta.checkpoint().write(checkpoint);
        return new Stored(delta.entries().getLast().position(), Sha256.of(checkpoint));
    }

    void tick() {
        if (loop.now() - turnedAt < loop.timeouts.retry()) {
            return;
        }
        turnedAt = loop.now();
        lost.clear();
        lost.addAll(loop.store.damagedDirectoryRecords());
        vainTurns = lost.isEmpty() ? 0 : vainTurns + 1;
        turn++;
        ask();
    }

    private void ask() {
        List<Integer> peers = lost.isEmpty() ? List.of() : failureDetector.peers(_ -> true);
        if (!peers.isEmpty()) {
            askedEveryone = vainTurns > peers.size();
            flusher.send(peers.get(turn % peers.size()), new Message.Pull(versionBefore(standIn(lost.first()))));
        }
    }

    /** A note that advanced nothing only keeps the later ones' numbers, so a copy of the first will do. */
    private int standIn(int note) {
        return stored.containsKey(note) || stored.isEmpty() ? note : stored.firstKey();
    }

    private long versionBefore(int note) {
        Map.Entry<Integer, Stored> before = stored.lowerEntry(note);
        return before == null ? 0 : before.getValue().last.index();
    }

    void offer(List<Delta> deltas) {
        if (lost.removeIf(note -> repair(note, deltas))) {
            vainTurns = 0;
            ask();
        }
    }

    private boolean repair(int note, List<Delta> deltas) {
        Delta copy = join(deltas, standIn(note));
        // Two leaders can publish the same entries in different deltas, so there may be no exact copy.
        if (copy == null || !(askedEveryone || describe(copy).equals(stored.get(standIn(note))))) {
            return false;
        }
        WireWriter out = new WireWriter();
        copy.write(out);
        loop.store.repairDirectoryRecord(note, out.toBytes());
        return true;
    }

    /** One delta whose chain goes from the note's start to its end, or to that of a later one. Null if these have none. */
    private @Nullable Delta join(List<Delta> deltas, int note) {
        long first = versionBefore(note) + 1;
        List<Entry> chain = new ArrayList<>();
        for (Delta delta : deltas) {
            for (Entry entry : delta.entries()) {
                if (chain.isEmpty() ? entry.index() == first : entry.follows(chain.getLast().position())) {
                    chain.add(entry);
                }
            }
            LogPosition end = delta.checkpoint().body().position();
            if (!chain.isEmpty() && chain.size() <= Delta.MAX_ENTRIES && chain.getLast().position().equals(end)
                    && stored.tailMap(note).values().stream().takeWhile(each -> each.last.index() <= end.index())
                            .anyMatch(each -> each.last.equals(end))) {
                return new Delta(chain, delta.checkpoint());
            }
        }
        return null;
    }
}
