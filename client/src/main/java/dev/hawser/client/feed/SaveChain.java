package dev.hawser.client.feed;

import dev.hawser.api.Cursor;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Event;
import dev.hawser.api.PartialSave;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.StoredEvent;
import dev.hawser.client.HawserException;
import dev.hawser.protocol.group.JoinedSaves;
import dev.hawser.protocol.group.Roster;
import dev.hawser.protocol.group.SaveId;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Reads what a position holds. At the first look a node joins any {@link PartialSave partial saves}. After that, a worker
 * who looks again fetches only the saves that are new, and joins them here.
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
        List<StoredEvent> seen = last;
        List<StoredEvent> known = !seen.isEmpty() && seen.get(0).stream().equals(stream) ? seen : List.of();
        boolean inParts = known.size() > 1 || known.stream().anyMatch(save -> JoinedSaves.depthOf(save.event()) > 0);
        return send(new Request.Read(key, tenant, stream, version, version == 0 && inParts ? 2 : 1, true, null))
                .thenCompose(newest -> newest.events().isEmpty()
                        ? CompletableFuture.completedFuture(Positions.Held.NOTHING)
                        : complete(new ArrayList<>(), newest.events(), known, newest.token()));
    }

    /** The token keeps every read to one history of the log. */
    private CompletableFuture<Positions.Held> complete(List<StoredEvent> chain, List<StoredEvent> fetched,
            List<StoredEvent> known, String token) {
        for (StoredEvent save : fetched) {
            int shared = placeOf(save, known);
            chain.addAll(shared < 0 ? List.of(save) : known.subList(shared, known.size()));
            if (shared >= 0 || PartialSave.depthOf(save.event().text()) == 0) {
                last = chain;
                return CompletableFuture.completedFuture(join(chain));
            }
        }
        StoredEvent oldest = chain.get(chain.size() - 1);
        int missing = PartialSave.depthOf(oldest.event().text());
        long unknown = known.isEmpty() ? 0 : oldest.version() - known.get(0).version();
        int limit = unknown > 0 ? (int) Math.min(missing, unknown) : missing;
        // A single save is read forward, so that it comes as it is stored.
        return send(new Request.Read(key, tenant, oldest.stream(), oldest.version() - 1, limit, limit > 1, token))
                .thenCompose(page -> {
                    List<StoredEvent> older = page.events();
                    if (older.isEmpty() || older.get(0).version() != oldest.version() - 1) {
                        throw misfit();
                    }
                    return complete(chain, older, known, token);
                });
    }

    /** Of the very same save, joined or not, or -1. A version alone will not do, since a restore can give it to another. */
    private static int placeOf(StoredEvent save, List<StoredEvent> known) {
        return IntStream.range(0, known.size()).filter(i -> known.get(i).version() == save.version()
                && known.get(i).timeMillis() == save.timeMillis()
                && known.get(i).event().id().equals(save.event().id())).findFirst().orElse(-1);
    }

    private Positions.Held join(List<StoredEvent> chain) {
        StoredEvent joined = JoinedSaves.join(chain, likely);
        if (joined == null) {
            throw misfit();
        }
        Event save = joined.event();
        return new Positions.Held(new Positions.Saved(save.data().length == 0 ? null : save.text(), joined.version()),
                Roster.decode(save.metadata()), SaveId.parse(save.id()), JoinedSaves.depthOf(save));
    }

    private CompletableFuture<Reply.Page> send(Request.Read read) {
        return sender.send(read).thenApply(reply -> Feeds.expect(Reply.Page.class, reply));
    }

    /** The leader stores only saves that fit. */
    private static HawserException misfit() {
        return HawserException.of(Reply.Failure.of(ErrorCode.UNAVAILABLE, "the position's saves do not fit together"));
    }
}
