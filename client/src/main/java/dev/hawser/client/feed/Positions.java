package dev.hawser.client.feed;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Event;
import dev.hawser.api.Limits;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.StoredEvent;
import dev.hawser.client.HawserException;
import dev.hawser.client.Scheduler;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * Cursors saved under names. Each name is a stream of the tenant, so a position is as durable as the events it points
 * at. A name keeps to one feed: the tenant's, one of its streams', or all tenants'. Saving takes a credential that may
 * write.
 */
public final class Positions {
    public static final int NAME_BYTES = Limits.NAME_BYTES - Limits.POSITION_PREFIX.length();

    /**
     * What a name holds.
     *
     * @param cursor null if nothing has been saved, which a feed takes as its start
     * @param version how often it has been saved
     */
    public record Saved(@Nullable String cursor, long version) {}

    record Name(String tenant, String name) {}

    /** A save that may or may not have been written. */
    record Unsettled(String cursor, long expectedVersion, String eventId) {}

    private final Map<Name, Unsettled> unsettled;
    private final Feeds.Sender sender;
    private final String key;
    private final String tenant;
    private final Scheduler scheduler;

    Positions(Feeds.Sender sender, String key, String tenant, Scheduler scheduler, Map<Name, Unsettled> unsettled) {
        this.unsettled = unsettled;
        this.scheduler = scheduler;
        this.sender = sender;
        this.key = key;
        this.tenant = tenant;
    }

    public Saved load(String name) {
        scheduler.requireMayBlock();
        return Feeds.await(loadAsync(name));
    }

    public CompletableFuture<Saved> loadAsync(String name) {
        return sender.send(new Request.Read(key, tenant, stream(name), 0, 1, true, null)).thenApply(reply -> {
            List<StoredEvent> newest = Feeds.expect(Reply.Page.class, reply).events();
            return newest.isEmpty()
                    ? new Saved(null, 0)
                    : new Saved(newest.get(0).event().text(), newest.get(0).version());
        });
    }

    /** Moves the position on. A cursor behind the saved one, as a stale reader's is, gets a version conflict. */
    public Saved save(String name, String cursor) {
        return save(name, cursor, Request.Append.ANY_VERSION);
    }

    /**
     * Saves only if nobody else has since {@code expectedVersion}, which fences a second reader of the same name. This
     * form can also rewind the position. After an unknown outcome, repeat the call through the same {@link Feeds}.
     */
    public Saved save(String name, String cursor, long expectedVersion) {
        scheduler.requireMayBlock();
        try {
            // Not interruptible: the deadline ends the wait, and says truly whether anything may have been written.
            return saveAsync(name, cursor, expectedVersion).join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof HawserException refusal ? refusal : e;
        }
    }

    public CompletableFuture<Saved> saveAsync(String name, String cursor, long expectedVersion) {
        if (!cursor.matches("[A-Za-z0-9_-]+")) {
            throw HawserException
                    .of(Reply.Failure.of(ErrorCode.BAD_TOKEN, "this is not a cursor that a feed returned"));
        }
        // An id made from the arguments would also let two readers that save the same cursor both pass the fence.
        Name position = new Name(tenant, name);
        Unsettled last = unsettled.get(position);
        boolean isRetry = last != null && last.cursor.equals(cursor) && last.expectedVersion == expectedVersion
                && unsettled.remove(position, last);
        Event event = Event.binary(last != null && isRetry ? last.eventId : UUID.randomUUID().toString(),
                Limits.POSITION_TYPE, cursor.getBytes(StandardCharsets.US_ASCII));
        return sender.send(new Request.Append(key, tenant, stream(name), expectedVersion, List.of(event)))
                .thenApply(reply -> {
                    if (reply instanceof Reply.Failure failure && expectedVersion != Request.Append.ANY_VERSION
                            && (failure.code() == ErrorCode.OUTCOME_UNKNOWN
                                    || (isRetry && failure.code().isPassing()))) {
                        unsettled.put(position, new Unsettled(cursor, expectedVersion, event.id()));
                    }
                    return new Saved(cursor, Feeds.expect(Reply.Appended.class, reply).version());
                });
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
