package dev.hawser.engine.flow;

import dev.hawser.protocol.ids.Id128;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one tenant from filling the links and disks that all share. Once an append is proposed, everything after it
 * waits for it, so a heavy tenant's excess waits here instead. Its window follows how long its appends take to commit.
 * Nothing is refused here: what waits still counts in {@link Admission}, which bounds it.
 */
public final class FairQueue {
    /** Any tenant may have this much proposed, and on top of it an eighth of what all have. */
    private static final long LEAST_WINDOW_BYTES = 64 << 10;
    private static final int SHARES = 8;
    /** A tenant that has had the node to itself for this long delays nobody, and is not held back. */
    private static final long ALONE_NANOS = 1_000_000_000;

    private static final class Account {
        long proposedBytes;
        long window;
        /** Made for the first append that has to wait. */
        @Nullable
        ArrayDeque<Runnable> waiting;

        boolean isWaiting() {
            return waiting != null && !waiting.isEmpty();
        }
    }

    private final LongSupplier clock;
    private final LongSupplier targetNanos;
    private final Executor later;
    /** Of tenants that have something proposed, or have lately had to wait. */
    private final Map<Id128, Account> accounts = new HashMap<>();
    private long proposedBytes;
    private Id128 lastTenant = Id128.ZERO;
    private long sharedUntil;

    /** {@code later} runs a task once the caller has returned. */
    public FairQueue(LongSupplier clock, LongSupplier targetNanos, Executor later) {
        this.clock = clock;
        this.targetNanos = targetNanos;
        this.later = later;
        sharedUntil = clock.getAsLong();
    }

    /** Runs the submission now, or else in its turn. One tenant's submissions keep their order. */
    public void submit(Id128 tenant, Runnable submission) {
        if (!tenant.equals(lastTenant)) {
            sharedUntil = lastTenant.equals(Id128.ZERO) ? sharedUntil : clock.getAsLong() + ALONE_NANOS;
            lastTenant = tenant;
        }
        Account account = accounts.get(tenant);
        if (account == null || (!account.isWaiting() && hasRoom(account))) {
            submission.run();
            return;
        }
        if (account.waiting == null) {
            account.waiting = new ArrayDeque<>();
        }
        account.waiting.add(submission);
    }

    private boolean hasRoom(Account account) {
        return account.proposedBytes < LEAST_WINDOW_BYTES + Math.max(account.window, proposedBytes / SHARES)
                || clock.getAsLong() - sharedUntil >= 0;
    }

    public void proposed(Id128 tenant, int bytes) {
        accounts.computeIfAbsent(tenant, _ -> new Account()).proposedBytes += bytes;
        proposedBytes += bytes;
    }

    /** A proposal has committed, or been given up, after this long. */
    public void ended(Id128 tenant, int bytes, long tookNanos) {
        Account account = Objects.requireNonNull(accounts.get(tenant));
        account.proposedBytes -= bytes;
        proposedBytes -= bytes;
        ArrayDeque<Runnable> waiting = account.waiting;
        if (waiting == null) {
            if (account.proposedBytes == 0) {
                accounts.remove(tenant);
            }
            return;
        }
        // Over one window of commits, this scales the window by about the target over the time that they took.
        long target = targetNanos.getAsLong();
        if (tookNanos > target || !waiting.isEmpty()) {
            account.window = Math.max(0, account.window + bytes * (target - tookNanos) / Math.max(target, tookNanos));
        }
        if (!waiting.isEmpty()) {
            later.execute(() -> {
                while (!waiting.isEmpty() && hasRoom(account)) {
                    waiting.remove().run();
                }
            });
        }
    }

    /** Forgets the windows of tenants that are idle. */
    public void eachSecond() {
        accounts.values().removeIf(account -> account.proposedBytes == 0 && !account.isWaiting());
    }
}
