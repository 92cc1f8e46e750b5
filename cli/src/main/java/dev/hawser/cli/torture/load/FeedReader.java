package dev.hawser.cli.torture.load;

import dev.hawser.cli.torture.history.Call;
import dev.hawser.cli.torture.history.Line;
import dev.hawser.cli.torture.history.Seen;
import dev.hawser.cli.torture.history.StreamName;
import dev.hawser.client.HawserException;
import dev.hawser.client.feed.FeedBatch;
import dev.hawser.client.feed.FeedScope;
import dev.hawser.client.feed.Feeds;
import dev.hawser.client.feed.Follower;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Reads one tenant's feed from its start, by pages or by following it. */
final class FeedReader {
    private static final Duration PAUSE = Duration.ofMillis(100);

    private final Map<StreamName, Long> reached = new ConcurrentHashMap<>();
    private final Caller caller;
    private final List<Account> accounts;
    private final String tenant;
    private final String name;
    private final Feeds feeds;
    private final boolean follows;
    private @Nullable String cursor;
    private volatile boolean stopped;

    FeedReader(Caller caller, List<Account> accounts, boolean follows) {
        this.caller = caller;
        this.accounts = accounts;
        this.follows = follows;
        tenant = accounts.getFirst().stream.tenant();
        name = (follows ? "follower " : "pager ") + caller.recorder.source() + " of " + tenant;
        feeds = Feeds.of(caller.client.withKey(accounts.getFirst().key));
    }

    void run() throws InterruptedException {
        while (!stopped) {
            long start = caller.recorder.now();
            try {
                if (follows) {
                    follow();
                } else if (record(start, feeds.page(FeedScope.ofTenant(tenant), cursor, 97)).more()) {
                    continue;
                }
            } catch (HawserException refused) {
                caller.recorder.add(new Line.Feed(caller.ended(start, Call.Via.CLIENT, 0, refused.failure()), name,
                        tenant, List.of(), false));
            }
            Thread.sleep(PAUSE);
        }
    }

    private void follow() {
        try (Follower follower = feeds.follow(FeedScope.ofTenant(tenant), cursor)) {
            while (!stopped) {
                long start = caller.recorder.now();
                record(start, follower.next(PAUSE));
            }
        }
    }

    private FeedBatch record(long start, FeedBatch batch) {
        caller.recorder.add(new Line.Feed(caller.ended(start, Call.Via.CLIENT, 0, null), name, tenant,
                batch.events().stream().map(event -> Seen.of(event, null)).toList(), !follows && !batch.more()));
        batch.events().forEach(event -> reached.put(new StreamName(event.tenant(), event.stream()), event.version()));
        cursor = batch.cursor();
        return batch;
    }

    /** Waits until it has delivered all that the writers know of. */
    void drain(Duration limit) throws InterruptedException {
        long deadline = System.nanoTime() + limit.toNanos();
        while (accounts.stream().anyMatch(account -> reached.getOrDefault(account.stream, 0L) < account.version())) {
            if (System.nanoTime() > deadline) {
                caller.recorder.stuck("the " + name + " never got to the end of its feed");
                return;
            }
            Thread.sleep(PAUSE);
        }
    }

    void stop() {
        stopped = true;
    }
}
