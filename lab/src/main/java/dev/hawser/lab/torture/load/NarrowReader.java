package dev.hawser.lab.torture.load;

import dev.hawser.api.StoredEvent;
import dev.hawser.client.HawserException;
import dev.hawser.client.feed.FeedBatch;
import dev.hawser.client.feed.FeedScope;
import dev.hawser.client.feed.Feeds;
import dev.hawser.client.feed.Follower;
import dev.hawser.lab.torture.history.Line;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads a feed by prefix or time while the faults go on. At the end it must have just what that filter picks from the whole feed. */
final class NarrowReader {
    private static final Duration PAUSE = Duration.ofMillis(200);
    private static final int PAGE = 89;

    /** By stream, each version in the order in which it came, negated if its append ends with it. */
    private final Map<String, List<Long>> got = new TreeMap<>();
    private final Caller caller;
    private final Feeds feeds;
    private final FeedScope scope;
    private final boolean follows;
    private @Nullable String cursor;
    private volatile boolean stopped;

    private NarrowReader(Caller caller, Account account, FeedScope scope, boolean follows) {
        this.caller = caller;
        this.scope = scope;
        this.follows = follows;
        feeds = Feeds.of(caller.client.withKey(account.key));
    }

    /** Of the account's tenant. Its stream's name is their prefix. */
    static List<NarrowReader> of(Caller caller, Account account) {
        FeedScope whole = FeedScope.ofTenant(account.stream.tenant());
        FeedScope named = whole.withPrefix(account.stream.name());
        Instant now = Instant.now();
        return List.of(new NarrowReader(caller, account, named, true),
                new NarrowReader(caller, account, named.since(now.plusSeconds(5)), false),
                new NarrowReader(caller, account, whole.since(now.plusSeconds(8)).until(now.plusSeconds(20)), true));
    }

    void run() throws InterruptedException {
        while (!stopped) {
            try {
                if (follows) {
                    follow();
                } else if (take(feeds.page(scope, cursor, PAGE))) {
                    continue;
                }
            } catch (HawserException refused) {
                requirePassing(refused);
            }
            Thread.sleep(PAUSE);
        }
    }

    private void follow() {
        try (Follower follower = feeds.follow(scope, cursor)) {
            while (!stopped) {
                take(follower.next(PAUSE));
            }
        }
    }

    private boolean take(FeedBatch batch) {
        add(batch, _ -> true, got);
        cursor = batch.cursor();
        return batch.more();
    }

    void stop() {
        stopped = true;
    }

    /** Once {@link #run} has returned. The whole feed is read before and after, since another load may still append to it. */
    void audit(Duration patience) throws InterruptedException {
        FeedScope whole = new FeedScope(scope.tenant(), null);
        Map<String, List<Long>> least = new TreeMap<>();
        Map<String, List<Long>> again = new TreeMap<>();
        Map<String, List<Long>> most = new TreeMap<>();
        if (readAll(whole, null, scope.filter()::admits, least, patience)
                && readAll(scope, cursor, _ -> true, got, patience) && readAll(scope, null, _ -> true, again, patience)
                && readAll(whole, null, scope.filter()::admits, most, patience)) {
            compare(least, got, most);
            compare(least, again, most);
        } else {
            caller.recorder.stuck("the feed with " + scope.filter() + " never got to its end");
        }
    }

    private void compare(Map<String, List<Long>> least, Map<String, List<Long>> read, Map<String, List<Long>> most) {
        Stream.concat(least.keySet().stream(), read.keySet().stream()).distinct().forEach(stream -> {
            List<Long> found = read.getOrDefault(stream, List.of());
            List<Long> all = most.getOrDefault(stream, List.of());
            if (found.size() < least.getOrDefault(stream, List.of()).size()
                    || !found.equals(all.stream().limit(found.size()).toList())) {
                caller.recorder.add(new Line.WrongSelection(scope.toString(), stream, all, found));
            }
        });
    }

    private boolean readAll(FeedScope feed, @Nullable String from, Predicate<StoredEvent> kept,
            Map<String, List<Long>> to, Duration patience) throws InterruptedException {
        String at = from;
        for (long movedAt = System.nanoTime(); System.nanoTime() - movedAt < patience.toNanos();) {
            try {
                FeedBatch page = feeds.page(feed, at, 10 * PAGE);
                add(page, kept, to);
                if (!page.more()) {
                    return true;
                }
                at = page.cursor();
                movedAt = System.nanoTime();
            } catch (HawserException refused) {
                requirePassing(refused);
                Thread.sleep(PAUSE);
            }
        }
        return false;
    }

    private static void add(FeedBatch batch, Predicate<StoredEvent> kept, Map<String, List<Long>> to) {
        for (int i = 0; i < batch.events().size(); i++) {
            StoredEvent event = batch.events().get(i);
            if (kept.test(event)) {
                to.computeIfAbsent(event.stream(), _ -> new ArrayList<>())
                        .add(batch.endsAppend(i) ? -event.version() : event.version());
            }
        }
    }

    private static void requirePassing(HawserException refused) {
        if (!refused.code().isPassing()) {
            throw refused;
        }
    }
}
