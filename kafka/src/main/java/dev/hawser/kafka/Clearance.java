package dev.hawser.kafka;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.client.HawserClient;
import dev.hawser.client.HawserException;
import dev.hawser.client.HistoryGuard;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.ConnectException;
import org.jspecify.annotations.Nullable;

/**
 * Lets the sink write only while its shards have had no restore or recovery but those that its settings name. Any other may have lost
 * records whose offsets are committed. The settings hold that name because they outlast a reset of the offsets.
 */
final class Clearance {
    static final class UnacceptedException extends ConnectException {
        private static final long serialVersionUID = 1;

        private UnacceptedException(String name) {
            super("lost_in_restore: Hawser has been through a restore or a recovery, which may have lost"
                    + " records whose offsets are committed. Unless this connector is new, stop it, and reset its offsets or"
                    + " move them back to before the loss. Then set " + HawserSinkConnector.HISTORY + " to " + name);
        }
    }

    private static final long RECHECK_NANOS = TimeUnit.SECONDS.toNanos(30);
    /** The answers to the call {@code access} for a credential that writes, reads and writes, or is an admin's. */
    private static final List<Integer> WRITERS = List.of(1, 2, 3);

    private final HawserClient client;
    private final String tenant;
    private final boolean anyTenant;
    private final String accepted;
    private final WriteMarks marks;
    private HistoryGuard guard;
    private @Nullable CompletableFuture<Map<TopicPartition, WriteMark>> check;
    private boolean knowsShards;
    private long checkedAt;

    /** @param anyTenant whether {@code tenant} has a placeholder, so that every shard counts */
    Clearance(HawserClient client, String tenant, boolean anyTenant, String accepted, WriteMarks marks) {
        this.client = client;
        this.tenant = tenant;
        this.anyTenant = anyTenant;
        this.accepted = accepted;
        this.marks = marks;
        guard = new HistoryGuard(client, true);
    }

    /**
     * The guard to write through, or null if not every shard has answered within the time. Once they have, it looks again now and
     * then, without waiting, since a shard that gets no more records refuses none.
     *
     * @throws HawserException if asking again can help
     */
    @Nullable
    HistoryGuard await(Duration most) throws InterruptedException {
        boolean granted = marks.allow(guard);
        if (check == null && !granted) {
            check = marks.handTo(guard,
                    knowsShards ? CompletableFuture.completedFuture(null) : shards().thenCompose(guard::learn));
        } else if (check == null && System.nanoTime() - checkedAt >= RECHECK_NANOS) {
            check = guard.confirm().thenApply(confirmed -> Map.of());
        }
        try {
            if (check != null && (!granted || check.isDone())) {
                Map<TopicPartition, WriteMark> handed = check.get(most.toNanos(), TimeUnit.NANOSECONDS);
                endCheck();
                knowsShards = true;
                requireAccepted(Histories.name(guard));
                marks.trust(guard, handed);
            }
            return marks.allow(guard) ? guard : null;
        } catch (TimeoutException notYet) {
            return null;
        } catch (ExecutionException e) {
            endCheck();
            if (!(e.getCause() instanceof HawserException refusal)) {
                throw new ConnectException(e);
            } else if (!granted && refusal.failure().equals(HistoryGuard.TOO_MANY_RESTARTS)) {
                throw WriteMarks.doubt("all of a shard's members have restarted more often than its log lists");
            } else if (!isTemporary(refusal.failure())) {
                throw BatchWriter.refusalOfAll(tenant, refusal.failure());
            }
            throw refusal;
        }
    }

    private static boolean isTemporary(Reply.Failure refusal) {
        return refusal.code().isPassing() || refusal.code() == ErrorCode.LOST_IN_RESTORE;
    }

    /**
     * A shard is in another history. All are asked anew, so that the task can fail with the name of what they have now. It gives none
     * while a shard that was put back has yet to be recovered, which changes that name.
     */
    void withdraw() {
        guard = new HistoryGuard(client, true);
        knowsShards = false;
        check = null;
    }

    private void endCheck() {
        check = null;
        checkedAt = System.nanoTime();
    }

    private CompletableFuture<List<Integer>> shards() {
        return anyTenant
                ? client.callAsync(0, "access", new byte[0]).thenAccept(Clearance::requireWriter)
                        .thenCompose(writer -> Histories.shards(client, null))
                : Histories.shards(client, tenant);
    }

    /** Otherwise every tenant would be forbidden, and each record would be blamed for that. */
    private static void requireWriter(byte[] access) {
        if (!WRITERS.contains((int) access[0])) {
            throw HawserException.of(Reply.Failure.of(ErrorCode.FORBIDDEN, "the credential may not write events"));
        }
    }

    private void requireAccepted(String name) {
        if (!name.equals(accepted)) {
            throw new UnacceptedException(name);
        }
    }
}
