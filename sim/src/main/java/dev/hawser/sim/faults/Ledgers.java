package dev.hawser.sim.faults;

import static dev.hawser.sim.world.Scheduler.MILLI;
import static dev.hawser.sim.world.Scheduler.SECOND;

import dev.hawser.api.Anchor;
import dev.hawser.api.Event;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.ShardRange;
import dev.hawser.api.StreamAppend;
import dev.hawser.sim.checks.OneHistory;
import dev.hawser.sim.world.Boot;
import dev.hawser.sim.world.Call;
import dev.hawser.sim.world.Dice;
import dev.hawser.sim.world.History.Fact;
import dev.hawser.sim.world.Violation;
import dev.hawser.sim.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A tenant with two streams on each shard, for {@link Disasters}. It writes, reads and pages its feed at any node, and keeps some old cursors. */
final class Ledgers {
    private static final String TENANT = "ledgers";
    private static final int MOST_CURSORS = 32;

    private record Bookmark(Anchor anchor, Fact seen) {}

    private final World world;
    private final Dice dice;
    private final List<Bookmark> bookmarks = new ArrayList<>();
    /** By shard, where the reader of the feed is. */
    private final Map<Integer, Anchor> places = new HashMap<>();
    private String key = "";
    private int events;
    private Runnable alongside = () -> {};

    Ledgers(World world, Operator operator) {
        this.world = world;
        dice = world.dice;
        operator.createTenant(TENANT, world.shape.shards(), issued -> key = issued);
    }

    /** Runs this whenever it sends. */
    void sendAlso(Runnable other) {
        alongside = other;
    }

    /** Sends requests for so long. */
    void run(long nanos) {
        for (long end = world.scheduler.now() + nanos; world.scheduler.now() < end;) {
            send();
            world.scheduler.run(dice.nextLong(400 * MILLI));
        }
    }

    void send() {
        alongside.run();
        int shard = dice.nextInt(world.shape.shards());
        for (Boot boot : List.copyOf(world.network.running())) {
            if (boot.leads(shard)) {
                List<Event> event = List.of(Event.binary("e" + ++events, "", new byte[200]));
                world.call(boot, events % 3 == 0
                        ? new Request.Atomic(key, TENANT,
                                streams(shard).limit(2).map(name -> new StreamAppend(name, event)).toList().reversed())
                        : new Request.Append(key, TENANT, stream(shard), Request.Append.ANY_VERSION, event), _ -> {});
            }
            if (dice.oneIn(8)) {
                world.call(boot, new Request.Read(key, TENANT, stream(shard), 0, dice.among(1, 3, 100), true, null),
                        _ -> {});
            }
            if (dice.oneIn(3)) {
                readOn(boot, shard);
            }
        }
    }

    /** The reader often begins again, so its cursors are made on both sides of a recovery, and by nodes that have missed one. */
    private void readOn(Boot boot, int shard) {
        Anchor seen = places.getOrDefault(shard, Anchor.START);
        world.call(boot,
                new Request.Feed(key, TENANT, null, shard, seen.index(), dice.among(1, 3, 100), dice.among(0, 1, 500),
                        seen),
                reply -> {
                    if (reply instanceof Reply.FeedPage page) {
                        places.put(shard, dice.oneIn(16) ? Anchor.START : page.anchorAt(page.through()));
                    } else if (OneHistory.deniesCursor(reply)) {
                        places.remove(shard);
                    }
                });
    }

    private String stream(int shard) {
        return streams(shard).findFirst().orElseThrow();
    }

    private Stream<String> streams(int shard) {
        ShardRange range = Objects.requireNonNull(world.history.directory().tenant(TENANT)).shards();
        return IntStream.iterate(0, i -> i + 1).mapToObj(i -> "ledger-" + i)
                .filter(name -> range.shardOf(name) == shard);
    }

    /** Tries every old cursor, and takes a new one on each shard. The cluster must serve. */
    void resumeCursors(OneHistory check) {
        for (Bookmark old : bookmarks) {
            check.resumed(old.seen, feed(old.seen.entry.shard(), old.anchor.index(), old.anchor));
        }
        takeCursors(check);
    }

    /** At the end of each shard that has a leader. */
    void takeCursors(OneHistory check) {
        for (int shard = 0; shard < world.shape.shards() && bookmarks.size() < MOST_CURSORS; shard++) {
            Fact tip = check.tip(shard);
            Request.Feed feed = new Request.Feed(key, TENANT, null, shard, tip.entry.index(), 0, 0, Anchor.START);
            for (Boot boot : List.copyOf(world.network.running())) {
                if (boot.leads(shard) && ask(boot, feed) instanceof Reply.FeedPage page) {
                    bookmarks.add(new Bookmark(page.anchorAt(tip.entry.index()), tip));
                }
            }
        }
    }

    private @Nullable Reply ask(Boot boot, Request request) {
        Call call = world.call(boot, request, _ -> {});
        world.scheduler.runUntil(() -> call.reply() != null, 10 * SECOND);
        return call.reply();
    }

    private Reply feed(int shard, long after, Anchor seen) {
        for (long end = world.scheduler.now() + 60 * SECOND; world.scheduler.now() < end;) {
            Reply reply = ask(dice.pick(world.network.running()),
                    new Request.Feed(key, TENANT, null, shard, after, 0, 0, seen));
            if (reply != null && !(reply instanceof Reply.Failure failure && failure.code().isPassing())) {
                return reply;
            }
            world.scheduler.run(10 * MILLI);
        }
        throw new Violation("progress", "no feed of shard " + shard + " is served");
    }
}
