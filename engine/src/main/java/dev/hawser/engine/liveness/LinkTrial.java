package dev.hawser.engine.liveness;

import dev.hawser.engine.loop.Flusher;
import dev.hawser.engine.loop.Loop;
import dev.hawser.peer.message.Message;
import java.util.HashMap;
import java.util.Map;

/**
 * Finds what a node that was slow would give its callers now, without trying it on them. A link that loses packets or has
 * little bandwidth carries heartbeats well, so the node sends as many bytes of padding as a leader sends of entries, and
 * times a majority's answers as it would commits.
 */
final class LinkTrial {
    private static final int SAMPLES = 24;
    private static final int SLOW_SAMPLES_ALLOWED = 2;
    /** To all peers together. */
    private static final double MOST_BYTES_PER_SECOND = 16e6;

    private final Loop loop;
    private final Flusher flusher;
    private final DelayMeter meter;
    private final Partners partners;
    private final long beganAt;
    /** For each peer, the newest time that it has echoed. */
    private final Map<Integer, Long> echoed = new HashMap<>();
    private long sentAt;
    private int samples;
    private int slowSamples;

    LinkTrial(Loop loop, Flusher flusher, DelayMeter meter, Partners partners) {
        this.loop = loop;
        this.flusher = flusher;
        this.meter = meter;
        this.partners = partners;
        beganAt = loop.now();
        sentAt = beganAt;
    }

    /** Call at each tick. */
    void send() {
        double rate = Math.min(meter.shortfall(), MOST_BYTES_PER_SECOND / Math.max(1, partners.voters().size()));
        int bytes = (int) Math.min(rate * Math.min(loop.now() - sentAt, loop.timeouts.delaySample()) / 1e9,
                Message.Trial.MOST_BYTES);
        sentAt = loop.now();
        if (bytes > 0 && meter.countsCommits()) {
            Message trial = new Message.Trial(sentAt, new byte[bytes]);
            partners.voters().stream().filter(flusher::hasRoom).forEach(node -> flusher.send(node, trial));
            meter.proposed();
        }
    }

    void onEcho(int from, long time) {
        if (time - beganAt > 0 && sentAt - time >= 0) {
            echoed.put(from, time);
            meter.committed(sentAt - partners.ofMajority(node -> sentAt - echoed.getOrDefault(node, beganAt)));
        }
    }

    void count(boolean slow) {
        samples++;
        slowSamples += slow ? 1 : 0;
    }

    /** Where every member is needed, all commits wait for acks that queue behind the padding. */
    boolean hasFailed() {
        return slowSamples > (partners.areAllNeeded() ? 0 : SLOW_SAMPLES_ALLOWED);
    }

    boolean isOver() {
        return hasFailed() || samples >= SAMPLES;
    }

    void end() {
        meter.abandoned(sentAt);
    }
}
