package dev.hawser.engine.flow;

import dev.hawser.pools.Payer;
import dev.hawser.pools.TokenBucket;
import java.util.HashMap;
import java.util.Map;

/** Tenants' quotas at one shard or node. A tenant may run one second ahead of its rate, and then by one append more. */
public final class Quotas {
    private static final long BURST_NANOS = 1_000_000_000;

    private static final class Account {
        final TokenBucket bucket = new TokenBucket();
        /** At which its debt was priced. */
        long bytesPerSecond;
    }

    private final Map<Payer, Account> accounts = new HashMap<>();

    public boolean spend(Payer tenant, long bytesPerSecond, int bytes, long now) {
        if (bytesPerSecond == 0) {
            return true;
        }
        Account account = accounts.computeIfAbsent(tenant, _ -> new Account());
        TokenBucket bucket = account.bucket;
        if (bytesPerSecond > account.bytesPerSecond) {
            // A raise pays off the same bytes sooner. A cut does not make dearer what was allowed.
            bucket.refund((long) (bucket.debtNanos(now) * (1 - (double) account.bytesPerSecond / bytesPerSecond)));
        }
        account.bytesPerSecond = bytesPerSecond;
        if (bucket.debtNanos(now) > BURST_NANOS) {
            return false;
        }
        bucket.take(bytes * 1_000_000_000L / bytesPerSecond, now);
        return true;
    }
}
