package dev.hawser.kafka;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.client.HawserClient;
import dev.hawser.client.HawserException;
import dev.hawser.client.HistoryGuard;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.kafka.connect.errors.ConnectException;
import org.jspecify.annotations.Nullable;

/**
 * Lets the sink write only while its shards have had no restore or recovery but those that its settings name. Any other may have lost
 * records whose offsets are committed. The settings hold that name because Connect keeps nothing else for a sink across a restart.
 */
final class Clearance {
    private static final long RECHECK_NANOS = TimeUnit.SECONDS.toNanos(30);
    /** The answers to the call {@code access} for a credential that writes, reads and writes, or is an admin's. */
    private static final List<Integer> WRITERS = List.of(1, 2, 3);
    private static final Reply.Failure PUT_BACK = Reply.Failure.of(ErrorCode.UNAVAILABLE,
            "a shard has been put back to an older copy, which may lack stored records; run 'hawser node vouch --accept-loss --put-back'");

    private final HawserClient client;
    private final String tenant;
    private final boolean anyTenant;
    private final String accepted;
    private HistoryGuard guard;
    private boolean granted;
    private boolean isWithdrawn;
    private @Nullable CompletableFuture<Void> check;
    private long checkedAt;

    /** @param anyTenant whether {@code tenant} has a placeholder, so that every shard counts */
    Clearance(HawserClient client, String tenant, boolean anyTenant, String accepted) {
        this.client = client;
        this.tenant = tenant;
        this.anyTenant = anyTenant;
        this.accepted = accepted;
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
        if (check == null && (!granted || System.nanoTime() - checkedAt >= RECHECK_NANOS)) {
            check = granted ? guard.confirm() : shards().thenCompose(guard::learn);
        }
        try {
            if (check != null && (!granted || check.isDone())) {
                check.get(most.toNanos(), TimeUnit.NANOSECONDS);
                endCheck();
                requireAccepted(Histories.name(guard));
                if (isWithdrawn) {
                    withdraw();
                    throw HawserException.of(PUT_BACK);
                }
                granted = true;
            }
            return guard;
        } catch (TimeoutException notYet) {
            return null;
        } catch (ExecutionException e) {
            endCheck();
            if (!(e.getCause() instanceof HawserException refusal)) {
                throw new ConnectException(e);
            } else if (!isTemporary(refusal.failure())) {
                throw BatchWriter.refusalOfAll(tenant, refusal.failure());
            }
            throw refusal;
        }
    }

    private static boolean isTemporary(Reply.Failure refusal) {
        return refusal.code().isPassing() || refusal.code() == ErrorCode.LOST_IN_RESTORE;
    }

    /** A shard is in another history. All are asked anew, so that the task can fail with the name of what they have now. A put-back has one only once it is recovered. */
    void withdraw() {
        guard = new HistoryGuard(client, true);
        granted = false;
        isWithdrawn = true;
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
            throw new ConnectException(
                    "lost_in_restore: Hawser has been through a restore or a recovery, which may have lost"
                            + " records whose offsets are committed. Unless this connector is new, stop it, and reset its offsets or"
                            + " move them back to before the loss. Then set " + HawserSinkConnector.HISTORY + " to "
                            + name);
        }
    }
}
