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
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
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
    /** How long past its wait a call goes on for a shard that may be only slow. */
    private static final int OVERTIME_MILLIS = 10_000;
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
    private final Outages outages;
    /** The time of day, since a ticket goes from one machine to another. */
    private final LongSupplier clock;

    /** Never used again once it has left the roster. That is the fence. */
    private long id = newId();
    private boolean joined;
    /** Of the last group that it saw, or 0. That outlasts a reset, so that a deletion is never taken for a new name. */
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
    /** It is fenced under an id that is still in the roster, with which an earlier try could yet save the batch. */
    private boolean owesNewId;
    private Reply.@Nullable Failure trouble;
    private boolean closed;

    Worker(Group group, Feeds feeds, FeedShards shards, Scheduler scheduler, LongSupplier clock) {
        if (shards.width() > Roster.MOST_SHARDS) {
            throw refusal(ErrorCode.TOO_LARGE, "a group shares at most " + Roster.MOST_SHARDS
                    + " shards, and this feed has " + shards.width() + "; follow it with a position");
        }
        this.group = group;
        this.feeds = feeds;
        this.shards = shards;
        this.scheduler = scheduler;
        this.clock = clock;
        positions = feeds.positions(group.tenant());
        lookout = new Lookout(shards, scheduler, clock, roundMillis());
        outages = new Outages(shards);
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
            long left = Math.min(Integer.MAX_VALUE,
                    TimeUnit.MILLISECONDS.convert(wait.minusNanos(System.nanoTime() - began)))
                    + (outages.isUndecided() ? OVERTIME_MILLIS : 0);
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
     * shards since it last saved, or one that it has read no longer answers: those events come again, to it or to
     * others. It rejoins by itself.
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
            lookout.forget();
            meet(Purpose.LEAVE);
        }
    }

    /** All that this worker knows, with its last batch taken as handled, for {@link Feeds#resume}. */
    public synchronized String ticket() {
        long looking = clock.getAsLong();
        lookout.finish(done);
        // The batch has not yet reached its handler.
        handedAt += clock.getAsLong() - looking;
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
            long aim = group.patience().toMillis() / PATIENCE_PARTS;
            long took = Math.max(1, clock.getAsLong() - since);
            // A handler may take as long for one event as for many, which only a larger batch can show.
            long least = took <= 2 * aim ? events + 1L : 1;
            batchSize = (int) Math.min(group.limit(), Math.max(least, events * aim / took));
        }
    }

    /** Null if there was nothing to read from. */
    private @Nullable FeedBatch attempt() {
        boolean met = false;
        try {
            if (hasPassed(MEET_MILLIS, metAt)) {
                meet(Purpose.ROUTINE);
            }
            met = true;
            FeedBatch batch = fetch();
            trouble = outages.trouble();
            return batch;
        } catch (HawserException failure) {
            if (!failure.code().isPassing() || scheduler.isClosed() || Thread.currentThread().isInterrupted()) {
                throw failure;
            }
            trouble = failure.failure();
            if (!met) {
                lookout.forget();
            }
            // Other shards go first next time.
            done.turnTo((done.turn() + 1) % shards.width(), 0);
            return null;
        }
    }

    private @Nullable FeedBatch fetch() {
        int[] slots = IntStream.range(0, shards.width()).filter(outages.review(done, this::owns)).toArray();
        if (slots.length == 0) {
            return null;
        }
        FeedBatch batch = outages.await(new Pager(shards, done.copy(), Math.min(batchSize, group.limit()), scheduler,
                slot -> Arrays.binarySearch(slots, slot) >= 0), done, slots);
        if (batch == null) {
            return fetch();
        }
        if (batch.events().isEmpty()) {
            advance(done, batch);
            unsaved |= batch.isProgress();
        }
        return batch;
    }

    /** Reads the position, and writes it if this worker has something to change. A refusal comes before any write. */
    private void meet(Purpose purpose) {
        // Once, or others' saves could always come between the check and the write.
        Boolean sound = null;
        while (true) {
            Positions.Held held = Feeds.await(positions.read(group.name()));
            if (purpose == Purpose.LEAVE && !held.roster().has(id)) {
                return;
            }
            // One that leaves reads no more, and need not name its types.
            if (purpose != Purpose.LEAVE && !held.roster().members().isEmpty()
                    && !held.roster().isFor(group.scope().types())) {
                throw refusal(ErrorCode.BAD_REQUEST, "this group's workers read other types; stop them first, or if"
                        + " they are dead, reset the position to its own cursor");
            }
            Cursor saved = adopt(held);
            long version = held.saved().version();
            Roster next = purpose == Purpose.LEAVE ? roster.without(Set.of(id)) : plan(version + 1, purpose);
            try {
                if (next != null) {
                    sound = sound != null ? sound : isSound(saved);
                    write(saved, sound, next, version);
                }
                metAt = clock.getAsLong();
                return;
            } catch (VersionConflictException someoneWasFirst) {
                // Decide again, on what they wrote.
            }
        }
    }

    /**
     * Whether the shards still have the places that this worker has reached, which a restore may have lost. One that joins
     * has reached none, and shows instead that it can read the feed at all.
     */
    private boolean isSound(Cursor saved) {
        if (!joined) {
            Feeds.await(Opening.check(shards, saved, scheduler));
        }
        // A shard that may be only slow is waited for if going back would repeat events.
        return ahead(saved, this::owns).noneMatch(unsaved ? outages::isDown : outages::isOut)
                && Opening.confirms(shards, ahead(saved, this::owns).mapToObj(done::place).toList());
    }

    /** If its places are in doubt, the worker goes back to the saved ones. It still writes, under a new id, to fence its earlier tries. */
    private void write(Cursor saved, boolean sound, Roster planned, long version) {
        if (!sound && unsaved && closed) {
            throw refusal(ErrorCode.UNAVAILABLE, "a shard that this worker has read does not answer, so it has"
                    + " neither saved nor left");
        }
        saved.catchUp(done, slot -> sound && owns(slot));
        long nextId = owesNewId || (!sound && unsaved) ? newId() : id;
        Roster next = planned.renamed(id, nextId);
        Positions.settle(positions.write(group.name(), saved.text(), next, version));
        id = nextId;
        owesNewId = false;
        if (!sound) {
            goBackTo(saved);
        }
        unsaved = false;
        savedAt = clock.getAsLong();
        founded = next.founded();
        adopt(new Positions.Held(new Positions.Saved(saved.text(), version + 1), next));
    }

    /** Returns the saved cursor. */
    private Cursor adopt(Positions.Held held) {
        String text = held.saved().cursor();
        if (text == null && founded != 0) {
            throw refusal(ErrorCode.VERSION_CONFLICT, "the group's position was deleted, so this worker stops");
        }
        Cursor saved = parse(text == null && group.fromEnd() ? feeds.end(group.scope()) : text);
        Roster now = held.roster();
        if (joined && !now.has(id)) {
            unsaved = unsaved && !wasSaved(held.saved().version());
            id = newId();
            batchSize = unsaved ? 1 : batchSize;
        }
        // What a spare worker has searched counts only in the group that it was watching.
        boolean goesOn = now.founded() == founded && now.has(id) == joined && (joined || lookout.knowsAnyOf(now));
        if (!goesOn || (unsaved && hasHandedOnUnsaved(now, saved))) {
            owesNewId |= unsaved && now.has(id);
            goBackTo(saved);
        }
        if (unsaved && hasUnheardWrite(now)) {
            // It may have saved the batch, and taken a shard in which this worker is ahead only by others' entries.
            unsaved = isPastAnEvent(held, slot -> now.owns(id, slot));
        }
        roster = now;
        founded = now.founded() == 0 ? founded : now.founded();
        joined = now.has(id);
        done.catchUp(saved, slot -> true);
        unsaved = unsaved && ahead(saved, this::owns).findAny().isPresent();
        lookout.note(now);
        return saved;
    }

    /** Whether a try whose outcome this worker never heard has handed on a shard of which it has since handled events. */
    private boolean hasHandedOnUnsaved(Roster now, Cursor saved) {
        if (!roster.equals(Roster.NONE)) {
            return ahead(saved, slot -> owns(slot) && !now.owns(id, slot)).findAny().isPresent();
        }
        // A ticket does not say which shards were its own. In others' it is past no event.
        return hasUnheardWrite(now)
                && isPastAnEventOfOthers(Feeds.await(positions.read(group.name(), now.wroteAt(id))));
    }

    private boolean hasUnheardWrite(Roster stored) {
        return stored.wroteAt(id) > lookout.seenAt(id);
    }

    /** It throws if it cannot tell, since a guess could save half of a batch that a resent ticket is then told is fenced. */
    private boolean isPastAnEventOfOthers(Positions.Held held) {
        return isPastAnEvent(held, slot -> !held.roster().owns(id, slot));
    }

    private boolean isPastAnEvent(Positions.Held held, IntPredicate slots) {
        return Feeds.await(new Survey(shards, parse(held.saved().cursor()), scheduler).findsEventBefore(done, slots));
    }

    private void goBackTo(Cursor saved) {
        fenced |= unsaved;
        unsaved = false;
        done = saved.copy();
        lookout.forget();
    }

    /**
     * For a worker that is out of the roster: whether a save whose reply it never got had all that it has handled. The
     * position as it is now cannot tell, since others may have handled those events again.
     */
    private boolean wasSaved(long version) {
        Positions.Held last = positions.lastWith(group.name(), id, lookout.seenAt(id), version);
        try {
            if (last == null || isPastAnEvent(last, slot -> last.roster().owns(id, slot))) {
                return false;
            }
        } catch (HawserException behindAndUnreadable) {
            if (last != null && behindAndUnreadable.code().isPassing() && hasUnheardWrite(last.roster())) {
                throw behindAndUnreadable;
            }
            return false;
        }
        return !roster.equals(Roster.NONE) || !isPastAnEventOfOthers(last);
    }

    /** Those of some slots in which this worker is past the saved cursor. */
    private IntStream ahead(Cursor saved, IntPredicate slots) {
        return IntStream.range(0, shards.width()).filter(slots)
                .filter(slot -> saved.place(slot).isBefore(done.place(slot)));
    }

    /** The roster to write as this version, or null if nothing needs writing. */
    private @Nullable Roster plan(long version, Purpose purpose) {
        Roster next = roster.members().isEmpty()
                ? Roster.found(version, group.scope().types(), shards.width())
                : roster;
        Set<Long> stalled = lookout.stalled(roster, id, done);
        next = stalled.isEmpty() ? next : next.evict(stalled, id, version);
        if (!next.has(id) && !next.hasRoom()) {
            return null;
        }
        next = next.with(new Roster.Member(id, version, (int) group.patience().toMillis())).shed(id);
        boolean saves = unsaved && (purpose == Purpose.SAVE || hasPassed(SAVE_MILLIS, savedAt));
        return saves || owesNewId || !roster.hasWrittenSinceEviction(id) || !next.owners().equals(roster.owners())
                ? next
                : null;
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
