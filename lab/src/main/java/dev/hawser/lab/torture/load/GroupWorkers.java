package dev.hawser.lab.torture.load;

import dev.hawser.api.Cursor;
import dev.hawser.api.StoredEvent;
import dev.hawser.client.HawserClient;
import dev.hawser.client.HawserException;
import dev.hawser.client.feed.Feeds;
import dev.hawser.client.feed.Group;
import dev.hawser.client.feed.Worker;
import dev.hawser.lab.torture.history.Call;
import dev.hawser.lab.torture.history.Line;
import dev.hawser.lab.torture.history.Seen;
import dev.hawser.lab.torture.history.StreamName;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A group on one tenant's feed. A fickle worker dies, leaves and pauses, each time with a batch that it has not handled. */
final class GroupWorkers {
    private static final Duration PAUSE = Duration.ofMillis(200);
    private static final int BATCHES_PER_FAULT = 30;

    private final Map<StreamName, Long> reached = new ConcurrentHashMap<>();
    private final Caller caller;
    private final List<Account> accounts;
    private final HawserClient client;
    private final Feeds feeds;
    private final Group group;
    private volatile boolean stopped;

    GroupWorkers(Caller caller, List<Account> accounts) {
        this.caller = caller;
        this.accounts = accounts;
        client = caller.client.withKey(accounts.getFirst().key);
        feeds = Feeds.of(client);
        group = Group.of(accounts.getFirst().stream.tenant(), "group " + caller.recorder.source())
                .withPatience(Group.LEAST_PATIENCE);
    }

    /** @param fickle null for a steady worker */
    void run(@Nullable RandomGenerator fickle) throws InterruptedException {
        while (!stopped) {
            long start = caller.recorder.now();
            try {
                live(feeds.resume(group, null), fickle);
            } catch (HawserException refused) {
                caller.recorder.add(new Line.Handled(caller.ended(start, Call.Via.CLIENT, 0, refused.failure()),
                        group.tenant(), group.name(), List.of()));
                Thread.sleep(PAUSE);
            }
        }
    }

    private void live(Worker worker, @Nullable RandomGenerator fickle) throws InterruptedException {
        while (!stopped) {
            long start = caller.recorder.now();
            List<StoredEvent> events = worker.next(PAUSE).events();
            if (events.isEmpty()) {
                continue;
            }
            switch (fickle == null ? -1 : fickle.nextInt(3 * BATCHES_PER_FAULT)) {
                case 0 -> {
                    return;
                }
                case 1 -> {
                    worker.close();
                    return;
                }
                case 2 -> pauseUntilReplaced(worker, events.getFirst());
                default -> handle(start, events);
            }
        }
    }

    private void handle(long start, List<StoredEvent> events) {
        List<Seen> seen = events.stream().map(event -> Seen.of(event, null)).toList();
        caller.recorder.add(
                new Line.Handled(caller.ended(start, Call.Via.CLIENT, 0, null), group.tenant(), group.name(), seen));
        seen.forEach(event -> reached.merge(Objects.requireNonNull(event.stream()), event.version(), Math::max));
    }

    /** Only another worker can have saved past an event that this one still holds. */
    private void pauseUntilReplaced(Worker worker, StoredEvent held) throws InterruptedException {
        var range = client.locate(group.tenant());
        int slot = range.shards().indexOf(range.shardOf(held.stream()));
        for (; !stopped; Thread.sleep(PAUSE)) {
            Cursor saved = Cursor.decode(
                    Objects.requireNonNull(feeds.positions(group.tenant()).load(group.name()).cursor()),
                    new Cursor.Feed(client.cluster(), group.tenant(), null));
            if (Objects.requireNonNull(saved).place(slot).after() >= held.index()) {
                caller.recorder.add(new Line.LateSave(caller.recorder.now(), group.name(), worker.save()));
                return;
            }
        }
    }

    /** Waits until the group has handled all that the writers know of. */
    void drain(Duration limit) throws InterruptedException {
        long deadline = System.nanoTime() + limit.toNanos();
        while (accounts.stream().anyMatch(account -> reached.getOrDefault(account.stream, 0L) < account.version())) {
            if (System.nanoTime() > deadline) {
                caller.recorder.stuck("the " + group.name() + " never got to the end of its feed");
                return;
            }
            Thread.sleep(PAUSE);
        }
    }

    void stop() {
        stopped = true;
    }
}
