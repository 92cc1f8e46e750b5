package dev.hawser.engine.directory;

import dev.hawser.directory.Directory;
import dev.hawser.directory.topology.Era;
import dev.hawser.engine.liveness.FailureDetector;
import dev.hawser.engine.loop.Flusher;
import dev.hawser.engine.loop.Loop;
import dev.hawser.peer.gate.Rejection;
import dev.hawser.peer.message.Delta;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.quorum.RecoveryRecord;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Keeps this node's directory copy up to date from any peer, stores its deltas, and relays them in turn. */
public final class DirectorySync {
    private static final int REPLY_BYTES = 1 << 20;
    private static final int REPLY_DELTAS = 256;
    /** Every peer may send a copy of a delta up to this size. Larger ones are pulled from one. */
    private static final int PUSH_BYTES = 2048;

    private final Loop loop;
    private final Flusher flusher;
    private final FailureDetector failureDetector;
    private final Consumer<Set<Integer>> onAdvance;
    private final StoredDeltas stored;
    private final Backfill backfill;
    private final HandoverRepair handovers;
    private final BaseKeeper bases;
    private final NoteRepairs noteRepairs;
    private final Set<Integer> serving = new HashSet<>();
    private final Set<Integer> forked = new HashSet<>();
    private final PinnedChain chain;
    private final Pinner pinner;
    private int pulledFrom;
    private long pulledAt;
    private boolean pulling;
    private int turn;

    public DirectorySync(Loop loop, Flusher flusher, FailureDetector failureDetector,
            Consumer<Set<Integer>> onAdvance) {
        this.loop = loop;
        this.flusher = flusher;
        this.failureDetector = failureDetector;
        this.onAdvance = onAdvance;
        noteRepairs = new NoteRepairs(loop, flusher, failureDetector);
        chain = new PinnedChain(loop.directory);
        pinner = new Pinner(loop, failureDetector);
        stored = new StoredDeltas(loop, noteRepairs);
        backfill = new Backfill(loop, flusher, failureDetector, stored);
        handovers = new HandoverRepair(loop, flusher, failureDetector);
        bases = new BaseKeeper(loop, pinner::isStored);
    }

    /** The stored deltas after the base are verified again, like any others. What is missing after a bad one comes from peers. */
    public void replay() {
        int first = loop.directory.version() == 0 ? 0 : DirectoryStart.noteAfter(loop.directory, loop.store);
        // A node that once started from a base has stored the deltas before it later than some after it.
        Queue<StoredDeltas.Note> early = new PriorityQueue<>(Comparator.comparingLong(StoredDeltas.Note::first));
        for (int note = Math.max(0, first); note < loop.store.directoryRecordCount(); note++) {
            replay(note, early);
            while (!early.isEmpty() && early.peek().first() <= loop.directory.version() + 1) {
                replay(early.remove().number(), early);
            }
        }
    }

    private void replay(int note, Queue<StoredDeltas.Note> early) {
        Delta delta = stored.read(note);
        if (delta != null && delta.entries().getFirst().index() > loop.directory.version() + 1) {
            early.add(new StoredDeltas.Note(note, delta.entries().getFirst().index()));
        } else if (delta != null && loop.directory.apply(delta).advanced()) {
            stored.found(note, delta);
            bases.onDelta();
        }
    }

    /** Whether every delta from the genesis on is stored here. From any thread. */
    public boolean hasAllDeltas() {
        return backfill.isDone();
    }

    /** Whether it has yet to look for some of those in its own store, as after any start. */
    public boolean isScanningDeltas() {
        return backfill.isScanning();
    }

    /** The history that the copy is in. It is certain only once the node {@linkplain #hasAllDeltas has all deltas}. */
    public RecoveryRecord history() {
        return stored.history();
    }

    /** How far the copy has come, or the search for the way to its pin. */
    public long reached() {
        return chain.after();
    }

    /** Applies those of the archive's deltas that follow the copy. A pin that they do not lead to may be one that is lost. */
    public void takeArchived(List<Delta> deltas) {
        var _ = accept(deltas.stream().takeWhile(delta -> !endsOwnEra(delta)).toList());
    }

    StoredDeltas stored() {
        return stored;
    }

    /** While the way to the pin is unknown only the peer that was asked is heard, so that no other can spoil it. */
    public @Nullable Rejection onDeltas(int from, List<Delta> deltas) {
        if (chain.isTracing() && from == pulledFrom && chain.trace(from, deltas)) {
            pulling = false;
            pull(from);
        }
        backfill.offer(deltas);
        handovers.offer(from, deltas);
        return accept(deltas.stream().takeWhile(delta -> isOld(delta) || (chain.admits(delta) && !endsOwnEra(delta)))
                .toList());
    }

    /** An era has none of the nodes from before it, so this node has no use for one. It may be a drill's. */
    private boolean endsOwnEra(Delta delta) {
        return loop.directory.topology().hasNode(loop.self()) && delta.entries().getLast().position()
                .term() >>> Era.TERM_BITS > loop.directory.position().term() >>> Era.TERM_BITS;
    }

    private boolean isOld(Delta delta) {
        return delta.entries().getLast().index() <= loop.directory.version();
    }

    @Nullable
    Rejection accept(List<Delta> deltas) {
        if (deltas.size() == 1) {
            passOn(deltas.getFirst());
        }
        noteRepairs.offer(deltas);
        long before = loop.directory.version();
        Set<Integer> changed = new HashSet<>();
        Rejection rejection = null;
        for (int i = 0; i < deltas.size() && rejection == null; i++) {
            Directory.Applied applied = loop.directory.apply(deltas.get(i));
            rejection = applied.rejection();
            if (applied.advanced()) {
                stored.add(deltas.get(i));
                bases.onDelta();
                changed.addAll(applied.changedShards());
            }
        }
        if (loop.directory.version() > before) {
            pulling = false;
            onAdvance.accept(changed);
            failureDetector.peers(_ -> true)
                    .forEach(peer -> flusher.send(peer, new Message.Pull(loop.directory.version())));
        }
        return rejection;
    }

    /** A small order, such as a removal, can take long to apply. Sent on first, it is applied everywhere at once. */
    private void passOn(Delta delta) {
        if (delta.weight() <= PUSH_BYTES && loop.directory.isNext(delta)) {
            failureDetector.peers(_ -> true).forEach(peer -> flusher.sendNow(peer, new Message.Deltas(List.of(delta))));
        }
    }

    public void onPull(int from, long after) {
        if (after > chain.after()) {
            pull(from);
        } else if (after < loop.directory.version() && loop.platform.hasRoom(from) && serving.add(from)) {
            List<Integer> wanted = stored.notes.tailMap(after, false).values().stream().limit(REPLY_DELTAS)
                    .map(StoredDeltas.Note::number).toList();
            loop.offload(() -> read(wanted), deltas -> {
                serving.remove(from);
                flusher.send(from, new Message.Deltas(deltas));
            });
        }
    }

    private List<Delta> read(List<Integer> wanted) {
        List<Delta> deltas = new ArrayList<>();
        long bytes = 0;
        for (int note : wanted) {
            Delta delta = bytes < REPLY_BYTES ? stored.read(note) : null;
            if (delta == null) {
                break;
            }
            deltas.add(delta);
            bytes += delta.weight();
        }
        return deltas;
    }

    /** A peer that claims a version which it cannot supply costs one wait, and then it is another's turn. */
    public void tick() {
        noteRepairs.tick();
        pinner.tick();
        pinner.watch(chain.after());
        backfill.tick();
        handovers.tick();
        bases.tick();
        reportForks();
        // While tracing a late answer is not heard, so the wait allows for a large one.
        if (pulling && loop.now() - pulledAt > (chain.isTracing() ? loop.timeouts.request() : loop.timeouts.retry())) {
            pulling = false;
        }
        if (!pulling) {
            List<Integer> ahead = failureDetector
                    .peers(heartbeat -> heartbeat.directoryVersion() > chain.after());
            if (!ahead.isEmpty()) {
                pull(ahead.get(Math.floorMod(turn++, ahead.size())));
            }
        }
    }

    /** Only the node with the longer copy can see a fork, and it cannot tell which side is false. */
    private void reportForks() {
        failureDetector.peers(heartbeat -> heartbeat.directoryVersion() <= loop.directory.version()
                && !failureDetector.holdsDirectoryOf(heartbeat)).stream().filter(forked::add)
                .forEach(peer -> loop.alarm(forkAlarm(peer)));
        if (!forked.isEmpty()) {
            failureDetector.peers(failureDetector::holdsDirectoryOf).stream().filter(forked::remove)
                    .forEach(peer -> loop.mended(forkAlarm(peer)));
        }
    }

    private static String forkAlarm(int peer) {
        return "this node and node " + peer
                + " have different histories of the directory. Unless that mends itself, run"
                + " `hawser node vouch --accept-loss N` for the one that most nodes differ from."
                + " If the directory has no leader, stop that node, move its data folder away, and start it";
    }

    private void pull(int from) {
        if (!pulling) {
            pulling = true;
            pulledAt = loop.now();
            pulledFrom = from;
            flusher.send(from, new Message.Pull(chain.after()));
        }
    }
}
