package dev.hawser.engine.directory;

import dev.hawser.engine.liveness.FailureDetector;
import dev.hawser.engine.loop.Flusher;
import dev.hawser.engine.loop.Loop;
import dev.hawser.peer.message.Delta;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.Shards;
import java.util.List;

/**
 * Fetches the proof of a handover of the directory, if the delta that this node applied was sealed only by the new members. Without
 * it no new client believes this node's routes. The next base keeps it; a start before that fetches it again.
 */
final class HandoverRepair {
    /** Nobody may have it any more, and an answer can be large. */
    private static final int MOST_DOUBLINGS = 7;

    private final Loop loop;
    private final Flusher flusher;
    private final FailureDetector failureDetector;
    private long askAt;
    private int turn;
    private int asked;

    HandoverRepair(Loop loop, Flusher flusher, FailureDetector failureDetector) {
        this.loop = loop;
        this.flusher = flusher;
        this.failureDetector = failureDetector;
        askAt = loop.now();
    }

    void tick() {
        int missing = loop.directory.missingHandover();
        List<Integer> peers = missing == 0 || loop.now() - askAt < 0 ? List.of() : failureDetector.peers(_ -> true);
        if (!peers.isEmpty()) {
            askAt = loop.now() + (loop.timeouts.retry() << Math.min(turn / peers.size(), MOST_DOUBLINGS));
            asked = peers.get(turn++ % peers.size());
            flusher.send(asked, new Message.Pull(loop.directory.orderedAt(Shards.DIRECTORY, missing)));
        }
    }

    /** Only one answer is looked at for each question, since each costs signatures. */
    void offer(int from, List<Delta> deltas) {
        int missing = loop.directory.missingHandover();
        if (from == asked && missing != 0) {
            asked = 0;
            deltas.stream().filter(delta -> delta.checkpoint().body().generation() < missing)
                    .forEach(loop.directory::learnHandovers);
        }
    }
}
