package dev.hawser.client.feed;

import dev.hawser.api.Cursor;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.client.HawserException;
import dev.hawser.client.Scheduler;
import dev.hawser.client.VersionConflictException;
import dev.hawser.wire.MalformedException;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One of the workers that share a feed. Each event goes to one of them, and to another only if that one fails to save
 * it. A worker has no thread of its own: it reads, saves and hands over within its caller's calls.
 *
 * <p>A shard's saved place moves only by its owner, at the version that shows it to be the owner, and to where that
 * owner has come from a saved place with every event handled. So no event is skipped, whatever the clock says.
 */
public final class Worker implements AutoCloseable {
    private static final int MEET_MILLIS = 500;
    private static final int SAVE_MILLIS = 1000;
    private static final int SHORTEST_PAUSE_MILLIS = 5;
    private static final int LONGEST_PAUSE_MILLIS = 200;
    private static final int FIRST_BATCH = 16;
    /** A batch is sized to take this part of the patience, so that a slow handler is not taken for a dead one. */
    private static final int PATIENCE_PARTS = 5;
    /** An idle worker must find an event, and save it, before the others take it for dead. */
    private static final int ROUNDS_IN_PATIENCE = 4;
    private static final SecureRandom IDS = new SecureRandom();

    private enum Purpose {
        ROUTINE, SAVE, LEAVE
    }

    private final Group group;
    private final Feeds feeds;
    private final Positions positions;
    private final FeedShards shards;
    private final Scheduler scheduler;
    private final Lookout lookout;
    /** The time of day, since a ticket goes from one machine to another. */
    private final LongSupplier clock;

    /** Never used again once it has left the roster. That is the fence. */
    private long id = newId();
    private boolean joined;
    private long founded;
    private Roster roster = Roster.NONE;
    /** Between the saved position and this, every event is handled. */
    private Cursor done;
    private boolean unsaved;
    private @Nullable FeedBatch inHand;
    private long handedAt;
    private int batchSize = FIRST_BATCH;
    /** Lasts from one call to the next, or a caller who waits briefly would keep an idle worker busy. */
    private long pauseMillis = SHORTEST_PAUSE_MILLIS;
    private long metAt;
    private long savedAt;
    private boolean fenced;
    private Reply.@Nullable Failure trouble;
    private boolean closed;

    Worker(Group group, Feeds feeds, FeedShards shards, Scheduler scheduler, LongSupplier clock) {
        this.group = group;
        this.feeds = feeds;
        this.shards = shards;
        this.scheduler = scheduler;
        this.clock = clock;
        positions = feeds.positions(group.tenant());
        lookout = new Lookout(shards, scheduler, roundMillis());
        done = parse(null);
    }

    synchronized Worker start() {
        meet(Purpose.ROUTINE);
        return this;
    }

    /**
     * Takes the last batch as handled, and returns the next events of this worker's shards, or an empty batch if none
     * comes in time. What is handled is saved about once a second.
     *
     * @throws HawserException if the worker cannot go on, as when its credential is revoked or its position deleted
     */
    public synchronized FeedBatch next(Duration wait) {
        scheduler.requireMayBlock();
        finishBatch();
        long began = System.nanoTime();
        while (!closed) {
            FeedBatch batch = attempt();
            if (batch != null && !batch.events().isEmpty()) {
                pauseMillis = SHORTEST_PAUSE_MILLIS;
                inHand = batch;
                handedAt = clock.getAsLong();
                return batch;
            }
            long left = TimeUnit.MILLISECONDS.convert(wait.minusNanos(System.nanoTime() - began));
            if (left <= 0) {
                break;
            }
            long pause = pauseMillis;
            pauseMillis = Math.min(2 * pause, Math.max(LONGEST_PAUSE_MILLIS, roundMillis()));
            pause(Math.min(pause, left));
            if (pause >= left) {
                // The caller's next call asks again.
                break;
            }
        }
        return new FeedBatch(done.copy(), List.of(), false);
    }

    /** Takes the last batch as handled up to and including {@code events().get(position)}, for the next save. */
    public synchronized void handled(int position) {
        if (inHand != null) {
            done.catchUp(inHand.after(position), slot -> true);
            unsaved = true;
        }
    }

    /**
     * Takes the last batch as handled, and saves now. Returns false, and saves nothing, if this worker has lost its
     * shards since it last saved: others get those events again. It rejoins by itself.
     */
    public synchronized boolean save() {
        scheduler.requireMayBlock();
        finishBatch();
        if (!closed) {
            meet(Purpose.SAVE);
        }
        boolean kept = !fenced && !closed;
        fenced = false;
        return kept;
    }

    /** The shards that this worker held when it last looked. None, while the group has more workers than shards. */
    public synchronized List<Integer> shards() {
        return IntStream.range(0, shards.width()).filter(this::owns).mapToObj(shards.ids()::get).toList();
    }

    /** Why the last attempt to read or save failed, or null. The worker keeps trying. */
    public synchronized Reply.@Nullable Failure trouble() {
        return trouble;
    }

    /**
     * Saves what is handled and leaves, so that others take over at once. The last batch is not taken as handled, since
     * a failed handler also ends here: call {@link #save} first.
     */
    @Override
    public synchronized void close() {
        if (!closed) {
            scheduler.requireMayBlock();
            closed = true;
            notifyAll();
            meet(Purpose.LEAVE);
        }
    }

    /** All that this worker knows, with its last batch taken as handled, for {@link Feeds#resume}. */
    public synchronized String ticket() {
        Cursor after = done.copy();
        if (inHand != null) {
            advance(after, inHand);
        }
        WireWriter out = new WireWriter().i64(joined ? id : Roster.NOBODY).number(founded).string(after.text())
                .bool(unsaved || inHand != null).number(batchSize)
                .number(inHand == null ? 0 : inHand.events().size()).i64(handedAt);
        lookout.write(out);
        return Base64.getUrlEncoder().withoutPadding().encodeToString(out.toBytes());
    }

    synchronized Worker resume(String ticket) {
        try {
            return WireReader.whole(Base64.getUrlDecoder().decode(ticket), in -> {
                long member = in.i64();
                joined = member != Roster.NOBODY;
                id = joined ? member : id;
                founded = in.number();
                done = parse(in.string());
                unsaved = in.bool();
                batchSize = Math.max(1, in.smallNumber());
                resize(in.smallNumber(), in.i64());
                lookout.read(in);
                return this;
            });
        } catch (MalformedException | IllegalArgumentException e) {
            throw refusal(ErrorCode.BAD_TOKEN, "this is not a worker's ticket; pass the last one, or none to join");
        }
    }

    private void finishBatch() {
        if (inHand != null) {
            advance(done, inHand);
            unsaved = true;
            resize(inHand.events().size(), handedAt);
            inHand = null;
        }
    }

    private static void advance(Cursor cursor, FeedBatch batch) {
        Cursor end = batch.end();
        cursor.catchUp(end, slot -> true);
        cursor.turnTo(end.turn(), end.pagesInTurn());
    }

    private void resize(int events, long since) {
        if (events > 0) {
            long fit = events * group.patience().toMillis() / PATIENCE_PARTS / Math.max(1, clock.getAsLong() - since);
            batchSize = (int) Math.max(1, Math.min(group.limit(), fit));
        }
    }

    /** Null if there was nothing to read from. */
    private @Nullable FeedBatch attempt() {
        try {
            if (hasPassed(MEET_MILLIS, metAt)) {
                meet(Purpose.ROUTINE);
            }
            FeedBatch batch = roster.load(id) == 0 ? null : fetch();
            trouble = null;
            return batch;
        } catch (HawserException failure) {
            if (!failure.code().isPassing() || scheduler.isClosed() || Thread.currentThread().isInterrupted()) {
                throw failure;
            }
            trouble = failure.failure();
            lookout.forget();
            // Other shards go first next time.
            done.turnTo((done.turn() + 1) % shards.width(), 0);
            return null;
        }
    }

    private FeedBatch fetch() {
        FeedBatch batch = Feeds.await(
                new Pager(shards, done.copy(), Math.min(batchSize, group.limit()), scheduler, this::owns).fill());
        if (batch.events().isEmpty()) {
            advance(done, batch);
            unsaved |= batch.isProgress();
        }
        return batch;
    }

    /** Reads the position, and writes it if this worker has something to change. */
    private void meet(Purpose purpose) {
        while (true) {
            Positions.Held held = Feeds.await(positions.read(group.name()));
            if (purpose == Purpose.LEAVE && !held.roster().has(id)) {
                return;
            }
            Cursor saved = adopt(held);
            long version = held.saved().version();
            Roster next = purpose == Purpose.LEAVE ? roster.without(Set.of(id)) : plan(version + 1, purpose);
            try {
                if (next != null) {
                    saved.catchUp(done, this::owns);
                    Positions.settle(positions.write(group.name(), saved.text(), next, version));
                    unsaved = false;
                    savedAt = clock.getAsLong();
                    founded = next.founded();
                    adopt(new Positions.Held(new Positions.Saved(saved.text(), version + 1), next));
                }
                metAt = clock.getAsLong();
                return;
            } catch (VersionConflictException someoneWasFirst) {
                // Decide again, on what they wrote.
            }
        }
    }

    /** Returns the saved cursor. */
    private Cursor adopt(Positions.Held held) {
        String text = held.saved().cursor();
        if (text == null && founded != 0) {
            throw refusal(ErrorCode.VERSION_CONFLICT, "the group's position was deleted, so this worker stops");
        }
        if (!held.roster().members().isEmpty() && !held.roster().has(id) && held.roster().types() != types()) {
            throw refusal(ErrorCode.BAD_REQUEST, "this group's workers read other types; stop them first, or if they"
                    + " are dead, reset the position to its own cursor");
        }
        Cursor saved = parse(text == null && group.fromEnd() ? feeds.end(group.scope()) : text);
        // A save whose outcome was unknown may have handed shards on.
        fenced |= unsaved && held.roster().load(id) < roster.load(id);
        roster = held.roster();
        if (roster.founded() != founded || roster.has(id) != joined) {
            if (joined && !roster.has(id)) {
                id = newId();
                fenced |= unsaved;
                batchSize = unsaved ? 1 : batchSize;
            }
            founded = roster.founded();
            joined = roster.has(id);
            done = saved.copy();
            unsaved = false;
            lookout.forget();
        }
        done.catchUp(saved, slot -> true);
        return saved;
    }

    /** The roster to write as this version, or null if nothing needs writing. */
    private @Nullable Roster plan(long version, Purpose purpose) {
        Roster next = roster.members().isEmpty() ? Roster.found(version, types(), shards.width()) : roster;
        Set<Long> stalled = lookout.stalled(roster, id, done, clock.getAsLong());
        next = stalled.isEmpty() ? next : next.evict(stalled, id, version);
        if (!next.has(id) && !next.hasRoom()) {
            return null;
        }
        next = next.with(new Roster.Member(id, version, (int) group.patience().toMillis())).shed(id);
        boolean saves = unsaved && (purpose == Purpose.SAVE || hasPassed(SAVE_MILLIS, savedAt));
        return saves || !roster.hasWrittenSinceEviction(id) || !next.owners().equals(roster.owners()) ? next : null;
    }

    /** Asking every shard of a wide feed is dear, so it is done at most this often while nothing happens. */
    private long roundMillis() {
        return Math.min(shards.width(), group.patience().toMillis() / ROUNDS_IN_PATIENCE);
    }

    private boolean hasPassed(long millis, long since) {
        return Math.abs(clock.getAsLong() - since) >= millis;
    }

    private boolean owns(int slot) {
        return roster.owns(id, slot);
    }

    private int types() {
        return String.join("\n", new TreeSet<>(group.scope().types())).hashCode();
    }

    private Cursor parse(@Nullable String text) {
        return feeds.parse(text, group.scope(), shards.width());
    }

    @SuppressWarnings("WaitNotInLoop") // The loop is the caller's.
    private void pause(long millis) {
        try {
            wait(millis);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw refusal(ErrorCode.UNAVAILABLE, "interrupted while reading a feed");
        }
    }

    private static long newId() {
        return IDS.nextLong() | 1;
    }

    private static HawserException refusal(ErrorCode code, String message) {
        return HawserException.of(Reply.Failure.of(code, message));
    }
}
