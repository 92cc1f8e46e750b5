package dev.hawser.engine.requests;

import dev.hawser.api.Anchor;
import dev.hawser.api.Cursor;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Limits;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.StoredEvent;
import dev.hawser.archive.store.StoreException;
import dev.hawser.directory.accounts.Tenant;
import dev.hawser.engine.history.Histories;
import dev.hawser.engine.history.History;
import dev.hawser.engine.history.NeedsArchiveException;
import dev.hawser.engine.loop.Counters;
import dev.hawser.engine.loop.LoopView;
import dev.hawser.engine.replicas.HostedShard;
import dev.hawser.engine.replicas.ShardsView;
import dev.hawser.pools.Footprint;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.EntryView;
import dev.hawser.protocol.log.Token;
import dev.hawser.protocol.log.UnsequencedAppend;
import dev.hawser.storage.DamagedException;
import dev.hawser.storage.Store;
import dev.hawser.storage.StoreReads;
import dev.hawser.storage.StoredBase;
import dev.hawser.storage.Trims;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Builds the replies to reads from committed entries. It waits for the disk if its store does, so it never runs on the loop. */
public final class Pages {
    static final Reply.Failure BAD_TOKEN = Reply.Failure.of(ErrorCode.BAD_TOKEN,
            "the token does not name a committed entry of this tenant in this cluster, or is in a newer format");
    static final Reply.Failure OTHER_HISTORY = Reply.Failure.of(ErrorCode.BAD_TOKEN,
            "the cursor names an entry that this log does not hold, as after the cluster is put back from an older copy;"
                    + " events that its reader saw may be gone, so resume from an earlier cursor, or from the start");
    /** How many neighbours' entries one page of a feed passes over. */
    private static final int FEED_SCAN_ENTRIES = 50_000;
    private static final int SHORT_PAGE_EVENTS = 16;

    private final LoopView loop;
    private final StoreReads store;
    private final Trims trims;

    Pages(LoopView loop, StoreReads store, Trims trims) {
        this.loop = loop;
        this.store = store;
        this.trims = trims;
    }

    /** Answers with what {@code build} returns, unless that is null or the replica has left in the meantime. */
    static void serve(HostedShard shard, ShardsView set, Pending pending, Function<History, @Nullable Reply> build) {
        serve(shard, set, pending, build, set.histories().local);
    }

    /** The same on the archive's threads, where {@link #serve} begins again whatever turns out to need them. */
    static void serveFromArchive(HostedShard shard, ShardsView set, Pending pending,
            Function<History, @Nullable Reply> build) {
        if (!set.histories().fetch(pending.payer(), history -> serve(shard, set, pending, build, history),
                () -> pending.answer(Histories.ARCHIVE_FAILED))) {
            pending.answer(Histories.TOO_MANY);
        }
    }

    private static void serve(HostedShard shard, ShardsView set, Pending pending,
            Function<History, @Nullable Reply> build,
            History history) {
        Reply reply;
        try {
            if (!pending.isStillAllowed()) {
                return;
            }
            reply = build.apply(history);
        } catch (NeedsArchiveException older) {
            serveFromArchive(shard, set, pending, build);
            return;
        } catch (StoreException failure) {
            set.histories().health.failed(failure);
            reply = Histories.ARCHIVE_FAILED;
        } catch (DamagedException damage) {
            if (!shard.isDropped()) {
                set.found(damage);
            }
            reply = Reply.Failure.of(ErrorCode.UNAVAILABLE, "this replica's copy is damaged, and is being repaired");
        } catch (RuntimeException | InternalError unexpected) {
            reply = set.loop().requestFailed(unexpected);
        }
        if (reply != null) {
            pending.answer(shard.isDropped() ? set.misrouted(shard.id) : reply);
        }
    }

    /** An entry that an index names. If it is not there, the replica has been dropped or the index is wrong. */
    public static Entry entry(History history, int shard, long index) {
        return indexed(shard, index == 0 ? null : history.entry(shard, index));
    }

    private EntryView view(int shard, long index) {
        return indexed(shard, index == 0 ? null : store.view(shard, index));
    }

    private Store.Slot slot(int shard, long index) {
        return indexed(shard, store.slot(shard, index));
    }

    private static <T> T indexed(int shard, @Nullable T found) {
        if (found == null) {
            throw new DamagedException(shard, 0);
        }
        return found;
    }

    /** Whether the page will be long, and so must not hold up short reads. */
    boolean isScan(int shard, Request.Read read, Tenant tenant) {
        return isLongerThan(SHORT_PAGE_EVENTS, shard, read, tenant);
    }

    boolean isLongerThan(int events, int shard, Request.Read read, Tenant tenant) {
        if (read.limit() <= events) {
            return false;
        }
        long head = store.head(shard, UnsequencedAppend.streamKey(tenant.id(), read.stream())).version();
        long first = firstVersion(read, head);
        return (read.backward() ? first : head - first + 1) > events;
    }

    private static long firstVersion(Request.Read read, long head) {
        return read.backward() ? (read.from() == 0 ? head : Math.min(read.from(), head)) : Math.max(1, read.from());
    }

    Reply read(int shard, Request.Read read, Tenant tenant, @Nullable Token token, PendingRead pending) {
        LogPosition seen = token == null ? LogPosition.origin(loop.cluster(), shard) : token.position();
        if (token != null && !names(token, tenant)) {
            return BAD_TOKEN;
        }
        Id128 key = UnsequencedAppend.streamKey(tenant.id(), read.stream());
        Store.Head head = store.head(shard, key);
        int step = read.backward() ? -1 : 1;
        long version = firstVersion(read, head.version());
        List<StoredEvent> events = new ArrayList<>();
        long bytes = 0;
        long memory = 0;
        while (version >= 1 && version <= head.version() && events.size() < read.limit() && bytes < Limits.PAGE_BYTES) {
            long index = version == head.version() ? head.index() : store.findVersion(shard, key, version);
            // Indexes are derived data: what they point at must itself say that it is what was asked for.
            EntryView entry = view(shard, index);
            int section = entry.sectionOf(read.stream(), version);
            if (!entry.tenantId().equals(tenant.id()) || section < 0) {
                throw new DamagedException(shard, 0);
            }
            for (; entry.has(section, version) && events.size() < read.limit(); version += step) {
                events.add(entry.stored(section, version));
                bytes += 64 + events.getLast().event().size();
                memory += Footprint.of(events.getLast());
            }
            if (!pending.mayKeep(memory)) {
                return pending.outOfMemory();
            } else if (store.isSlow()) {
                break;
            }
        }
        String next = token != null && head.index() <= seen.index()
                ? Objects.requireNonNull(read.token())
                : new Token(shard, head.index() == 0 ? seen : slot(shard, head.index()).position())
                        .encode(loop.cluster(), tenant.id());
        loop.counters.add(Counters.Kind.READS, 1);
        return new Reply.Page(events, version > head.version() ? 0 : version, head.version(), next, loop.self());
    }

    private boolean names(Token token, Tenant tenant) {
        if (token.position().index() == 0) {
            return token.position().equals(LogPosition.origin(loop.cluster(), token.shard()));
        }
        Store.Slot slot = slot(token.shard(), token.position().index());
        return slot.position().equals(token.position()) && slot.owner() == tenant.id().high();
    }

    /** Whether this replica has committed that very entry. */
    boolean holds(HostedShard shard, Anchor seen) {
        return seen.index() <= shard.committed() && seen.matches(anchor(shard.id, seen.index()));
    }

    /** An entry's hash covers its tenant's secret id, so a part of it tells a neighbour nothing. */
    private Anchor anchor(int shard, long index) {
        // A quiet shard's readers wait at its last trimmed entry, and must not need the archive for that.
        StoredBase base = trims.base(shard);
        if (base != null && base.trimmed().index() == index) {
            return base.trimmed().anchor();
        }
        return index == 0 ? Anchor.START : slot(shard, index).position().anchor();
    }

    private void addAnchor(List<Anchor> anchors, int shard, long index) {
        if (anchors.isEmpty() || anchors.getLast().index() < index) {
            anchors.add(anchor(shard, index));
        }
    }

    /** With a limit of 0 it stops before the first event, and says that there is more. */
    Reply feed(HostedShard shard, Request.Feed feed, @Nullable Tenant tenant, long asked, PendingRead pending) {
        long committed = shard.committed();
        long after = asked == Cursor.END ? committed : asked;
        long end = Math.min(committed, after + FEED_SCAN_ENTRIES);
        List<StoredEvent> events = new ArrayList<>();
        long bytes = 0;
        long memory = 0;
        List<Anchor> anchors = new ArrayList<>();
        if (after <= committed) {
            addAnchor(anchors, shard.id, after);
        }
        long through = after;
        for (; through < end && (through == after || !store.isSlow()); through++) {
            Store.Slot slot = slot(shard.id, through + 1);
            long owner = slot.owner();
            if (tenant == null ? owner == 0 : owner != tenant.id().high()) {
                continue;
            }
            if (events.size() >= feed.limit() || bytes >= Limits.PAGE_BYTES) {
                break;
            }
            // A reader can stop after one of its entries, and another page can end just before one.
            addAnchor(anchors, shard.id, through);
            anchors.add(slot.position().anchor());
            EntryView entry = view(shard.id, through + 1);
            bytes += entry.weight();
            for (int section = 0; section < entry.sections(); section++) {
                if (!isPartOf(entry, section, feed, tenant)) {
                    continue;
                }
                for (long version = entry.firstVersion(section); entry.has(section, version); version++) {
                    events.add(entry.stored(section, version));
                    memory += Footprint.of(events.getLast());
                }
            }
            if (!pending.mayKeep(memory + (long) Footprint.ANCHOR_BYTES * anchors.size())) {
                return pending.outOfMemory();
            }
        }
        if (through > after) {
            addAnchor(anchors, shard.id, through);
        }
        return new Reply.FeedPage(events, through, through < committed, anchors);
    }

    /**
     * Ends a last page before the control entries that end the log. No shard is archived for those alone, so a restore
     * that loses no event would still lose a cursor past them.
     */
    Reply.FeedPage endAtEvents(Request.Feed feed, Reply.FeedPage page) {
        int shard = feed.shard();
        long floor = Math.max(feed.after() == Cursor.END ? 0 : feed.after(), trims.trimmed(shard));
        long through = page.through();
        while (!page.more() && through > floor && slot(shard, through).owner() == 0) {
            through--;
        }
        if (through == page.through()) {
            return page;
        }
        long end = through;
        List<Anchor> anchors = new ArrayList<>(page.anchors());
        anchors.removeIf(anchor -> anchor.index() > end);
        addAnchor(anchors, shard, end);
        return new Reply.FeedPage(page.events(), end, false, anchors, page.history());
    }

    /** A follower may have taken an entry before it knew the tenant, so the binding is checked again here. */
    private boolean isPartOf(EntryView entry, int section, Request.Feed feed, @Nullable Tenant tenant) {
        return (tenant == null || entry.tenantId().equals(tenant.id()))
                && loop.directory.belongs(feed.shard(), entry.tenantId(), entry.tenant(), entry.stream(section))
                && (feed.stream() == null || feed.stream().equals(entry.stream(section)));
    }
}
