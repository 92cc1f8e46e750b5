package dev.hawser.engine.requests;

import dev.hawser.api.Cursor;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Limits;
import dev.hawser.api.PartialSave;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.StoredEvent;
import dev.hawser.directory.accounts.Tenant;
import dev.hawser.engine.history.History;
import dev.hawser.engine.loop.Counters;
import dev.hawser.engine.loop.LoopView;
import dev.hawser.pools.Footprint;
import dev.hawser.protocol.group.JoinedSaves;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.EntryView;
import dev.hawser.protocol.log.Removal;
import dev.hawser.protocol.log.Rulings;
import dev.hawser.protocol.log.Token;
import dev.hawser.protocol.log.UnsequencedAppend;
import dev.hawser.storage.DamagedException;
import dev.hawser.storage.Store;
import dev.hawser.storage.StoreReads;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Builds the replies to reads from committed entries. It waits for the disk if its store does, so it never runs on the loop. */
public final class Pages {
    static final Reply.Failure BAD_TOKEN = Reply.Failure.of(ErrorCode.BAD_TOKEN,
            "the token does not name a committed entry of this tenant in this cluster, or is in a newer format");
    private static final int SHORT_PAGE_EVENTS = 16;

    private final LoopView loop;
    private final StoreReads store;

    Pages(LoopView loop, StoreReads store) {
        this.loop = loop;
        this.store = store;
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

    static <T> T indexed(int shard, @Nullable T found) {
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
        Rulings rulings = store.rulings(shard);
        if (rulings.isDeleted(tenant.id())) {
            return Removed.TENANT_DELETED;
        } else if (head.version() == Removal.ERASED_VERSION) {
            return Removed.erased(read.stream());
        }
        long expired = Removed.expiredThrough(rulings, tenant.id(), read.stream());
        int step = read.backward() ? -1 : 1;
        long version = firstVersion(read, head.version());
        long firstKept = 0;
        if (expired > 0 && version >= 1 && version <= head.version() && indexOf(shard, key, head, version) <= expired) {
            firstKept = firstAfter(expired, shard, key, head, version);
            if (!read.backward() && read.from() != 0) {
                return Removed.expired(version, firstKept);
            }
            version = read.backward() ? 0 : firstKept;
        }
        if (version >= 1 && version <= head.version()) {
            store.expectVersions(shard, key, version,
                    Math.clamp(version + step * (read.limit() - 1L), 1, head.version()));
        }
        List<StoredEvent> events = new ArrayList<>();
        long bytes = 0;
        long memory = 0;
        while (version >= 1 && version <= head.version() && events.size() < read.limit() && bytes < Limits.PAGE_BYTES) {
            long index = indexOf(shard, key, head, version);
            if (index <= expired) {
                firstKept = version + 1;
                version = 0;
                break;
            }
            EntryView entry = view(shard, index);
            int section = sectionOf(entry, shard, tenant, read.stream(), version);
            // The index gives a head for each section as it takes an entry in, so the entry may go on past this one.
            while (section >= 0 && version <= head.version() && events.size() < read.limit()) {
                events.add(entry.stored(section, version));
                bytes += 64 + events.getLast().event().size();
                memory += Footprint.of(events.getLast());
                version += step;
                section = entry.has(section, version) ? section : entry.sectionOf(read.stream(), version);
            }
            if (!pending.mayKeep(memory)) {
                return pending.outOfMemory();
            } else if (store.hasHadItsTurn()) {
                break;
            }
        }
        if (JoinedSaves.isAskedBy(read) && !events.isEmpty()) {
            StoredEvent whole = whole(events.getFirst(), shard, tenant, key, pending);
            if (whole == null) {
                return pending.outOfMemory();
            }
            events.set(0, whole);
        }
        String next = token != null && head.index() <= seen.index()
                ? Objects.requireNonNull(read.token())
                : new Token(shard, head.index() == 0 ? seen : slot(shard, head.index()).position())
                        .encode(loop.cluster(), tenant.id());
        loop.counters.add(Counters.Kind.READS, 1);
        return new Reply.Page(events, version > head.version() ? 0 : version, head.version(), next, loop.self(),
                firstKept);
    }

    private long indexOf(int shard, Id128 key, Store.Head head, long version) {
        long index = version == head.version() ? head.index() : store.findVersion(shard, key, version);
        if (index == 0) {
            throw new DamagedException(shard, 0);
        }
        return index;
    }

    /** The stream's first version that lies after an index, given one that does not. */
    private long firstAfter(long index, int shard, Id128 key, Store.Head head, long notAfter) {
        long before = head.index() <= index ? head.version() : notAfter;
        long first = head.version() + 1;
        while (first - before > 1) {
            long probe = before + (first - before) / 2;
            if (indexOf(shard, key, head, probe) > index) {
                first = probe;
            } else {
                before = probe;
            }
        }
        return first;
    }

    /** Indexes are derived data: what they point at must itself say that it is what was asked for. */
    private static int sectionOf(EntryView entry, int shard, Tenant tenant, String stream, long version) {
        int section = entry.sectionOf(stream, version);
        if (!entry.tenantId().equals(tenant.id()) || section < 0) {
            throw new DamagedException(shard, 0);
        }
        return section;
    }

    /** A position's save, joined with those that it builds on. Null if there is no memory for that. */
    private @Nullable StoredEvent whole(StoredEvent save, int shard, Tenant tenant, Id128 key, PendingRead pending) {
        long oldest = Math.max(1, save.version() - PartialSave.depthOf(save.event().text()));
        if (oldest == save.version()) {
            return save;
        }
        store.expectVersions(shard, key, save.version() - 1, oldest);
        List<StoredEvent> chain = new ArrayList<>(List.of(save));
        long memory = Footprint.of(save);
        for (long version = save.version() - 1; version >= oldest; version--) {
            EntryView entry = view(shard, store.findVersion(shard, key, version));
            chain.add(entry.stored(sectionOf(entry, shard, tenant, save.stream(), version), version));
            memory += Footprint.of(chain.getLast());
            if (!pending.mayKeep(memory)) {
                return null;
            }
        }
        return Objects.requireNonNullElse(
                JoinedSaves.join(chain, new Cursor.Feed(loop.cluster().toString(), tenant.name(), null)), save);
    }

    private boolean names(Token token, Tenant tenant) {
        if (token.position().index() == 0) {
            return token.position().equals(LogPosition.origin(loop.cluster(), token.shard()));
        }
        Store.Slot slot = slot(token.shard(), token.position().index());
        return slot.position().equals(token.position()) && slot.owner() == tenant.id().high();
    }
}
