package dev.hawser.client.feed;

import dev.hawser.api.Cursor;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Event;
import dev.hawser.api.PartialSave;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.StoredEvent;
import dev.hawser.client.HawserException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reads what a position holds. A {@link PartialSave} needs the saves before it, back to a whole one. It keeps the last such
 * chain, so that a worker who looks again fetches only what is new.
 */
final class SaveChain {
    private final Feeds.Sender sender;
    private final String key;
    private final String tenant;
    private final Cursor.Feed likely;
    /** Newest first. */
    private volatile List<StoredEvent> last = List.of();

    SaveChain(Feeds.Sender sender, String key, String cluster, String tenant) {
        this.sender = sender;
        this.key = key;
        this.tenant = tenant;
        likely = new Cursor.Feed(cluster, tenant, null);
    }

    /** Version 0 is the newest. */
    CompletableFuture<Positions.Held> read(String stream, long version) {
        return backward(stream, version, 1, null).thenCompose(newest -> newest.events().isEmpty()
                ? CompletableFuture.completedFuture(Positions.Held.NOTHING)
                : complete(new ArrayList<>(newest.events()), last, newest.token()));
    }

    /** The token keeps every read to one history of the log. */
    private CompletableFuture<Positions.Held> complete(List<StoredEvent> chain, List<StoredEvent> known, String token) {
        StoredEvent oldest = chain.get(chain.size() - 1);
        int missing = PartialSave.depthOf(oldest.event().text());
        // The very same save, and not only its version, since a restore can give a version to another.
        int shared = known.indexOf(oldest);
        if (missing == 0 || shared >= 0) {
            chain.addAll(missing == 0 ? List.of() : known.subList(shared + 1, known.size()));
            last = chain;
            return CompletableFuture.completedFuture(join(chain));
        }
        long unknown = known.isEmpty() ? 0 : oldest.version() - known.get(0).version();
        return backward(oldest.stream(), oldest.version() - 1, unknown > 0 ? (int) Math.min(missing, unknown) : missing,
                token)
                .thenCompose(page -> {
                    List<StoredEvent> older = page.events();
                    require(!older.isEmpty() && older.get(0).version() == oldest.version() - 1);
                    chain.addAll(older);
                    return complete(chain, known, token);
                });
    }

    private Positions.Held join(List<StoredEvent> chain) {
        Event whole = chain.get(chain.size() - 1).event();
        Roster roster = Roster.decode(whole.metadata());
        Cursor cursor = chain.size() == 1 ? null : Cursor.decodePosition(whole.text(), likely);
        for (int depth = 1; depth < chain.size(); depth++) {
            StoredEvent save = chain.get(chain.size() - 1 - depth);
            PartialSave part = PartialSave.parse(save.event().text());
            require(cursor != null && part != null && part.depth() == depth && part.applyTo(cursor));
            roster = roster.savedBy(SaveId.parse(save.event().id()).worker(), save.version());
        }
        String text = cursor == null ? whole.text() : cursor.text();
        StoredEvent newest = chain.get(0);
        return new Positions.Held(new Positions.Saved(text.isEmpty() ? null : text, newest.version()), roster,
                SaveId.parse(newest.event().id()), chain.size() - 1);
    }

    private CompletableFuture<Reply.Page> backward(String stream, long from, int limit, @Nullable String token) {
        return sender.send(new Request.Read(key, tenant, stream, from, limit, true, token))
                .thenApply(reply -> Feeds.expect(Reply.Page.class, reply));
    }

    /** The leader stores only saves that fit. */
    private static void require(boolean fits) {
        if (!fits) {
            throw HawserException
                    .of(Reply.Failure.of(ErrorCode.UNAVAILABLE, "the position's saves do not fit together"));
        }
    }
}
