package dev.hawser.client.feed;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Event;
import dev.hawser.api.Limits;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.StreamHead;
import dev.hawser.client.Events;
import dev.hawser.client.HawserException;
import dev.hawser.client.Scheduler;
import dev.hawser.client.StreamList;
import dev.hawser.client.VersionConflictException;
import dev.hawser.protocol.group.Roster;
import dev.hawser.protocol.group.SaveId;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Cursors saved under names. Each name is a stream of the tenant, so a position is as durable as the events it points
 * at. A name keeps to one feed: the tenant's, one of its streams', or all tenants'. Saving takes a credential that may
 * write.
 */
public final class Positions {
    public static final int NAME_BYTES = Limits.NAME_BYTES - Limits.POSITION_PREFIX.length();
    private static final long LONGEST_LIST_NANOS = TimeUnit.SECONDS.toNanos(3);

    /**
     * What a name holds.
     *
     * @param cursor null if nothing has been saved, which a feed takes as its start
     * @param version how often it has been saved
     */
    public record Saved(@Nullable String cursor, long version) {}

    /**
     * A position, and how its readers fare.
     *
     * @param scope the feed that it is for, or null if it holds no cursor of this cluster
     * @param workers for a group, how many shards each worker holds. A dead one stays until events wait for it.
     * @param lag null if this credential cannot read the feed, or the feed refuses the cursor
     */
    public record Status(String name, String cursor, long version, @Nullable FeedScope scope, List<Integer> workers,
            @Nullable Lag lag) {}

    /**
     * Some of a tenant's positions, by name.
     *
     * @param next what to pass as {@code after} for the next page, or null if this is the last
     */
    public record Page(List<Status> positions, @Nullable String next) {}

    /**
     * What a name holds, with its group's workers.
     *
     * @param depth how many partial saves have followed the last whole one
     */
    record Held(Saved saved, Roster roster, SaveId id, int depth) {
        static final Held NOTHING = new Held(new Saved(null, 0), Roster.NONE, SaveId.UNNAMED, 0);
    }

    record Name(String tenant, String name) {}

    /**
     * A save that may or may not have been written.
     *
     * @param cursor null once no later save is a repeat of it
     * @param isUnfenced whether a try with its id had no expected version, and so could still be stored after a reset
     */
    record Unsettled(@Nullable String cursor, long expectedVersion, String eventId, boolean isUnfenced) {}

    private final Map<Name, Unsettled> unsettled;
    private final Feeds feeds;
    private final Feeds.Sender sender;
    private final String key;
    private final String tenant;
    private final Scheduler scheduler;
    private final SaveChain chain;

    Positions(Feeds feeds, Feeds.Sender sender, String key, String cluster, String tenant, Scheduler scheduler,
            Map<Name, Unsettled> unsettled) {
        this.feeds = feeds;
        this.unsettled = unsettled;
        this.scheduler = scheduler;
        this.sender = sender;
        this.key = key;
        this.tenant = tenant;
        chain = new SaveChain(sender, key, cluster, tenant);
    }

    public Saved load(String name) {
        scheduler.requireMayBlock();
        return Feeds.await(loadAsync(name));
    }

    public CompletableFuture<Saved> loadAsync(String name) {
        // The reader begins anew, perhaps after a reset, and may come to the same cursor again.
        unsettled.computeIfPresent(new Name(tenant, name),
                (same, last) -> last.expectedVersion == Request.Append.ANY_VERSION
                        ? new Unsettled(null, last.expectedVersion, last.eventId, true)
                        : last);
        return read(name).thenApply(Held::saved);
    }

    CompletableFuture<Held> read(String name) {
        return read(name, 0);
    }

    /**
     * What the name held just before a worker left its roster, or null if the worker was not in it at {@code seenAt}. An
     * id is in the roster for one stretch of versions, which has ended by {@code goneAt}.
     */
    @Nullable
    Held lastWith(String name, long worker, long seenAt, long goneAt) {
        Held last = null;
        // From the newest in growing steps, since older versions may be only in the archive.
        for (long in = seenAt - 1, out = goneAt; seenAt > 0 && out - in > 1;) {
            long middle = Math.max((in + out) / 2, 2 * out - goneAt - 1);
            Held held = Feeds.await(read(name, middle));
            if (held.roster.has(worker)) {
                last = held;
                in = middle;
            } else {
                out = middle;
            }
        }
        return last;
    }

    /** Version 0 is the newest. */
    CompletableFuture<Held> read(String name, long version) {
        return chain.read(stream(name), version);
    }

    /** Up to {@code limit} positions whose names follow {@code after}. Deleted ones leave a page short, and so does counting their lags for 3 s. */
    public Page list(@Nullable String after, int limit) {
        long began = System.nanoTime();
        return list(after, limit, () -> System.nanoTime() - began > LONGEST_LIST_NANOS);
    }

    Page list(@Nullable String after, int limit, BooleanSupplier isLate) {
        scheduler.requireMayBlock();
        StreamList streams = Feeds.await(StreamList.fetch(sender::send, key, tenant, Limits.POSITION_PREFIX,
                after == null ? null : stream(after), limit));
        List<Status> found = new ArrayList<>();
        for (Iterator<StreamHead> heads = streams.streams().iterator(); heads.hasNext();) {
            String name = nameOf(heads.next().name());
            Status status = status(name);
            if (status != null) {
                found.add(status);
            }
            if (heads.hasNext() && isLate.getAsBoolean()) {
                return new Page(List.copyOf(found), name);
            }
        }
        return new Page(List.copyOf(found), streams.next() == null ? null : nameOf(streams.next()));
    }

    /** Null if there is no such position. */
    public @Nullable Status status(String name) {
        scheduler.requireMayBlock();
        Held held = Feeds.await(read(name));
        String cursor = held.saved.cursor;
        if (cursor == null) {
            return null;
        }
        FeedScope scope = feeds.scopeOf(tenant, cursor);
        return new Status(name, cursor, held.saved.version, scope, held.roster.loads(),
                scope == null ? null : lagOrNull(scope, cursor));
    }

    private @Nullable Lag lagOrNull(FeedScope scope, String cursor) {
        try {
            return feeds.lag(scope, cursor);
        } catch (HawserException refusal) {
            if (refusal.code().isPassing()) {
                throw refusal;
            }
            return null;
        }
    }

    /** Frees the name, and stops its group's workers. Returns false if it held nothing. */
    public boolean delete(String name) {
        try {
            return replace(name, old -> old.saved.cursor == null ? null : "") != null;
        } catch (HawserException refusal) {
            // Such a node takes the deletion for a bad cursor.
            throw refusal.code() != ErrorCode.BAD_TOKEN
                    ? refusal
                    : HawserException.of(Reply.Failure.of(ErrorCode.UNAVAILABLE,
                            "a node of an earlier release cannot delete a position; finish the upgrade"));
        }
    }

    /** Puts the position at a cursor, wherever it is now. Its group's workers go on from there. */
    public Saved reset(String name, String cursor) {
        requireCursor(cursor);
        return Objects.requireNonNull(replace(name, old -> cursor));
    }

    /** Puts the position at the beginning or the end of its feed. Returns null if the name holds nothing. */
    public @Nullable Saved reset(String name, boolean toEnd) {
        String cursor = load(name).cursor;
        FeedScope scope = cursor == null ? null : feeds.scopeOf(tenant, cursor);
        return scope == null ? null : reset(name, toEnd ? feeds.end(scope) : feeds.beginning(scope));
    }

    /**
     * {@linkplain Feeds#acceptLoss Moves a position back to the cut} wherever a restore lost its place, so that its readers
     * or its group can go on. One that was not lost stays where it is, but its workers go back to it, since their own
     * places may be lost. Returns null if the name holds nothing.
     */
    public @Nullable Saved acceptLoss(String name) {
        Saved rewound = replace(name, old -> {
            String cursor = old.saved.cursor;
            FeedScope scope = cursor == null ? null : feeds.scopeOf(tenant, cursor);
            if (cursor == null || scope == null) {
                return null;
            }
            String kept = feeds.acceptLoss(scope, cursor);
            // A worker may be waiting whose joining was lost, so the roster need not show it.
            return kept.equals(cursor) && old.roster.founded() == 0 ? null : kept;
        });
        Saved saved = rewound == null ? load(name) : rewound;
        return saved.cursor == null ? null : saved;
    }

    /**
     * The cursor for a reader that begins at the feed's end because this name holds nothing. After a restore or a recovery of the name's
     * shard, it may hold nothing because its saves were lost, and the end would skip the events since.
     *
     * @param acceptsLoss whether it then begins at that shard's cut, and at the start of any other
     * @throws HawserException {@code LOST_IN_RESTORE} if not, and there are such events
     */
    public String startAtEnd(String name, FeedScope scope, boolean acceptsLoss) {
        String end = feeds.end(scope);
        String cut = feeds.beforeLoss(tenant, stream(name), scope);
        if (cut == null || !feeds.isShortOf(scope, cut, end)) {
            return end;
        } else if (!acceptsLoss) {
            throw HawserException.of(Reply.Failure.of(ErrorCode.LOST_IN_RESTORE, "the position '" + name
                    + "' holds nothing, but a restore or a recovery may have lost it, and starting at the end would then skip events."
                    + " Accept the loss or start at the beginning; or, if the name is new, first reset it to a cursor of the feed's end"));
        }
        return cut;
    }

    /** Saves over whatever others save meanwhile, unless the change gives null. */
    private @Nullable Saved replace(String name, Function<Held, @Nullable String> change) {
        scheduler.requireMayBlock();
        while (true) {
            Held old = Feeds.await(read(name));
            String text = change.apply(old);
            try {
                return text == null ? null : settle(write(name, text, Roster.NONE, SaveId.UNNAMED, old.saved.version));
            } catch (VersionConflictException someoneWasFirst) {
                // Each conflict is another's progress.
            }
        }
    }

    /** Moves the position on. A cursor behind the saved one, as a stale reader's is, gets a version conflict. */
    public Saved save(String name, String cursor) {
        return save(name, cursor, Request.Append.ANY_VERSION);
    }

    /**
     * Saves only if nobody else has since {@code expectedVersion}, which fences a second reader of the same name. This
     * form can also rewind the position. After either form's unknown outcome, repeat the call through the same {@link Feeds}.
     */
    public Saved save(String name, String cursor, long expectedVersion) {
        scheduler.requireMayBlock();
        return settle(saveAsync(name, cursor, expectedVersion));
    }

    static Saved settle(CompletableFuture<Saved> save) {
        try {
            // Not interruptible: the deadline ends the wait, and says truly whether anything may have been written.
            return save.join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof HawserException refusal ? refusal : e;
        }
    }

    public CompletableFuture<Saved> saveAsync(String name, String cursor, long expectedVersion) {
        requireCursor(cursor);
        return write(name, cursor, Roster.NONE, SaveId.UNNAMED, expectedVersion);
    }

    /** For a save that other clients may repeat. Of those with one {@code requestId}, only the first is stored. */
    public CompletableFuture<Saved> saveAsync(String name, String cursor, long expectedVersion, UUID requestId) {
        requireCursor(cursor);
        return append(name, cursor, Roster.NONE, SaveId.eventIdOf(requestId), false, expectedVersion);
    }

    private static void requireCursor(String cursor) {
        if (!cursor.matches("[A-Za-z0-9_-]+")) {
            throw HawserException
                    .of(Reply.Failure.of(ErrorCode.BAD_TOKEN, "this is not a cursor that a feed returned"));
        }
    }

    /** An empty cursor deletes. */
    CompletableFuture<Saved> write(String name, String cursor, Roster roster, SaveId id, long expectedVersion) {
        return append(name, cursor, roster, id.eventId(Events.newId()), true, expectedVersion);
    }

    private CompletableFuture<Saved> append(String name, String cursor, Roster roster, String eventId,
            boolean isOwnId, long expectedVersion) {
        // An id made from the arguments would also let two readers that save the same cursor both pass the fence.
        Name position = new Name(tenant, name);
        Unsettled last = unsettled.get(position);
        // Workers read the position after a failure, and may then write another roster beside the same cursor.
        boolean repeatable = !SaveId.parse(eventId).namesBatch();
        boolean isRetry = last != null && cursor.equals(last.cursor) && last.expectedVersion == expectedVersion;
        // The next save takes an unfenced one's id, whatever its cursor and version.
        boolean takesId = repeatable && last != null
                && (isRetry || (last.isUnfenced && isOwnId))
                && unsettled.remove(position, last);
        Unsettled unfenced = last != null && takesId && last.isUnfenced ? last : null;
        Event event = new Event(last != null && takesId ? last.eventId : eventId, Limits.POSITION_TYPE,
                cursor.getBytes(StandardCharsets.US_ASCII), false, roster.encode());
        return sender.send(new Request.Append(key, tenant, stream(name), expectedVersion, List.of(event)))
                .thenCompose(reply -> {
                    ErrorCode code = reply instanceof Reply.Failure failure ? failure.code() : null;
                    if (takesId && (code == ErrorCode.ID_CONFLICT || (!isRetry && reply.duplicate()))) {
                        // The earlier save is stored, and can do no more harm.
                        return append(name, cursor, roster, eventId, isOwnId, expectedVersion);
                    } else if (code != null && repeatable
                            && (code == ErrorCode.OUTCOME_UNKNOWN || (takesId && code.isPassing()))) {
                        unsettled.put(position, new Unsettled(cursor, expectedVersion, event.id(),
                                unfenced != null || expectedVersion == Request.Append.ANY_VERSION));
                    } else if (code != null && unfenced != null) {
                        unsettled.putIfAbsent(position, unfenced);
                    }
                    return CompletableFuture
                            .completedFuture(new Saved(cursor, Feeds.expect(Reply.Appended.class, reply).version()));
                });
    }

    private static String nameOf(String stream) {
        return stream.substring(Limits.POSITION_PREFIX.length());
    }

    private static String stream(String name) {
        String problem = name.getBytes(StandardCharsets.UTF_8).length > NAME_BYTES
                ? "the position name is longer than " + NAME_BYTES + " bytes of UTF-8"
                : Limits.nameProblem("position name", name);
        if (problem != null) {
            throw HawserException.of(Reply.Failure.of(ErrorCode.BAD_REQUEST, problem));
        }
        return Limits.POSITION_PREFIX + name;
    }
}
