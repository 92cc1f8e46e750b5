package dev.hawser.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A failure is definite only if nothing was written and nothing can be. */
class OutcomeTest extends ClientFixture {
    @Test
    void aLostReplyIsRetriedWithTheSameIdAndReturnsTheFirstResult() throws InterruptedException {
        onAppend((node, request) -> {
            Reply reply = cluster.answer(node, request);
            return node == 1 ? MockCluster.SILENCE : reply;
        });
        CompletableFuture<Reply.Appended> append = client.appendAsync("t", "s", 0, List.of(Events.json("Test", "1")));
        await(() -> !cluster.events("s").isEmpty());
        cluster.node(1).kill();
        cluster.leader = 2;
        assertEquals(new Reply.Appended(1, "token", 0), append.join());
        assertEquals(1, cluster.events("s").size());
    }

    /** As nodes with a long failure timeout do, when they look for a tenant or a key that they do not know. */
    @Test
    void aRefusalThatEveryNodeIsSlowToGiveReachesTheCaller() {
        cluster.refusalMillis = 1000;
        cluster.script = (node, request) -> request instanceof Request.Locate ? refusal(ErrorCode.FORBIDDEN) : null;
        assertFails(ErrorCode.FORBIDDEN, () -> client.locate("t"));
    }

    @Test
    void aStrictAppendIsADuplicateOnlyIfNoAttemptOfItsOwnMayHaveWritten() {
        AtomicBoolean first = new AtomicBoolean(true);
        onAppend((node, request) -> {
            Reply reply = cluster.answer(node, request);
            return first.getAndSet(false) ? refusal(ErrorCode.OUTCOME_UNKNOWN) : reply;
        });
        assertEquals(ErrorCode.OUTCOME_UNKNOWN, assertInstanceOf(Reply.Failure.class, appendStrictly()).code());
        assertEquals(new Reply.Appended(1, "token", 0), appendStrictly());
    }

    @Test
    void aStrictAppendWaitsForItsFirstAttemptWhenACopyIsCalledADuplicate() throws InterruptedException {
        onAppend((node, request) -> node == 1 ? MockCluster.SILENCE : new Reply.Appended(1, "token", 0));
        CompletableFuture<Reply> reply = new CompletableFuture<>();
        client.sendStrictly(new Request.Append(MockCluster.KEY, "t", "s", 0, event("a")), reply::complete);
        await(() -> reply.isDone() || cluster.got(Request.Append.class).size() > 1);
        assertThrows(TimeoutException.class, () -> reply.get(1, TimeUnit.SECONDS));
        cluster.node(1).answerLate();
        assertEquals(new Reply.Appended(1, "token", 1), reply.join());
    }

    private Reply appendStrictly() {
        CompletableFuture<Reply> reply = new CompletableFuture<>();
        client.sendStrictly(new Request.Append(MockCluster.KEY, "t", "s", 0, event("a")), reply::complete);
        return reply.join();
    }

    @ParameterizedTest
    @CsvSource({"OVERLOADED, 0, OUTCOME_UNKNOWN", "FORBIDDEN, 0, OUTCOME_UNKNOWN",
            "UNAUTHENTICATED, 0, OUTCOME_UNKNOWN",
            "DISK_FULL, 0, OUTCOME_UNKNOWN", "UNAVAILABLE, 0, OUTCOME_UNKNOWN", "VERSION_CONFLICT, 4, OUTCOME_UNKNOWN",
            "VERSION_CONFLICT, 6, VERSION_CONFLICT", "ID_CONFLICT, 0, ID_CONFLICT"})
    void afterAnUnknownAttemptOnlyProofMakesAFailureDefinite(ErrorCode later, long version, ErrorCode reported) {
        AtomicBoolean first = new AtomicBoolean(true);
        onAppend((node, request) -> first.getAndSet(false)
                ? refusal(ErrorCode.OUTCOME_UNKNOWN)
                : new Reply.Failure(later, "later", 0, version));
        assertFails(reported, () -> hurried().append("t", "s", 5, event("a")));
    }

    @Test
    void aRefusalElsewhereIsNotDefiniteWhileASilentNodeHasTheAppend() {
        onAppend((node, request) -> node == 1 ? MockCluster.SILENCE : refusal(ErrorCode.OVERLOADED));
        hurried();
        assertThrows(OutcomeUnknownException.class, () -> client.append("t", "s", event("a")));
    }

    @Test
    void aSuccessThatComesJustAfterTheDeadlineIsNotReportedAsARefusal() throws InterruptedException {
        hurried();
        Request.Append late = new Request.Append(MockCluster.KEY, "t", "s", Request.Append.ANY_VERSION, event("late"));
        Request.Read read = new Request.Read(MockCluster.KEY, "t", "s", 0, 1, false, null);
        cluster.script = (node, request) -> node == 1 && (request instanceof Request.Read
                || (request instanceof Request.Append append && append.events().equals(late.events())))
                        ? MockCluster.SILENCE
                        : request instanceof Request.Append ? refusal(ErrorCode.UNAVAILABLE) : null;

        // This answer comes first, and holds the client's thread until the append's deadline has passed.
        client.atNode(1).send(read,
                reply -> new CompletableFuture<>().completeOnTimeout(0, 2, TimeUnit.SECONDS).join());
        CompletableFuture<Reply> outcome = client.withTimeout(Duration.ofSeconds(3)).send(late);
        await(() -> !cluster.got(Request.Append.class).isEmpty());
        // Another append looks for a leader. The first loses patience with node 1, and waits behind it.
        client.send(new Request.Append(MockCluster.KEY, "t", "s", Request.Append.ANY_VERSION, event("scout")),
                reply -> {});
        Thread.sleep(1500);
        cluster.node(1).answerLate();

        await(() -> cluster.events("s").equals(late.events()));
        // Whether the timer or the socket is served first is the event loop's choice.
        Reply told = outcome.join();
        assertTrue(told instanceof Reply.Failure failure
                ? failure.code() == ErrorCode.OUTCOME_UNKNOWN
                : told.equals(new Reply.Appended(1, "token", 1)), told.toString());
    }

    @Test
    void anAppendThatWasNeverSentFailsDefinitely() {
        HawserClient hurried = hurried();
        cluster.script = (node, request) -> MockCluster.SILENCE;
        assertFails(ErrorCode.UNAVAILABLE, () -> hurried.append("unlocated", "s", event("a")));
        assertEquals(List.of(), cluster.got(Request.Append.class));
    }

    @Test
    void aClusterThatIsNotRunningIsNamedAsTheCause() {
        cluster.node(2).kill();
        String message = assertFails(ErrorCode.UNAVAILABLE,
                () -> client.withTimeout(Duration.ofSeconds(2)).append("t", "s", event("a"))).getMessage();
        assertTrue(message.contains("no seed node answers") && message.contains(cluster.node(2).address), message);
    }

    @Test
    void overloadIsReportedWithoutARetry() {
        onAppend((node, request) -> refusal(ErrorCode.OVERLOADED));
        hurried();
        assertFails(ErrorCode.OVERLOADED, () -> client.append("t", "s", event("a")));
        assertEquals(List.of(1), cluster.got(Request.Append.class));
    }

    @Test
    void aBurstIsRetriedAtTheSameNodeUntilTheDeadline() {
        onAppend((node, request) -> Reply.Failure.burst("no room"));
        assertFalse(
                assertFails(ErrorCode.OVERLOADED, () -> hurried().append("t", "s", event("a"))).failure().isBurst());
        assertTrue(cluster.got(Request.Append.class).size() > 1);
        assertEquals(Set.of(1), Set.copyOf(cluster.got(Request.Append.class)));
    }

    @Test
    void aConflictCarriesTheCurrentVersion() {
        client.append("t", "s", 0, event("a"));
        assertEquals(1, assertThrows(VersionConflictException.class, () -> client.append("t", "s", 0, event("b")))
                .currentVersion());
    }

    @Test
    void anUnansweredReadIsUnavailableNotUnknown() {
        HawserClient hurried = hurried();
        cluster.script = (node, request) -> MockCluster.SILENCE;
        assertFails(ErrorCode.UNAVAILABLE, () -> hurried.read("t", "s", ReadOptions.forward()));
    }

    @Test
    void anOperationThatMayHaveRunIsNotSentAgain() throws InterruptedException {
        cluster.script = (node, request) -> request instanceof Request.Call ? MockCluster.SILENCE : null;
        CompletableFuture<byte[]> call = client.callAsync(0, "order", new byte[0]);
        await(() -> !cluster.got(Request.Call.class).isEmpty());
        cluster.node(cluster.got(Request.Call.class).get(0)).kill();
        assertInstanceOf(OutcomeUnknownException.class, assertThrows(CompletionException.class, call::join).getCause());
        assertEquals(1, cluster.got(Request.Call.class).size());
    }

    @Test
    void aQueryGoesToAnotherNodeWhenItsNodeDies() throws InterruptedException {
        cluster.script = (node, request) -> !(request instanceof Request.Call)
                ? null
                : node == cluster.got(Request.Call.class).get(0)
                        ? MockCluster.SILENCE
                        : new Reply.Result(new byte[]{7});
        CompletableFuture<byte[]> query = client.callAsync(0, "directory", new byte[0]);
        await(() -> !cluster.got(Request.Call.class).isEmpty());
        cluster.node(cluster.got(Request.Call.class).get(0)).kill();
        assertEquals(7, query.join()[0]);
    }

    @Test
    void closingEndsEveryCallWithWhatIsKnown() throws InterruptedException {
        onAppend((node, request) -> MockCluster.SILENCE);
        CompletableFuture<Reply.Appended> sent = client.appendAsync("t", "s", event("a"));
        await(() -> !cluster.got(Request.Append.class).isEmpty());
        client.close();
        assertInstanceOf(OutcomeUnknownException.class, assertThrows(CompletionException.class, sent::join).getCause());
        assertFails(ErrorCode.UNAVAILABLE, () -> client.append("t", "s", event("b")));
    }
}
