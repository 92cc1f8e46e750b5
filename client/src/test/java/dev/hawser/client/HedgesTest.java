package dev.hawser.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.Request;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class HedgesTest {
    private static final long MILLI = 1_000_000;

    private final List<PendingCall> late = new ArrayList<>();
    private final Hedges hedges = new Hedges((channel, call) -> late.add(call), () -> {});

    private static NodeChannel channel() {
        return new NodeChannel(1, "", null, null, null, null, new NettyIo(null));
    }

    private PendingCall send(int limit, String token) {
        return send(channel(), 0, limit, token);
    }

    private PendingCall send(NodeChannel channel, long now, int limit, String token) {
        PendingCall call = new PendingCall(new Request.Read("key", "t", "s", 0, limit, false, token), 0, 0, true, 0, 0,
                reply -> {});
        call.active = channel;
        call.sentAt = now;
        call.attempts = 1;
        hedges.sent(call);
        return call;
    }

    @Test
    void onlyAShortTokenReadThatIsStillUnansweredIsLate() {
        send(1, null);
        send(1000, "token");
        send(1, "token").active = null;
        PendingCall waiting = send(1, "token");
        assertTrue(hedges.wake(MILLI));
        assertEquals(List.of(), late);
        assertFalse(hedges.wake(10 * MILLI));
        assertEquals(List.of(waiting), late);
    }

    @Test
    void aNodeWhoseReadsAreLateGetsFewUntilTheyAreNot() {
        NodeChannel slow = send(1, "token").active;
        NodeChannel quick = new NodeChannel(2, "", null, null, null, null, new NettyIo(null));
        assertEquals(1, slow.shareOfReadsBeside(quick));
        hedges.wake(100 * MILLI);
        assertEquals(0.1, slow.shareOfReadsBeside(quick));
        assertEquals(1, quick.shareOfReadsBeside(slow));

        for (int i = 0; i < 200; i++) {
            slow.readTook(3 * MILLI);
            quick.readTook(MILLI);
        }
        assertEquals(0.25, slow.shareOfReadsBeside(quick), 0.01);
    }

    @Test
    void oneSlowAppendInTwentyIsCopiedUnlessItsLeaderHasMoved() {
        NodeChannel channel = channel();
        PendingCall call = new PendingCall(new Request.Append("key", "t", "s", 0, List.of()), 0, 0, true, 0, 0,
                reply -> {});
        call.active = channel;
        call.attempts = 1;
        call.sentAt = System.nanoTime();
        long slow = call.sentAt + 201 * MILLI;
        assertFalse(hedges.takesCopyOfAppend(channel, call, true, slow - MILLI));
        int copies = 0;
        for (int i = 0; i < 2000; i++) {
            hedges.sent(call);
            copies += hedges.takesCopyOfAppend(channel, call, false, slow) ? 1 : 0;
        }
        assertEquals(101, copies);
        assertTrue(hedges.takesCopyOfAppend(channel, call, true, slow));
    }

    @Test
    void readsOfQuickNodesDoNotPayForThoseOfASlowOne() {
        NodeChannel slow = channel();
        NodeChannel quick = channel();
        long now = System.nanoTime();
        for (int i = 0; i < 200; i++, now += 300 * MILLI) {
            for (int j = 0; j < 50; j++) {
                PendingCall call = send(quick, now, 1, "token");
                call.active = null;
                hedges.answered(call, now + MILLI);
            }
            send(slow, now, 1, "token");
            hedges.wake(now + 30 * MILLI);
        }
        assertEquals(10, late.size(), 1);
    }

    @Test
    void aBusyConnectionSavesForAPauseAndAQuietOneDoesNot() {
        assertEquals(50, savedAfterAMinute(MILLI), 1);
        assertEquals(1, savedAfterAMinute(300 * MILLI));
    }

    private static int savedAfterAMinute(long gap) {
        HedgeBudget budget = new HedgeBudget(0);
        for (long now = 0; now < 60_000 * MILLI; now += gap) {
            budget.earn(now);
        }
        int saved = 0;
        while (budget.spend()) {
            saved++;
        }
        return saved;
    }

    @Test
    void whenEveryReadIsSlowNoneIsLate() {
        for (int i = 0; i < 50; i++) {
            PendingCall call = send(1, "token");
            call.active = null;
            hedges.answered(call, 40 * MILLI);
        }
        send(1, "token");
        assertTrue(hedges.wake(80 * MILLI));
        assertEquals(List.of(), late);
    }
}
