package dev.hawser.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.transport.Identity;
import dev.hawser.transport.NodeConnection;
import java.net.ConnectException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A connection that has been sent one request, and stays quiet. */
class NodeChannelTest {
    private static final int TICK_MILLIS = 25;

    private final List<Long> pingedAt = new ArrayList<>();
    private final List<Long> overdueAt = new ArrayList<>();
    private final LastAnswer lastAnswer = new LastAnswer(0);
    private Consumer<PendingCall> onLease = call -> {};
    private long millis;
    private long answersAt = Long.MAX_VALUE;

    private void waitWhileOthersAreAnsweredUntil(long lastAnswerMillis) {
        millis = 0;
        Quiet quiet = new Quiet();
        NodeChannel channel = new NodeChannel(1, "", any -> CompletableFuture.completedFuture(quiet), new Passes(),
                lastAnswer, quiet, quiet);
        channel.send(new PendingCall(Request.Routes.KEYLESS, 0, 0, false, 0, 0, reply -> {}));
        for (millis = TICK_MILLIS; millis <= 1100; millis += TICK_MILLIS) {
            if (millis <= lastAnswerMillis) {
                lastAnswer.note(quiet.nanos());
            }
            channel.tick(TICK_MILLIS);
        }
    }

    @Test
    void aSilentNodeIsPingedAndSoonLeft() {
        waitWhileOthersAreAnsweredUntil(0);
        assertEquals(List.of(100L, 500L, 900L), pingedAt);
        assertEquals(List.of(350L), overdueAt);
    }

    @Test
    void aNodeThatWasOnlyBehindIsLeftAsSoonAfterItsLastAnswer() {
        waitWhileOthersAreAnsweredUntil(300);
        assertEquals(List.of(400L, 800L), pingedAt);
        assertEquals(List.of(650L), overdueAt);
    }

    @Test
    void aNodeThatHasJustBeenSlowIsGivenLonger() {
        answersAt = 325;
        waitWhileOthersAreAnsweredUntil(0);
        // It was 100 ms later than a ping may be, which adds twice that, less what has been forgotten since.
        assertEquals(List.of(325L + 500), overdueAt);
    }

    @Test
    void whatOneThreadFoundSparesTheNextItsWaitUntilTheNodeAnswers() {
        waitWhileOthersAreAnsweredUntil(0);
        waitWhileOthersAreAnsweredUntil(0);
        waitWhileOthersAreAnsweredUntil(25);
        assertEquals(List.of(350L, 100L, 375L), overdueAt);
    }

    @Test
    void oneDeadConnectionIsStillFound() {
        waitWhileOthersAreAnsweredUntil(Long.MAX_VALUE);
        assertFalse(lastAnswer.wasFoundSilent());
        assertEquals(List.of(800L), pingedAt);
        assertEquals(List.of(1050L), overdueAt);
    }

    @Test
    void threadsTakeTurnsToDialADeadNodeUntilItAnswersOne() {
        List<Long> dialledAt = new ArrayList<>();
        Quiet quiet = new Quiet();
        List<NodeChannel> threads = Stream.generate(() -> new NodeChannel(1, "", any -> {
            dialledAt.add(millis);
            return millis < 200
                    ? CompletableFuture.failedFuture(new ConnectException("refused"))
                    : CompletableFuture.completedFuture(quiet);
        }, new Passes(), lastAnswer, quiet, quiet)).limit(3).toList();
        threads.forEach(NodeChannel::dial);
        for (millis = TICK_MILLIS; millis <= 300; millis += TICK_MILLIS) {
            threads.forEach(NodeChannel::usable);
        }
        assertEquals(List.of(0L, 0L, 0L, 50L, 100L, 150L, 200L, 200L, 200L), dialledAt);
    }

    /** An earlier attempt's answer waited for the same lease. */
    @Test
    void aCallThatEndsAsItGetsItsLeaseIsNotSent() {
        Quiet quiet = new Quiet();
        NodeChannel channel = new NodeChannel(1, "", any -> CompletableFuture.completedFuture(quiet), new Passes(),
                lastAnswer, quiet, quiet);
        onLease = call -> call.conclude(Reply.Failure.of(ErrorCode.VERSION_CONFLICT, "conflict"));
        PendingCall call = new PendingCall(Request.Routes.KEYLESS, 0, 0, false, 0, 0, reply -> {});
        channel.send(call);
        assertTrue(call.done);
        assertEquals(0, call.attempts);
    }

    @Test
    void noAppendWaitsBehindOneThatHasEnded() {
        Retries retries = new Retries(new Quiet(), call -> {}, () -> {});
        PendingCall ended = append();
        ended.conclude(Reply.Failure.of(ErrorCode.VERSION_CONFLICT, "conflict"));
        retries.search(ended, false);
        assertFalse(retries.holdBack(append()));
        retries.search(append(), false);
        assertTrue(retries.holdBack(append()));
    }

    private static PendingCall append() {
        return new PendingCall(new Request.Append("", "t", "s", 0, ClientFixture.event("a")), 0, 0, true, 0, 0,
                reply -> {});
    }

    private final class Quiet implements Io, Io.Connection, NodeChannel.Observer {
        @Override
        public void ping() {
            pingedAt.add(millis);
        }

        @Override
        public void overdue(NodeChannel channel, PendingCall call) {
            overdueAt.add(millis);
        }

        @Override
        public long nanos() {
            return millis * 1_000_000;
        }

        @Override
        public Identity node() {
            return new Identity("cluster", Identity.Role.NODE, 1, 0);
        }

        @Override
        public boolean isOpen() {
            return true;
        }

        @Override
        public boolean maySend(NodeChannel channel, Identity node, PendingCall call) {
            onLease.accept(call);
            return true;
        }

        @Override
        public long heardNanos() {
            return millis < answersAt ? 0 : 1;
        }

        @Override
        public void send(long id, Request request, String shown) {}

        @Override
        public long unsentBytes() {
            throw new UnsupportedOperationException();
        }

        @Override
        public void close() {
            throw new UnsupportedOperationException();
        }

        @Override
        public long wallMillis() {
            throw new UnsupportedOperationException();
        }

        @Override
        public RandomGenerator random() {
            throw new UnsupportedOperationException();
        }

        @Override
        public boolean isOwnThread() {
            throw new UnsupportedOperationException();
        }

        @Override
        public void schedule(Runnable task, int millis) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void execute(Runnable task) {
            task.run();
        }

        @Override
        public CompletableFuture<Connection> dial(String address, int node, IntToLongFunction keyFloor,
                NodeConnection.Listener listener) {
            throw new UnsupportedOperationException();
        }

        @Override
        public CompletableFuture<Connection> dialThrough(String address, int member, int node,
                Function<Identity, String> pass,
                IntToLongFunction keyFloor,
                NodeConnection.Listener listener) {
            throw new UnsupportedOperationException();
        }

        @Override
        public CompletableFuture<Void> shutDown() {
            throw new UnsupportedOperationException();
        }

        @Override
        public void replied(NodeChannel channel, Identity node, PendingCall call, Reply reply) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void lost(NodeChannel channel, PendingCall call) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void unsent(NodeChannel channel, PendingCall call) {
            throw new UnsupportedOperationException();
        }
    }
}
