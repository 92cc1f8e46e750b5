package dev.hawser.lab.torture.load;

import dev.hawser.api.Limits;
import dev.hawser.client.HawserClient;
import dev.hawser.client.HawserException;
import dev.hawser.client.feed.FeedBatch;
import dev.hawser.client.feed.FeedScope;
import dev.hawser.client.feed.Feeds;
import dev.hawser.client.feed.Follower;
import dev.hawser.lab.torture.history.Call;
import dev.hawser.lab.torture.history.Line;
import dev.hawser.lab.torture.history.Seen;
import dev.hawser.lab.torture.history.StreamName;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Reads one feed from its start, by pages or by following it. */
final class FeedReader {
    private static final Duration PAUSE = Duration.ofMillis(100);
    /** Small and odd, so that pages end inside appends and in the middle of a round of the shards. */
    private static final int SMALL_PAGE = 97;
    private static final AtomicInteger READERS = new AtomicInteger();

    /**
     * A feed, and the accounts in it.
     *
     * @param checked leaves out the tenants of other loads, whose appends this history does not hold
     * @param rest between pages, once there are no more
     */
    record Source(FeedScope scope, Line.Scope checked, String key, List<Account> accounts, Duration rest) {
        static Source ofStream(Account account) {
            StreamName stream = account.stream;
            return new Source(FeedScope.ofStream(stream.tenant(), stream.name()),
                    new Line.Scope(stream.tenant(), stream.name()), account.key, List.of(account), PAUSE);
        }

        static Source ofTenant(List<Account> accounts) {
            String tenant = accounts.getFirst().stream.tenant();
            return new Source(FeedScope.ofTenant(tenant), new Line.Scope(tenant, null), accounts.getFirst().key,
                    accounts,
                    PAUSE);
        }

        /** Each page asks every shard, so there are fewer of them on a large cluster. */
        static Source ofAllTenants(Tenants tenants, String key) {
            return new Source(FeedScope.ofAllTenants(), new Line.Scope(tenants.prefix, null), key, tenants.all(),
                    PAUSE.plusMillis(2L * tenants.count()));
        }
    }

    /** A cursor, and how many events come before it. */
    record Place(String cursor, long events) {}

    private final Map<StreamName, Long> reached = new ConcurrentHashMap<>();
    private final Caller caller;
    private final Source source;
    private final String name;
    private final Feeds feeds;
    private final boolean follows;
    private long pages;
    private volatile @Nullable Place place;
    private volatile long otherLoadsSeenAt;
    private volatile boolean stopped;

    FeedReader(Caller caller, Source source, boolean follows) {
        this(caller, caller.client, source, follows);
    }

    FeedReader(Caller caller, HawserClient client, Source source, boolean follows) {
        this.caller = caller;
        this.source = source;
        this.follows = follows;
        name = (follows ? "follower " : "pager ") + caller.recorder.source() + "." + READERS.incrementAndGet() + " of "
                + source.checked();
        feeds = Feeds.of(client.withKey(source.key()));
    }

    void run() throws InterruptedException {
        while (!stopped) {
            if (!read()) {
                Thread.sleep(source.rest());
            }
        }
    }

    /** Reads one page, or follows until it is stopped or refused. Returns whether more is waiting. */
    boolean read() {
        long start = caller.recorder.now();
        try {
            if (!follows) {
                // A page takes a round trip, so small ones alone cannot keep up with a load that makes those slow.
                int limit = pages++ % 2 == 0 ? SMALL_PAGE : Limits.PAGE_EVENTS;
                return record(start, feeds.page(source.scope(), cursor(), limit)).more();
            }
            follow();
        } catch (HawserException refused) {
            caller.recorder.add(new Line.Feed(caller.ended(start, Call.Via.CLIENT, 0, refused.failure()), name,
                    source.checked(), List.of(), false));
        }
        return false;
    }

    private void follow() {
        try (Follower follower = feeds.follow(source.scope(), cursor())) {
            Instant claimed = null;
            while (!stopped) {
                long start = caller.recorder.now();
                record(start, follower.next(PAUSE));
                Instant currentAt = follower.currentAt();
                if (currentAt != null && !currentAt.equals(claimed)) {
                    claimed = currentAt;
                    recordCurrent(currentAt);
                }
            }
        }
    }

    /** A follower that was current at some time says what a last page would that was asked for then. */
    private void recordCurrent(Instant at) {
        long start = caller.recorder.now() - ChronoUnit.MICROS.between(at, Instant.now());
        caller.recorder.add(
                new Line.Feed(caller.ended(start, Call.Via.CLIENT, 0, null), name, source.checked(), List.of(), true));
    }

    private FeedBatch record(long start, FeedBatch batch) {
        List<Seen> events = batch.events().stream()
                .filter(event -> source.scope().tenant() != null
                        || event.tenant().startsWith(source.checked().tenants()))
                .map(event -> Seen.of(event, null)).toList();
        caller.recorder.add(new Line.Feed(caller.ended(start, Call.Via.CLIENT, 0, null), name, source.checked(), events,
                !follows && !batch.more()));
        if (events.size() < batch.events().size()) {
            otherLoadsSeenAt = start;
        }
        events.forEach(event -> reached.put(Objects.requireNonNull(event.stream()), event.version()));
        Place before = place;
        place = new Place(batch.cursor(), (before == null ? 0 : before.events()) + batch.events().size());
        return batch;
    }

    @Nullable
    Place place() {
        return place;
    }

    private @Nullable String cursor() {
        Place now = place;
        return now == null ? null : now.cursor();
    }

    /** Waits until it has delivered all that the writers know of. It is excused only while still passing other loads' events. */
    void drain(Duration limit) throws InterruptedException {
        long deadline = System.nanoTime() + limit.toNanos();
        long halfway = caller.recorder.now() + limit.toNanos() / 2000;
        while (source.accounts().stream()
                .anyMatch(account -> reached.getOrDefault(account.stream, 0L) < account.version())) {
            if (System.nanoTime() > deadline) {
                if (otherLoadsSeenAt < halfway) {
                    caller.recorder.stuck("the " + name + " never got to the end of its feed");
                }
                return;
            }
            Thread.sleep(PAUSE);
        }
    }

    void stop() {
        stopped = true;
    }
}
