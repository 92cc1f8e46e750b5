package dev.hawser.client;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.StreamAppend;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the caller of a batch is told when its attempts end differently. */
class BatchOutcomeTest extends ClientFixture {
    private static Reply parse(String result) {
        return switch (result) {
            case "new" -> new Reply.Appended(1, "token", 1);
            case "duplicate" -> new Reply.Appended(1, "token", 0);
            default -> refusal(ErrorCode.valueOf(result.toUpperCase(Locale.ROOT)));
        };
    }

    private static String name(Reply result) {
        return result instanceof Reply.Appended appended
                ? appended.duplicate() ? "duplicate" : "new"
                : ((Reply.Failure) result).code().code();
    }

    @Test
    void itFailsOnceEveryMemberIsTooOldForIt() {
        cluster.script = (node, request) -> request instanceof Request.Batch ? Reply.Failure.UNKNOWN_REQUEST : null;
        assertEquals(Reply.Failure.UNKNOWN_REQUEST, client
                .send(new Request.Batch(MockCluster.KEY, "t", List.of(new StreamAppend("s", event("a"))))).join());
    }

    @Test
    void aMajorityThatIsTooOldSettlesAShardsHistory() {
        HawserClient hurried = hurried().withTimeout(Duration.ofSeconds(15));
        cluster.node(3).kill();
        cluster.script = (node, request) -> request instanceof Request.History ? Reply.Failure.UNKNOWN_REQUEST : null;
        assertEquals(Reply.Failure.UNKNOWN_REQUEST, hurried.send(new Request.History(MockCluster.KEY, 0)).join());
    }

    @Test
    void whatFollowsAConflictIsSkippedOnceASlowNodeHasRefusedItsCopy() {
        Reply conflict = new Reply.Batch(List.of(refusal(ErrorCode.VERSION_CONFLICT), Reply.Failure.SKIPPED));
        hurried();
        cluster.refusalMillis = 2000;
        cluster.script = (node, request) -> request instanceof Request.Batch
                ? node == 1 ? refusal(ErrorCode.MISROUTED) : conflict
                : null;
        assertEquals(conflict, client.send(new Request.Batch(MockCluster.KEY, "t",
                List.of(new StreamAppend("s", event("a")), new StreamAppend("s", event("b"))))).join());
    }

    /** The first two appends share a stream. One word alone is a failure of the whole attempt. */
    @ParameterizedTest
    @CsvSource({"false, new outcome_unknown new, duplicate new duplicate, new new new",
            "false, misrouted skipped new, new new duplicate, new new new",
            "false, outcome_unknown skipped new, disk_full, outcome_unknown skipped new",
            "false, outcome_unknown misrouted misrouted, disk_full, outcome_unknown skipped unavailable",
            "false, outcome_unknown outcome_unknown new, disk_full skipped duplicate, outcome_unknown outcome_unknown new",
            "false, outcome_unknown, id_conflict skipped disk_full, id_conflict skipped outcome_unknown",
            "false, outcome_unknown, version_conflict skipped new, version_conflict outcome_unknown new",
            "false, outcome_unknown skipped new, version_conflict skipped new, version_conflict skipped new",
            "false, new unavailable new, disk_full skipped duplicate, new unavailable new",
            "true, outcome_unknown skipped duplicate, duplicate new duplicate, outcome_unknown outcome_unknown duplicate"})
    void twoAttemptsAreCombined(boolean strict, String first, String second, String told) {
        AtomicInteger attempts = new AtomicInteger();
        cluster.script = (node, request) -> {
            if (!(request instanceof Request.Batch)) {
                return null;
            }
            List<Reply> results = Stream.of((attempts.getAndIncrement() == 0 ? first : second).split(" "))
                    .map(BatchOutcomeTest::parse).toList();
            return results.size() == 1 ? results.get(0) : new Reply.Batch(results);
        };
        Request batch = new Request.Batch(MockCluster.KEY, "t", List.of(new StreamAppend("s", event("a")),
                new StreamAppend("s", event("b")), new StreamAppend("other", event("c"))));
        CompletableFuture<Reply> reply = new CompletableFuture<>();
        if (strict) {
            client.sendStrictly(batch, reply::complete);
        } else {
            client.send(batch, reply::complete);
        }
        assertEquals(told, ((Reply.Batch) reply.join()).results().stream().map(BatchOutcomeTest::name)
                .collect(Collectors.joining(" ")));
    }
}
