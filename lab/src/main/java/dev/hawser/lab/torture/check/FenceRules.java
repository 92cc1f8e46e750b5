package dev.hawser.lab.torture.check;

import dev.hawser.api.ErrorCode;
import dev.hawser.lab.torture.history.Call;
import dev.hawser.lab.torture.history.Item;
import dev.hawser.lab.torture.history.Line;
import java.util.List;

/** Checks that nodes with no majority behind them gave no answer that needs one. */
final class FenceRules {
    private final List<Line.Fence> fences;
    private final Violations violations;

    FenceRules(List<Line.Fence> fences, Violations violations) {
        this.fences = fences;
        this.violations = violations;
    }

    void check(StreamLog log) {
        for (Line.Append append : log.appends) {
            Call call = append.call();
            if (call.failedWith(ErrorCode.VERSION_CONFLICT)) {
                needsMajority(call, call.start(), append);
            } else if (call.ok()) {
                // An earlier attempt may have reached a majority before the fence, and what it won stays true.
                needsMajority(call, firstSent(log, append.items().getLast()), append);
            }
        }
        for (Line.Read read : log.reads) {
            if (read.call().ok()) {
                // Any member may answer a token read from its own log, for a while.
                needsMajority(read.call(),
                        read.call().start() - (read.query().token() == null ? 0 : Line.Fence.ALONE_MICROS), read);
            }
        }
        for (Line.Fence fence : fences) {
            if (fence.kind() == Line.Fence.Kind.NO_SYNC) {
                log.slots.values().forEach(slot -> needsSync(fence, slot, log));
            }
        }
    }

    /** A minority may repeat what it learned before {@code firstSent}. A removed node may say nothing. */
    private void needsMajority(Call call, long firstSent, Line line) {
        for (Line.Fence fence : fences) {
            if (behind(fence, call)) {
                if (fence.kind() == Line.Fence.Kind.REMOVED) {
                    violations.add(Rule.REMOVED_ANSWERED, fence, line);
                } else if (firstSent > fence.start()) {
                    violations.add(Rule.MINORITY_ANSWERED, fence, line);
                }
            }
        }
    }

    /** Whether the call was wholly to a node that was cut off or removed. */
    static boolean behind(Line.Fence fence, Call call) {
        return fence.kind() != Line.Fence.Kind.NO_SYNC && call.start() > fence.start() && call.end() < fence.end()
                && fence.nodes().contains(call.node());
    }

    private void needsSync(Line.Fence fence, StreamLog.Slot slot, StreamLog log) {
        if (slot.witness.end() > fence.start() && slot.witness.end() < fence.end()
                && firstSent(log, slot.item) > fence.start()) {
            violations.add(Rule.UNSYNCED, log.name, slot.item, slot.witness, fence);
        }
    }

    private static long firstSent(StreamLog log, Item item) {
        return log.attemptsWith(item.id()).stream().mapToLong(sent -> sent.call().start()).min().orElse(0);
    }
}
