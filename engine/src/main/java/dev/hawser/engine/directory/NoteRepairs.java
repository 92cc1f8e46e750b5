package dev.hawser.engine.directory;

import dev.hawser.directory.accounts.WordRows;
import dev.hawser.engine.liveness.FailureDetector;
import dev.hawser.engine.loop.Flusher;
import dev.hawser.engine.loop.Loop;
import dev.hawser.peer.message.Delta;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.crypto.Sha256;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.Entry;
import dev.hawser.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the deltas whose notes are damaged under a running node. Their proofs are too old to check now, so a copy is
 * recognised by its hashes. The next start checks it like any other note.
 */
final class NoteRepairs {
    /** A delta's first and last index, and a digest of its checkpoint, which names its last entry. */
    private record Stored(long first, long last, Id128 checkpoint) {}

    private final Loop loop;
    private final Flusher flusher;
    private final FailureDetector failureDetector;
    /** By note, a {@link Stored}, or zeros if it holds no part of the directory. */
    private final WordRows stored = new WordRows(4);
    private @Nullable Stored oldest;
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
        Stored described = describe(delta);
        stored.set(note, described.first, described.last, described.checkpoint.high(), described.checkpoint.low());
        oldest = oldest == null && described.first == 1 ? described : oldest;
    }

    private static Stored describe(Delta delta) {
        WireWriter checkpoint = new WireWriter();
        delta.checkpoint().write(checkpoint);
        return new Stored(delta.entries().getFirst().index(), delta.entries().getLast().index(),
                Id128.of(Sha256.of(checkpoint)));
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
        Stored wanted = lost.isEmpty() ? null : wanted(lost.first());
        List<Integer> peers = wanted == null ? List.of() : failureDetector.peers(_ -> true);
        if (wanted != null && !peers.isEmpty()) {
            askedEveryone = vainTurns > peers.size();
            flusher.send(peers.get(turn % peers.size()), new Message.Pull(wanted.first - 1));
        }
    }

    /** A note that advanced nothing only keeps the later ones' numbers, so a copy of the oldest will do. */
    private @Nullable Stored wanted(int note) {
        return note >= stored.size() || stored.get(note, 0) == 0
                ? oldest
                : new Stored(stored.get(note, 0), stored.get(note, 1),
                        new Id128(stored.get(note, 2), stored.get(note, 3)));
    }

    void offer(List<Delta> deltas) {
        if (lost.removeIf(note -> repair(note, deltas))) {
            vainTurns = 0;
            ask();
        }
    }

    private boolean repair(int note, List<Delta> deltas) {
        Stored wanted = wanted(note);
        Delta copy = wanted == null ? null : join(deltas, wanted);
        // Two leaders can publish the same entries in different deltas, so there may be no exact copy.
        if (copy == null || !(askedEveryone || describe(copy).equals(wanted))) {
            return false;
        }
        WireWriter out = new WireWriter();
        copy.write(out);
        loop.store.repairDirectoryRecord(note, out.toBytes());
        return true;
    }

    /** One delta whose chain goes from the note's start to its end, or to that of a later one. Null if these have none. */
    private @Nullable Delta join(List<Delta> deltas, Stored wanted) {
        List<Entry> chain = new ArrayList<>();
        for (Delta delta : deltas) {
            for (Entry entry : delta.entries()) {
                if (chain.isEmpty() ? entry.index() == wanted.first : entry.follows(chain.getLast().position())) {
                    chain.add(entry);
                }
            }
            LogPosition end = delta.checkpoint().body().position();
            if (!chain.isEmpty() && chain.size() <= Delta.MAX_ENTRIES && chain.getLast().position().equals(end)
                    && end.index() >= wanted.last && end.equals(loop.directory.position(end.index()))) {
                return new Delta(chain, delta.checkpoint());
            }
        }
        return null;
    }
}
