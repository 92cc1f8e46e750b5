package dev.hawser.client.feed;

import dev.hawser.api.Cursor;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.client.HawserException;
import dev.hawser.client.OutcomeUnknownException;
import dev.hawser.client.Scheduler;
import dev.hawser.client.VersionConflictException;
import dev.hawser.protocol.group.Roster;
import dev.hawser.wire.MalformedException;
import java.time.Duration;
import java.util.Arrays;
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
    /** A worker that keeps up asks about 2,000 shards a second, so long as that delays no event by more than this. */
    private static final int LONGEST_REST_MILLIS = 50;
    /** An idle worker must find an event, and save it, before the others take it for dead. */
    private static final int ROUNDS_IN_PATIENCE = 4;
    /** How long past its wait a call goes on for a shard that may be only slow. */
    private static final int OVERTIME_MILLIS = 10_000;

    private enum Purpose {
        ROUTINE, SAVE, LEAVE
    }

    private final Group group;
    private final Feeds feeds;
    private final Positions positions;
    private final FeedShards shards;
    private final Doubts doubts;
    private final Scheduler scheduler;
    private final Lookout lookout;
    private final Outages outages;
    private final OwnSaves saves;
    private final GroupWrites writes;
    private final Pace pace;
    private final Stock stock;
    private final Yield recent = new Yield();
    private final WorkerClock clock;

    /** Never used again once it has left the roster. That is the fence. */
    private long id = GroupWrites.newWorkerId();
    private boolean joined;
    /** Of the last group that it saw, or 0. That outlasts a reset, so that a deletion is never taken for a new name. */
    private long founded;
    private Roster roster = Roster.NONE;
    /** Between the saved position and this, every event is handled. */
    private Cursor done;
    /** It has passed events of other types, which is worth a save but needs no verdict. */
    private boolean passedOthers;
    private @Nullable FeedBatch inHand;
    private long handedAt;
    /** Lasts from one call to the next, or a caller who waits briefly would keep an idle worker busy. */
    private long pauseMillis = SHORTEST_PAUSE_MILLIS;
    /** By {@link System#nanoTime}. After a round that left nothing, the next begins no sooner, unless the caller will not wait. */
    private long restsUntil = System.nanoTime();
    private long metAt;
    private long savedAt;
    /** The last batch is not saved, and never will be. */
    private boolean fenced;
    /** A write may yet land. The worker writes again before it reads on, so that no batch grows after a save has named it. */
    private boolean inDoubt;
    private Reply.@Nullable Failure trouble;
    private boolean closed;

    Worker(Group group, Feeds feeds, FeedShards feed, Scheduler scheduler, LongSupplier timeOfDay) {
        doubts = new Doubts(feed);
        shards = doubts.guarded();
        if (shards.width() > Roster.MOST_SHARDS) {
            throw refusal(ErrorCode.TOO_LARGE, "a group shares at most " + Roster.MOST_SHARDS
                    + " shards, and this feed has " + shards.width() + "; follow it with a position");
        }
        this.group = group;
        this.feeds = feeds;
        this.scheduler = scheduler;
        clock = new WorkerClock(timeOfDay);
        positions = feeds.positions(group.tenant());
        lookout = new Lookout(shards, scheduler, clock, roundMillis());
        outages = new Outages(shards);
        saves = new OwnSaves(positions, group.name(), held -> parse(held.saved().cursor()));
        writes = new GroupWrites(positions, group.name());
        pace = new Pace(group);
        stock = new Stock(shards.scope().wholeAppends());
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
        long rest = Math.min(TimeUnit.NANOSECONDS.toMillis(restsUntil - began), TimeUnit.MILLISECONDS.convert(wait));
        if (rest > 0 && !closed) {
            pause(rest);
        }
        while (!closed) {
            FeedBatch batch = attempt();
            if (batch != null && !batch.isEmpty()) {
                pauseMillis = SHORTEST_PAUSE_MILLIS;
                inHand = batch;
                fenced = false;
                pace.handedOut(batch);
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
            advance(done, inHand.after(position));
            saves.handled();
        }
    }

    /**
     * Takes the last batch as handled, and saves now. Returns false if that batch is not saved and never will be, because
     * this worker has lost its shards or one that it has read no longer answers: its events come again, to this worker or to
     * others. It rejoins by itself.
     *
     * @throws HawserException if it cannot tell yet; call it again for the verdict
     */
    public synchronized boolean save() {
        scheduler.requireMayBlock();
        if (closed && inDoubt) {
            leave();
        }
        finishBatch();
        if (!closed) {
            meet(Purpose.SAVE);
        }
        boolean kept = !fenced && !saves.hasUnsavedBatch();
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
     * a failed handler also ends here: call {@link #save} first. An interrupt does not keep it from leaving.
     */
    @Override
    public synchronized void close() {
        if (!closed) {
            scheduler.requireMayBlock();
            closed = true;
            notifyAll();
            lookout.forget();
            leave();
        }
    }

    /** An interrupt is how executors stop a worker, and each wait here has the client's deadline. */
    private void leave() {
        boolean interrupted = Thread.interrupted();
        try {
            meet(Purpose.LEAVE);
        } catch (HawserException failure) {
            if (!Thread.currentThread().isInterrupted()) {
                throw failure;
            }
            leave();
        } finally {
            if (interrupted) {
                Thread.currentThread().interrupt();
            }
        }
    }

    /** All that this worker knows, with its last batch taken as handled, for {@link Feeds#resume}. */
    public String ticket() {
        return ticket(false);
    }

    /** The same, for a server. A node of an earlier release refuses a ticket with places that have yet to be judged. */
    public synchronized String ticket(boolean forEarlierReleases) {
        long looking = clock.getAsLong();
        lookout.finish(done);
        // The batch has not yet reached its handler.
        handedAt += clock.getAsLong() - looking;
        Cursor after = done.copy();
        if (inHand != null) {
            advance(after, inHand.end());
        }
        return new Ticket(joined ? id : Roster.NOBODY, saves.wroteAt(), founded, after.text(),
                hasMoved() || inHand != null, pace.batchSize(), inHand == null ? 0 : inHand.events().size(), handedAt,
                pace.delay(), lookout.lookedAt(), lookout.watches(), forEarlierReleases ? List.of() : doubts.places())
                .text();
    }

    synchronized Worker resume(String text) {
        Ticket ticket;
        try {
            ticket = Ticket.parse(text, shards.width());
        } catch (MalformedException | IllegalArgumentException e) {
            throw refusal(ErrorCode.BAD_TOKEN, "this is not a worker's ticket; pass the last one, or none to join");
        }
        clock.resume(ticket);
        ticket.doubts().forEach(doubts::add);
        joined = ticket.member() != Roster.NOBODY;
        id = joined ? ticket.member() : id;
        founded = ticket.founded();
        done = parse(ticket.cursor());
        saves.startAt(ticket.wroteAt());
        if (ticket.unsaved() && joined) {
            saves.handled();
        }
        pace.resume(ticket.batchSize(), ticket.delay());
        pace.handled(ticket.events(), clock.getAsLong() - ticket.handedAt());
        lookout.resume(ticket.lookedAt(), ticket.watches());
        return this;
    }

    private void finishBatch() {
        if (inHand != null) {
            advance(done, inHand.end());
            saves.handled();
            pace.handled(inHand.events().size(), clock.getAsLong() - handedAt);
            inHand = null;
        }
    }

    private static void advance(Cursor cursor, Cursor to) {
        cursor.catchUp(to, slot -> true);
        cursor.turnTo(to.turn(), to.pagesInTurn());
    }

    /** Null if there was nothing to read from. */
    private @Nullable FeedBatch attempt() {
        boolean met = false;
        try {
            if (clock.hasPassed(MEET_MILLIS, metAt)) {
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
        IntPredicate reads = slot -> Arrays.binarySearch(slots, slot) >= 0;
        int limit = Math.min(pace.batchSize(), group.limit());
        FeedBatch batch = stock.take(done, reads, limit, clock.getAsLong());
        if (batch != null) {
            return batch;
        }
        restsUntil = System.nanoTime();
        FeedBatch page = outages.await(
                new Pager(shards, done.copy(), limit, stock.batches(limit), scheduler, reads, recent),
                done, slots);
        if (page == null) {
            return fetch();
        } else if (!page.more()) {
            restsUntil += TimeUnit.MILLISECONDS.toNanos(Math.min(slots.length / 2, LONGEST_REST_MILLIS));
        }
        batch = stock.fill(page, limit, clock.getAsLong());
        if (batch.isEmpty()) {
            advance(done, batch.end());
            passedOthers |= batch.isProgress();
            pace.idle();
        }
        return batch;
    }

    /** Reads the position, and writes it if this worker has something to change. A refusal comes before any write. */
    private void meet(Purpose purpose) {
        // Once, or others' saves could always come between the check and the write.
        Boolean sound = null;
        // Until a meeting has ended well, the worker reads nothing.
        metAt = 0;
        while (true) {
            Positions.Held held = Feeds.await(positions.read(group.name()));
            if (purpose == Purpose.LEAVE && !held.roster().has(id)) {
                saves.catchUp(id, held, done);
                inDoubt = false;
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
                    write(held, saved, sound, next);
                }
                metAt = clock.getAsLong();
                inDoubt = false;
                return;
            } catch (OutcomeUnknownException unanswered) {
                inDoubt = true;
                throw unanswered;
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
        return ahead(saved, this::owns).noneMatch(saves.hasUnsavedBatch() ? outages::isDown : outages::isOut)
                && Opening.confirms(shards, ahead(saved, this::owns).mapToObj(done::place).toList());
    }

    /**
     * A worker that is overtaken, or whose places are in doubt, goes back to the saved ones. If that loses a batch it takes
     * a new id, so that no other try can save the batch afterwards.
     */
    private void write(Positions.Held held, Cursor before, boolean sound, Roster planned) {
        if (!sound && saves.hasUnsavedBatch() && closed) {
            throw refusal(ErrorCode.UNAVAILABLE, "a shard that this worker has read does not answer, so it has"
                    + " neither saved nor left");
        }
        boolean moves = sound && !saves.isOvertaken(id, roster);
        Cursor saved = before.copy();
        saved.catchUp(done, slot -> moves && owns(slot));
        // Or workers that each read a little and leave would all begin with the same shard.
        saved.turnTo(done.turn(), done.pagesInTurn());
        long nextId = !moves && saves.hasUnsavedBatch() ? GroupWrites.newWorkerId() : id;
        Roster next = planned.renamed(id, nextId);
        Positions.Held written = writes.write(held, before, saved, next, saves.nextSave(id, moves));
        id = nextId;
        if (!moves) {
            doubts.leave(done, saved);
            goBackTo(saved);
        }
        saves.wrote(written);
        passedOthers = false;
        savedAt = clock.getAsLong();
        founded = next.founded();
        adopt(written);
    }

    /** Returns the saved cursor. */
    private Cursor adopt(Positions.Held held) {
        String text = held.saved().cursor();
        if (text == null && founded != 0) {
            // A deletion is itself a save.
            throw held.saved().version() < founded
                    ? refusal(ErrorCode.LOST_IN_RESTORE,
                            "a restore or a recovery lost the group's position; join the group anew")
                    : refusal(ErrorCode.VERSION_CONFLICT, "the group's position was deleted, so this worker stops");
        }
        Cursor saved = parse(
                text == null && group.fromEnd() ? positions.startAtEnd(group.name(), group.scope(), false) : text);
        Roster now = held.roster();
        // What a spare worker has searched counts only in the group that it was watching.
        boolean goesOn = now.founded() == founded && now.has(id) == joined && (joined || lookout.knowsAnyOf(now));
        if (!goesOn && wasReset(held)) {
            doubts.clear();
        } else if (joined && (!goesOn || now.wroteAt(id) < saves.wroteAt())) {
            // It is evicted, or its saves are lost, and others may have saved past its places since.
            doubts.leave(done, saved);
            doubts.judge();
        }
        saves.catchUp(id, held, done);
        if (now.founded() != founded) {
            pace.forget();
        }
        if (!goesOn) {
            goBackTo(saved);
        }
        if (joined && !now.has(id)) {
            if (saves.hasUnsavedBatch()) {
                pace.replaced();
            }
            id = GroupWrites.newWorkerId();
            saves.startAt(0);
        }
        roster = now;
        founded = now.founded() == 0 ? founded : now.founded();
        joined = now.has(id);
        done.catchUp(saved, slot -> true);
        passedOthers = passedOthers && ahead(saved, this::owns).findAny().isPresent();
        pace.review(saved);
        lookout.note(now);
        return saved;
    }

    /** Whether someone has put the position somewhere, or accepted its loss, since this worker's group began. */
    private boolean wasReset(Positions.Held held) {
        long began = held.roster().founded();
        if (founded == 0 || began == 0) {
            return held.saved().version() >= founded;
        }
        return began > founded && Feeds.await(positions.read(group.name(), began - 1)).roster().founded() == 0;
    }

    private void goBackTo(Cursor saved) {
        fenced |= saves.hasUnsavedBatch();
        passedOthers = false;
        done = saved.copy();
        lookout.forget();
    }

    private boolean hasMoved() {
        return saves.hasUnsavedBatch() || passedOthers;
    }

    /** Those of some slots in which this worker is past the saved cursor. */
    private IntStream ahead(Cursor saved, IntPredicate slots) {
        return IntStream.range(0, shards.width()).filter(slots)
                .filter(slot -> saved.place(slot).isBefore(done.place(slot)));
    }

    /** The roster to write as this version, or null if nothing needs writing. */
    private @Nullable Roster plan(long version, Purpose purpose) {
        // Only a reset makes the group begin anew, so that any worker can tell that there has been one.
        Roster next = roster.members().isEmpty()
                ? Roster.found(roster.founded() == 0 ? version : roster.founded(), group.scope().types(),
                        shards.width())
                : roster;
        Set<Long> stalled = lookout.stalled(roster, id, done);
        next = stalled.isEmpty() ? next : next.evict(stalled, id, version);
        if (!next.has(id) && !next.hasRoom()) {
            return null;
        }
        next = next.with(new Roster.Member(id, version, pace.patienceMillis())).shed(id);
        boolean isDue = hasMoved() && (purpose == Purpose.SAVE || clock.hasPassed(SAVE_MILLIS, savedAt));
        boolean isCurrent = roster.hasWrittenSinceEviction(id) && roster.hasPatience(id, pace.patienceMillis())
                && next.owners().equals(roster.owners());
        return isDue || inDoubt || saves.isOvertaken(id, roster) || !isCurrent ? next : null;
    }

    /** Asking every shard of a wide feed is dear, so it is done at most this often while nothing happens. */
    private long roundMillis() {
        return Math.min(shards.width(), group.patience().toMillis() / ROUNDS_IN_PATIENCE);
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

    private static HawserException refusal(ErrorCode code, String message) {
        return HawserException.of(Reply.Failure.of(code, message));
    }
}
