package dev.hawser.engine.replicas;

import dev.hawser.engine.loop.Budget;
import dev.hawser.engine.loop.Flusher;
import dev.hawser.engine.loop.Loop;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.Urgency;
import java.util.HashMap;
import java.util.Map;

/**
 * The receiver's half of {@link CatchUp}. It lets a peer send another slice of history once the last is on the disk
 * and this node's budget has paid for it, and says how large a slice this node can take without delaying its callers.
 */
public final class Credits {
    static final int LEAST_SLICE_BYTES = 32 << 10;
    static final int MOST_SLICE_BYTES = 1 << 20;
    /** What no clock here sees of a byte that is copied, at either end: TLS, the kernel and the log's writer. */
    private static final int UNSEEN_NANOS_PER_BYTE = 4;
    /** More than an honest sender's largest window. */
    private static final int MOST_HELD = 32;

    private static final class Sender {
        /** Taken since the last slice ended. */
        long nanos;
        long bytes;
        double nanosPerByte = (double) Budget.SLICE_NANOS / LEAST_SLICE_BYTES;
        int held;
    }

    private final Loop loop;
    private final Flusher flusher;
    private final CopyMeter meter;
    private final Map<Integer, Sender> senders = new HashMap<>();

    public Credits(Loop loop, Flusher flusher, CopyMeter meter) {
        this.meter = meter;
        this.loop = loop;
        this.flusher = flusher;
    }

    static long unseenNanos(long bytes) {
        return UNSEEN_NANOS_PER_BYTE * bytes;
    }

    /** Notes what some of a peer's history cost. */
    public void took(int from, long nanos, long bytes) {
        Sender sender = senders.computeIfAbsent(from, _ -> new Sender());
        sender.nanos += nanos + unseenNanos(bytes);
        sender.bytes += bytes;
    }

    public void onSliceEnd(int from, Message.SliceEnd end) {
        Sender sender = senders.computeIfAbsent(from, _ -> new Sender());
        long cost = sender.nanos;
        if (sender.bytes >= LEAST_SLICE_BYTES / 2) {
            sender.nanosPerByte += ((double) cost / sender.bytes - sender.nanosPerByte) / 4;
        }
        meter.took(sender.bytes, cost);
        sender.nanos = 0;
        sender.bytes = 0;
        if (sender.held < MOST_HELD) {
            sender.held++;
            flusher.afterSync(() -> loop.budget.await(end.urgency(), () -> {
                sender.held--;
                flusher.send(from, new Message.Credit(end.id(), sliceBytes(sender, end.urgency())));
                return cost * Math.min(100, end.gainPercent()) / 100;
            }));
        }
    }

    private int sliceBytes(Sender sender, Urgency urgency) {
        return loop.budget.isUnlimited() || urgency == Urgency.BLOCKING
                ? MOST_SLICE_BYTES
                : (int) Math.clamp(Budget.SLICE_NANOS / sender.nanosPerByte, LEAST_SLICE_BYTES, MOST_SLICE_BYTES);
    }
}
