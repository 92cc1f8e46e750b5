package dev.hawser.sim.checks;

import dev.hawser.api.Anchor;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.protocol.log.Token;
import dev.hawser.sim.world.Boot;
import dev.hawser.sim.world.Call;
import dev.hawser.sim.world.History.Fact;
import dev.hawser.sim.world.WatchedStore;
import dev.hawser.sim.world.World;
import dev.hawser.storage.StoredBase;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * For a cluster that loses majorities, where the other checks do not hold. From one loss to the next, whatever disks turn up, each
 * shard has one chain: every commit extends it, no replica gives it up, and every answer is true of it.
 */
public final class OneHistory extends Check {
    private final Set<Fact> everCommitted = new HashSet<>();
    /** By shard, the end of its chain. A shard has none between a loss and its recovery. */
    private final Map<Integer, Fact> tips = new HashMap<>();
    /** The end of the chain when each call was made. */
    private final Map<Call, Fact> floors = new HashMap<>();

    public OneHistory(World world) {
        super(world, "one history");
    }

    /** Nothing is promised until {@link #goesOnFrom}. Returns each shard's last commit. */
    public Map<Integer, Fact> suspend() {
        Map<Integer, Fact> last = Map.copyOf(tips);
        tips.clear();
        floors.clear();
        return last;
    }

    public void goesOnFrom(Fact committed) {
        tips.put(committed.entry.shard(), committed);
    }

    public Fact tip(int shard) {
        return Objects.requireNonNull(tips.get(shard));
    }

    /** The entry at an index of the log that ends with {@code last}, or null. */
    public static @Nullable Fact at(@Nullable Fact last, long index) {
        Fact fact = last;
        while (fact != null && fact.entry.index() > index) {
            fact = fact.before;
        }
        return fact != null && fact.entry.index() == index ? fact : null;
    }

    /** Null stands for the start of every log. */
    public static boolean holds(@Nullable Fact last, @Nullable Fact earlier) {
        return earlier == null || earlier.equals(at(last, earlier.entry.index()));
    }

    @Override
    public void committing(Boot boot, Fact fact) {
        Fact tip = tips.get(fact.entry.shard());
        if (tip != null && holds(fact, tip)) {
            tips.put(fact.entry.shard(), fact);
        } else {
            require(tip == null || everCommitted.contains(fact),
                    () -> boot + " commits " + fact + " in a log without " + tip);
        }
        Fact next = fact;
        while (next != null && everCommitted.add(next)) {
            next = next.before;
        }
    }

    @Override
    public void rebasing(Boot boot, StoredBase stored) {
        Fact tip = tips.get(stored.base().shard());
        WatchedStore.Shadow shadow = boot.store().shadow(stored.base().shard());
        Fact own = shadow.committed == 0 ? null : shadow.log.get(shadow.committed - 1);
        require(tip == null || !holds(tip, own) || holds(history.fact(stored.base().end().hash()), own)
                || holds(own, history.fact(stored.base().end().hash())),
                () -> boot + " gives up " + own + " for the base of another history");
    }

    @Override
    public void asked(Call call) {
        Fact tip = tips.get(history.shardOf(call.request));
        if (tip != null) {
            floors.put(call, tip);
        }
    }

    @Override
    public void answered(Call call, Reply reply) {
        Fact floor = floors.remove(call);
        if (floor == null) {
            return;
        }
        Fact tip = tip(floor.entry.shard());
        String written = reply instanceof Reply.Appended one
                ? one.token()
                : reply instanceof Reply.Atomic all ? all.token() : null;
        if (call.request instanceof Request.Write append && written != null) {
            Token token = Objects
                    .requireNonNull(Token.decode(written, world.cluster(), tenant(append.tenant()).id()));
            require(holds(tip, history.fact(token.position().hash())),
                    () -> call + " is acknowledged in another history");
        } else if (call.request instanceof Request.Read read && reply instanceof Reply.Page page) {
            List<String> given = page.events().stream().map(stored -> stored.event().id()).toList();
            List<String> all = ids(tip, read.stream());
            require(page.head() >= ids(floor, read.stream()).size() && page.head() <= all.size()
                    && given.equals(all.subList(0, (int) page.head()).reversed().subList(0, given.size())),
                    () -> call + " gives " + given + " of " + all);
        } else if (call.request instanceof Request.Feed feed) {
            require(!deniesCursor(reply) || !hasEntry(floor, feed, feed.seen()),
                    () -> call + " gets " + reply + ", and nothing of its cursor is lost");
            // With a wait, a replica that has missed the recovery may still give what it had committed.
            require(!(reply instanceof Reply.FeedPage page) || feed.waitMillis() > 0
                    || hasEntry(tip, feed, page.anchorAt(page.through())), () -> call + " ends in another history");
        }
    }

    public static boolean deniesCursor(Reply reply) {
        return reply instanceof Reply.Failure failure
                && (failure.code() == ErrorCode.LOST_IN_RESTORE || failure.code() == ErrorCode.BAD_TOKEN);
    }

    private boolean hasEntry(Fact last, Request.Feed feed, Anchor anchor) {
        Fact fact = at(last, anchor.index());
        return anchor.index() == 0 || (fact != null && saltOf(feed).matches(anchor, fact.entry.position().anchor()));
    }

    /** The log that ends with an entry, newest first. */
    public static List<Fact> backFrom(Fact last) {
        List<Fact> log = new ArrayList<>();
        for (Fact fact = last; fact != null; fact = fact.before) {
            log.add(fact);
        }
        return log;
    }

    private static List<String> ids(Fact last, String stream) {
        return backFrom(last).reversed().stream()
                .flatMap(fact -> fact.entry.events().stream()).filter(stored -> stored.stream().equals(stream))
                .map(stored -> stored.event().id())
                .toList();
    }

    /** Judges the answer to a reader that has seen a log through an entry. */
    public void resumed(Fact seen, Reply reply) {
        Fact tip = tip(seen.entry.shard());
        if (reply instanceof Reply.Failure failure) {
            require(failure.code() == ErrorCode.LOST_IN_RESTORE && !holds(tip, seen),
                    () -> "a cursor at " + seen + " gets " + failure);
            require(failure.version() < seen.entry.index() && holds(tip, at(seen, failure.version())),
                    () -> "a reader at " + seen + " would skip events by going on after " + failure.version());
        } else {
            require(holds(tip, seen), () -> "a cursor at " + seen + " is resumed in another history");
        }
    }
}
