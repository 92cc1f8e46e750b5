package dev.hawser.sim.checks;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.StoredEvent;
import dev.hawser.directory.accounts.Tenant;
import dev.hawser.protocol.log.EventBatch;
import dev.hawser.protocol.log.Removal;
import dev.hawser.protocol.log.RulingEntry;
import dev.hawser.sim.world.Boot;
import dev.hawser.sim.world.Call;
import dev.hawser.sim.world.History;
import dev.hawser.sim.world.World;
import java.util.List;
import java.util.Objects;

/** No answer shows an event whose removal it must know of, or calls one removed that is not. Nothing is written after a final removal. */
final class RemovedIsHidden extends Check {
    RemovedIsHidden(World world) {
        super(world, "removed is hidden");
    }

    /** Worked out here afresh, so that a mistake in the product's rule cannot hide itself. */
    static boolean covers(Removal removal, String tenant, String stream, long index) {
        return removal.tenant().equals(tenant) && switch (removal.scope()) {
            case TENANT -> true;
            case STREAM -> stream.equals(removal.name());
            case PREFIX -> stream.startsWith(removal.name()) && index <= removal.through() && !stream.startsWith("$");
        };
    }

    private static boolean isRemoved(History history, String tenant, String stream, long index, long committed) {
        Tenant owner = history.directory().tenant(tenant);
        return owner != null && history.log(owner.shards().shardOf(stream)).stream().limit(committed)
                .anyMatch(fact -> fact.entry.body() instanceof RulingEntry entry
                        && entry.ruling() instanceof Removal removal && covers(removal, tenant, stream, index));
    }

    private static boolean isRemoved(History history, StoredEvent event, long committed) {
        return isRemoved(history, event.tenant(), event.stream(), event.index(), committed);
    }

    /** Whether the event has been removed, and the page says that it has passed such. */
    static boolean isInGap(History history, Reply.FeedPage page, StoredEvent event) {
        return isRemoved(history, event, Long.MAX_VALUE) && page.gaps().stream()
                .anyMatch(gap -> gap.tenant().equals(event.tenant()) && gap.index() >= event.index()
                        && (gap.stream() == null || gap.stream().equals(event.stream())));
    }

    private boolean isClosed(String tenant, String stream, long committed) {
        return isRemoved(history, tenant, stream, Long.MAX_VALUE, committed);
    }

    @Override
    public void committed(Boot boot, History.Fact fact) {
        for (EventBatch section : fact.entry.body().sections()) {
            require(!isClosed(section.unsequenced().tenant(), section.unsequenced().stream(), Long.MAX_VALUE),
                    () -> fact + " follows the removal of its stream or tenant");
        }
    }

    @Override
    public void answered(Call call, Reply reply) {
        if (reply instanceof Reply.Page page && call.request instanceof Request.Read read) {
            checkPage(call, read, page);
        } else if (reply instanceof Reply.FeedPage page) {
            requireKept(call, page.events(), page.through());
        } else if (reply instanceof Reply.Erased erased && call.request instanceof Request.Erase erase) {
            History.Fact named = entryOf(erased.token(), erase.tenant());
            require(named != null && named.entry.body().owner().equals(tenant(erase.tenant()).id())
                    && isClosed(erase.tenant(), erase.stream(), named.entry.index()),
                    () -> call + " gives a token that does not prove the removal");
        } else if (reply instanceof Reply.Failure failure && failure.code() == ErrorCode.ERASED) {
            require(mayBeErased(call.request), () -> call + " is told of a removal, and there is none");
        }
    }

    private void checkPage(Call call, Request.Read read, Reply.Page page) {
        int shard = tenant(read.tenant()).shards().shardOf(read.stream());
        History.Fact named = read.token() == null ? null : entryOf(read.token(), read.tenant());
        long byToken = named != null && named.entry.shard() == shard ? named.entry.index() : 0;
        long known = read.token() == null ? call.committedBefore(shard) : byToken;
        require(!isClosed(read.tenant(), read.stream(), known), () -> call + " is served after its removal");
        requireKept(call, page.events(), known);
        require(history.stream(read.tenant(), read.stream()).stream().limit(Math.max(0, page.firstKept() - 1))
                .allMatch(event -> isRemoved(history, event, Long.MAX_VALUE)),
                () -> call + " passes over kept events, to version " + page.firstKept());
    }

    private void requireKept(Call call, List<StoredEvent> shown, long known) {
        for (StoredEvent event : shown) {
            require(!isRemoved(history, event, known), () -> call + " shows the removed " + event);
        }
    }

    private boolean mayBeErased(Request request) {
        return switch (request) {
            case Request.Erase erase -> isGone(erase.tenant(), "");
            case Request.Write write ->
                write.appends().stream().anyMatch(part -> isGone(write.tenant(), part.stream()));
            case Request.Read read -> isGone(read.tenant(), read.stream())
                    || history.stream(read.tenant(), read.stream()).stream()
                            .filter(event -> event.version() == read.from() || event.event().id().equals(read.id()))
                            .anyMatch(event -> isRemoved(history, event, Long.MAX_VALUE));
            case Request.Feed feed ->
                feed.tenant() != null && isGone(feed.tenant(), Objects.requireNonNullElse(feed.stream(), ""));
            case Request.OfShard question -> isGone(question.tenant(), "");
            default -> false;
        };
    }

    private boolean isGone(String tenant, String stream) {
        return history.directory().rules().isDeleted(tenant) || isClosed(tenant, stream, Long.MAX_VALUE);
    }
}
