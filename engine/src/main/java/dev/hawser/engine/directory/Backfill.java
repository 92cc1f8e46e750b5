package dev.hawser.engine.directory;

import dev.hawser.engine.liveness.FailureDetector;
import dev.hawser.engine.loop.Flusher;
import dev.hawser.engine.loop.Loop;
import dev.hawser.peer.message.Delta;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.Urgency;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Finds the deltas from before the base that a node started from: first in its own store, and then at its peers. The node
 * serves meanwhile. They are for others: a peer that is behind, the archive, and an audit of the data folder.
 */
final class Backfill {
    private static final int NOTES_A_SLICE = 64;
    /** Each has signatures to check. */
    private static final int DELTAS_A_SLICE = 8;

    private final Loop loop;
    private final Flusher flusher;
    private final FailureDetector failureDetector;
    private final StoredDeltas stored;
    private final long base;
    private final int notes;
    private int nextNote;
    private int notesRead;
    /** The stored deltas have no gap up to this index. */
    private volatile long through;
    private boolean working;
    private long askAt;
    private int turn;

    /** Before any delta is applied. */
    Backfill(Loop loop, Flusher flusher, FailureDetector failureDetector, StoredDeltas stored) {
        this.loop = loop;
        this.flusher = flusher;
        this.failureDetector = failureDetector;
        this.stored = stored;
        base = loop.directory.version();
        notes = loop.store.directoryRecordCount();
        askAt = loop.now();
    }

    /** From any thread. */
    boolean isDone() {
        return through >= base;
    }

    /** Whether its own store may yet turn out to have them. */
    boolean isScanning() {
        return !isDone() && notesRead < notes;
    }

    void tick() {
        if (working || isDone()) {
            return;
        }
        if (nextNote < notes) {
            scan();
        } else if (loop.now() - askAt >= 0) {
            turn++;
            ask();
        }
    }

    private void scan() {
        int from = nextNote;
        nextNote = Math.min(notes, from + NOTES_A_SLICE);
        int to = nextNote;
        working = true;
        loop.offload(Urgency.REDUNDANCY, () -> read(from, to), found -> {
            notesRead = to;
            found.forEach(stored::found);
            advance();
            working = false;
            tick();
        });
    }

    private Map<Integer, Delta> read(int from, int to) {
        Map<Integer, Delta> found = new TreeMap<>();
        for (int note = from; note < to; note++) {
            Delta delta = stored.read(note);
            if (delta != null && delta.entries().getFirst().index() <= base && loop.directory.holds(delta)) {
                found.put(note, delta);
            }
        }
        return found;
    }

    private void advance() {
        for (Map.Entry<Long, StoredDeltas.Note> next : stored.notes.tailMap(through, false).entrySet()) {
            if (next.getValue().first() > through + 1) {
                return;
            }
            through = next.getKey();
        }
    }

    private void ask() {
        List<Integer> peers = failureDetector.peers(heartbeat -> heartbeat.directoryVersion() > through);
        if (!peers.isEmpty()) {
            askAt = loop.now() + loop.timeouts.request();
            flusher.send(peers.get(turn % peers.size()), new Message.Pull(through));
        }
    }

    /** Takes those that go on from what is stored. */
    void offer(List<Delta> deltas) {
        if (working || isDone() || nextNote < notes) {
            return;
        }
        List<Delta> next = deltas.stream().dropWhile(delta -> delta.entries().getLast().index() <= through).toList();
        if (!next.isEmpty() && next.getFirst().entries().getFirst().index() <= through + 1) {
            List<Delta> slice = next.subList(0, Math.min(next.size(), DELTAS_A_SLICE));
            working = true;
            loop.offload(Urgency.REDUNDANCY, () -> slice.stream().takeWhile(loop.directory::isPast).toList(), sound -> {
                working = false;
                if (keep(sound)) {
                    offer(next);
                    if (!working && !isDone()) {
                        ask();
                    }
                }
            });
        }
    }

    /** Returns whether any was new. */
    private boolean keep(List<Delta> sound) {
        long before = through;
        for (Delta delta : sound) {
            if (!isDone() && delta.entries().getFirst().index() <= through + 1
                    && delta.entries().getLast().index() > through) {
                stored.add(delta);
                advance();
            }
        }
        return through > before;
    }
}
