package dev.hawser.kafka;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.client.HawserClient;
import dev.hawser.client.HawserException;
import dev.hawser.client.HistoryGuard;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.kafka.connect.errors.ConnectException;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Histories history} in which a source has copied its events, which goes with each offset. Without transactions, Kafka may
 * have events past the last offset that was committed, so a cursor that a recovery has kept does not show that it kept them all.
 * Nor does catching up, since the task may have begun after a put-back, whose recovery comes later.
 */
final class CopiedHistory {
    private static final long RECHECK_NANOS = TimeUnit.SECONDS.toNanos(30);

    private final HawserClient client;
    private final @Nullable String tenant;
    private final boolean acceptLoss;
    private String name;
    private boolean checked;
    private @Nullable CompletableFuture<String> check;
    private long checkedAt;

    /** @param tenant null for all */
    CopiedHistory(HawserClient client, @Nullable String tenant, String ofOffset, boolean acceptLoss) {
        this.client = client;
        this.tenant = tenant;
        name = ofOffset;
        this.acceptLoss = acceptLoss;
    }

    String name() {
        return name;
    }

    /**
     * Returns whether the task may copy. It waits only for its first answer, and then looks again now and then.
     *
     * @throws HawserException with {@code LOST_IN_RESTORE} if Kafka may hold lost events
     */
    boolean allows(Duration most) throws InterruptedException {
        if (check == null && (!checked || System.nanoTime() - checkedAt >= RECHECK_NANOS)) {
            HistoryGuard guard = new HistoryGuard(client, false);
            check = Histories.shards(client, tenant).thenCompose(guard::learn).thenApply(all -> Histories.name(guard));
        }
        try {
            if (check != null && (!checked || check.isDone())) {
                take(check.get(most.toNanos(), TimeUnit.NANOSECONDS));
            }
        } catch (TimeoutException notYet) {
            return false;
        } catch (ExecutionException e) {
            check = null;
            checkedAt = System.nanoTime();
            if (!(e.getCause() instanceof HawserException refusal)) {
                throw new ConnectException(e);
            } else if (refusal.code() != ErrorCode.LOST_IN_RESTORE) {
                throw refusal;
            }
        }
        return checked;
    }

    /** The history has changed, so nothing is copied until its name is known. */
    void forget() {
        checked = false;
        check = null;
    }

    private void take(String now) {
        if (!now.equals(name) && !acceptLoss) {
            throw HawserException.of(Reply.Failure.of(ErrorCode.LOST_IN_RESTORE,
                    "there has been a restore or a recovery since this connector's last offset, if it has one,"
                            + " and without exactly.once.support=required it may have copied more than that shows"));
        }
        name = now;
        checked = true;
        check = null;
        checkedAt = System.nanoTime();
    }
}
