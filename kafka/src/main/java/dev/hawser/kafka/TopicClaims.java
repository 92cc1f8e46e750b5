package dev.hawser.kafka;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Event;
import dev.hawser.api.Limits;
import dev.hawser.api.Reply;
import dev.hawser.client.HawserClient;
import dev.hawser.client.HawserException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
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

    private final HawserClient client;
    private final String history;
    private final Map<String, String> memos = new ConcurrentHashMap<>();
    private final Map<Claim, CompletableFuture<Verdict>> verdicts = new HashMap<>();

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
