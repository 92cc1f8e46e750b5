package dev.hawser.kafka;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Event;
import dev.hawser.api.Limits;
import dev.hawser.api.Reply;
import dev.hawser.client.HawserClient;
import dev.hawser.client.HawserException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.apache.kafka.connect.errors.ConnectException;
import org.jspecify.annotations.Nullable;

/**
 * Says whether a topic is the first of its name that a tenant has been sent. That one's events have the plain name in their ids, as all
 * had before. It is decided by an append whose id is the name and whose data is the topic's id, so a key that only writes will do.
 */
final class TopicClaims {
    record Claim(String tenant, String name, String topicId) {}

    /** @param refusal why the tenant takes no claim just now, and so no record either */
    record Verdict(boolean isFirst, boolean lasts, Reply.@Nullable Failure refusal) {}

    static final String NO_MEMO = "-";

    /** Stands for the id of a topic whose claim was lost. */
    private static final String EARLIER = "an earlier topic";
    private static final long AHEAD_NANOS = TimeUnit.SECONDS.toNanos(30);

    private final HawserClient client;
    private final String history;
    private final Map<String, String> memos = new ConcurrentHashMap<>();
    private final Map<Claim, CompletableFuture<Verdict>> verdicts = new HashMap<>();
    private final Set<Claim> askedAhead = new HashSet<>();
    private long askedAheadAt = System.nanoTime();

    TopicClaims(HawserClient client, String history) {
        this.history = history;
        this.client = client;
    }

    /** Before each batch, so that what can change is asked again. */
    void forgetPassing() {
        verdicts.values().removeIf(verdict -> verdict.isDone()
                && (verdict.isCompletedExceptionally() || !verdict.join().lasts()));
    }

    /** A topic's last verdict, to be committed. A claim that has been trimmed needs the archive, and the next task should not. */
    String memo(String topicId) {
        return memos.getOrDefault(topicId, NO_MEMO);
    }

    void recall(String topicId, String memo) {
        if (!memo.equals(NO_MEMO)) {
            memos.put(topicId, memo);
        }
    }

    CompletableFuture<Verdict> ask(Claim claim) {
        return verdicts.computeIfAbsent(claim, unasked -> {
            for (boolean isFirst : List.of(true, false)) {
                if (memo(claim.topicId).equals(memoOf(claim, isFirst))) {
                    return CompletableFuture.completedFuture(new Verdict(isFirst, true, null));
                }
            }
            return make(claim).thenApply(verdict -> {
                recall(claim.topicId, verdict.lasts ? memoOf(claim, verdict.isFirst) : NO_MEMO);
                return verdict;
            });
        });
    }

    /** Waits for none of them. Otherwise a topic that sends no record would leave its name to the next. */
    void askAhead(List<Claim> claims) {
        if (System.nanoTime() - askedAheadAt >= AHEAD_NANOS) {
            askedAheadAt = System.nanoTime();
            askedAhead.clear();
            forgetPassing();
        }
        for (Claim claim : claims) {
            if (askedAhead.add(claim)) {
                var unused = ask(claim);
            }
        }
    }

    /**
     * After a recovery, which may have lost an earlier topic's claim and kept a later one's events: takes the name of each later topic
     * that it knows, lest the replay get other ids. Returns false if that is not done within the time.
     *
     * @param assigned those whose verdict may be in a memo
     */
    boolean restore(List<Claim> assigned, Duration most) throws InterruptedException {
        forgetPassing();
        List<CompletableFuture<Verdict>> taken = Stream.concat(assigned.stream(), verdicts.keySet().stream())
                .filter(this::isLater).toList().stream().map(later -> verdicts
                        .computeIfAbsent(new Claim(later.tenant, later.name, EARLIER), this::make))
                .toList();
        try {
            CompletableFuture.allOf(taken.toArray(CompletableFuture<?>[]::new)).get(most.toNanos(),
                    TimeUnit.NANOSECONDS);
        } catch (TimeoutException notYet) {
            return false;
        } catch (ExecutionException e) {
            throw new ConnectException(e);
        }
        for (CompletableFuture<Verdict> each : taken) {
            Reply.Failure refusal = each.join().refusal;
            if (refusal != null && refusal.code().isPassing()) {
                throw HawserException.of(refusal);
            }
        }
        return true;
    }

    private boolean isLater(Claim claim) {
        CompletableFuture<Verdict> verdict = verdicts.get(claim);
        return memo(claim.topicId).equals(memoOf(claim, false))
                || (verdict != null && verdict.isDone() && !verdict.join().isFirst);
    }

    /** It holds for one tenant, in one history of one cluster. */
    private String memoOf(Claim claim, boolean isFirst) {
        return (isFirst ? "first:" : "later:") + UUID.nameUUIDFromBytes(
                String.join("\n", client.cluster(), history, claim.tenant, claim.name)
                        .getBytes(StandardCharsets.UTF_8));
    }

    private CompletableFuture<Verdict> make(Claim claim) {
        return client.appendAsync(claim.tenant, Limits.CLAIMS,
                List.of(Event.binary(claim.name, Limits.CLAIM_TYPE, claim.topicId.getBytes(StandardCharsets.UTF_8))))
                .handle((stored, error) -> error == null ? new Verdict(true, true, null) : verdictOf(error));
    }

    private static Verdict verdictOf(Throwable error) {
        if (!((error instanceof CompletionException ? error.getCause() : error) instanceof HawserException refusal)) {
            throw new IllegalStateException(error);
        } else if (refusal.code() == ErrorCode.ID_CONFLICT) {
            return new Verdict(false, true, null);
        }
        // Below level 5 nobody can have made a claim.
        return new Verdict(true, false, refusal.code() == ErrorCode.BAD_REQUEST ? null : refusal.failure());
    }
}
