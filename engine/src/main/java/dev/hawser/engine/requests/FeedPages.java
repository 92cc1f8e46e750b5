package dev.hawser.engine.requests;

import dev.hawser.api.Anchor;
import dev.hawser.api.Cursor;
import dev.hawser.api.Gap;
import dev.hawser.api.Limits;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.StoredEvent;
import dev.hawser.directory.Build;
import dev.hawser.directory.accounts.Tenant;
import dev.hawser.engine.history.History;
import dev.hawser.engine.loop.LoopView;
import dev.hawser.engine.replicas.HostedShard;
import dev.hawser.pools.Footprint;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.EntryView;
import dev.hawser.protocol.log.Rulings;
import dev.hawser.protocol.log.TenantSalt;
import dev.hawser.protocol.log.Token;
import dev.hawser.storage.Store;
import dev.hawser.storage.StoredBase;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Builds one page of a feed from a shard's committed entries. It waits for the disk if its store does. */
final class FeedPages {
    /** How many entries one page looks at. Those that it skips do not count. */
    private static final int MOST_ENTRIES = 50_000;
    /** After so many entries in a row with nothing for the feed, the index may know a quicker way. */
    private static final int MOST_IN_VAIN = 64;
    private static final int MOST_GAPS = 256;

    private final LoopView loop;
    private final Store store;
    private final History history;
    private final HostedShard shard;
    private final Request.Feed feed;
    private final @Nullable Id128 tenant;
    private final List<StoredEvent> events = new ArrayList<>();
    private final List<Anchor> anchors = new ArrayList<>();
    private final List<Integer> breaks = new ArrayList<>();
    private final List<Integer> ranks = new ArrayList<>();
    private final boolean isFifthLevel;
    private final TenantSalt salt;
    private final List<Gap> gaps = new ArrayList<>();
    private final Rulings rulings;
    /** Null if the shard has no removal. */
    private final @Nullable Removed removed;
    /** How many events came before the last gap. */
    private int beforeGap;
    private long bytesRead;
    private long memory;
    private boolean hidesStrangers;
    private long lastStranger;

    /** @param tenant null for a feed of all tenants */
    FeedPages(LoopView loop, Store store, History history, HostedShard shard, Request.Feed feed,
            @Nullable Id128 tenant) {
        this.loop = loop;
        this.store = store;
        this.history = history;
        this.shard = shard;
        this.feed = feed;
        this.tenant = tenant;
        isFifthLevel = loop.directory.level() >= Build.FIFTH_LEVEL;
        salt = TenantSalt.of(tenant);
        rulings = store.rulings(shard.id);
        removed = rulings.lastRemoval() == 0 ? null : new Removed(history, shard.id, rulings);
    }

    /** Leaves out the entries of tenants that the directory lacks. Unless a recovery lost those, its copy is only behind. */
    void hideStrangers() {
        hidesStrangers = true;
    }

    /** The index of the last entry that was left out for that, or 0. */
    long lastStranger() {
        return lastStranger;
    }

    /** Null unless the feed's stream is erased, or its tenant deleted. */
    Reply.@Nullable Failure removal() {
        return removed == null || tenant == null ? null : removed.refusal(tenant, feed.stream());
    }

    /** Whether this replica has committed that very entry. */
    boolean holds(Anchor seen) {
        return seen.index() <= shard.committed() && salt.matches(seen, anchor(seen.index()));
    }

    boolean holds(Token token) {
        long index = token.position().index();
        return index == 0 || (index <= shard.committed() && slot(index).position().equals(token.position()));
    }

    /**
     * The events after an index. With a limit of 0 it stops before the first entry that may have one, and says that there is
     * more. Null if {@code mayKeep} refuses its size.
     */
    Reply.@Nullable FeedPage page(long asked, int historyName, LongPredicate mayKeep) {
        long committed = shard.committed();
        long after = asked == Cursor.END ? committed : asked;
        if (after <= committed) {
            addAnchor(anchors, after);
        }
        long through = after < committed ? scan(after, committed, mayKeep) : after;
        if (through < 0) {
            return null;
        } else if (through > after) {
            addAnchor(anchors, through);
        }
        return new Reply.FeedPage(events, through, through < committed, anchors, historyName, breaks, gaps, ranks);
    }

    /** Returns the last index that it has passed, or -1 if memory ran out. */
    private long scan(long after, long committed, LongPredicate mayKeep) {
        FeedSearch search = new FeedSearch(store, history, feed, tenant, after + 1, committed);
        LongFunction<@Nullable EntryView> ahead = feed.wantsEveryEntry()
                ? store.readAhead(shard.id, Math.min(committed, after + feed.limit()))
                : _ -> null;
        long through = after;
        int patience = search.isExact() ? 0 : MOST_IN_VAIN;
        int untilSearch = 0;
        for (int looks = 0; through < committed && looks < MOST_ENTRIES; looks++) {
            if (looks > 0 && history.isSlow()) {
                break;
            }
            if (untilSearch-- == 0) {
                through = Math.min(committed, search.next(through + 1) - 1);
                untilSearch = patience;
                if (through == committed) {
                    break;
                }
            }
            Store.Slot slot = slot(through + 1);
            if (tenant == null ? slot.owner() != 0 : slot.owner() == tenant.high()) {
                if (events.size() >= feed.limit() || bytesRead >= Limits.PAGE_BYTES || gaps.size() >= MOST_GAPS) {
                    break;
                }
                EntryView fetched = ahead.apply(through + 1);
                EntryView entry = fetched != null
                        ? fetched
                        : Pages.indexed(shard.id, history.view(shard.id, through + 1));
                bytesRead += entry.weight();
                if (feed.mostBytes() != 0 && bytesRead > feed.mostBytes()) {
                    break;
                }
                untilSearch = take(entry) ? patience : untilSearch;
                if (!mayKeep.test(memory + (long) Footprint.ANCHOR_BYTES * anchors.size())) {
                    return -1;
                }
                if (!gaps.isEmpty()) {
                    through = Math.max(through, Math.min(committed, gaps.getLast().index()) - 1);
                }
            }
            through++;
        }
        return through;
    }

    /** Adds the entry's events of this feed, and says whether it had any. */
    private boolean take(EntryView entry) {
        int before = events.size();
        if (entry.hasStubs() && entry.sections() == 0) {
            passDeleted(entry);
        } else if (hidesStrangers && entry.sections() > 0 && loop.directory.tenant(entry.tenant()) == null) {
            lastStranger = entry.position().index();
            return false;
        }
        int rank = 0;
        for (int section = 0; section < entry.sections(); section++) {
            int first = events.size();
            if (!isPartOf(entry, entry.stream(section))) {
                continue;
            } else if (passesAsGap(entry, section, first - before)) {
                rank += entry.events(section);
                continue;
            }
            for (long version = entry.firstVersion(section); entry.has(section, version); version++) {
                add(entry.stored(section, version), ++rank);
            }
            if (!entry.atomic() && first > before && events.size() > first) {
                breaks.add(first);
            }
        }
        if (events.size() == before) {
            return false;
        }
        // A reader can stop after one of its entries, and another page can end just before one.
        addAnchor(anchors, entry.position().index() - 1);
        anchors.add(shown(entry.position().anchor()));
        return true;
    }

    private boolean passesAsGap(EntryView entry, int section, int after) {
        String stream = entry.stream(section);
        long index = entry.position().index();
        Gap.Reason reason = removed == null ? null : removed.reason(entry.tenantId(), stream, index);
        if (reason == null) {
            return false;
        }
        // Where all of the feed has expired, one gap covers it, and none of those entries is read.
        long expired = tenant == null
                ? 0
                : Removed.expiredThrough(rulings, tenant,
                        Objects.requireNonNullElse(feed.stream(), feed.filter().prefix()));
        addGap(index <= expired
                ? new Gap(entry.tenant(), feed.stream(), Gap.Reason.EXPIRED, expired, 0, 0)
                : new Gap(entry.tenant(), reason == Gap.Reason.DELETED ? null : stream, reason, index, after,
                        entry.events(section)));
        return true;
    }

    /** Only the removal still has the name of a deleted tenant. That of a lost one may be another's, which is not deleted. */
    private void passDeleted(EntryView stub) {
        long index = stub.position().index();
        Rulings.Standing removal = Objects.requireNonNull(rulings.covering(stub.tenantId(), "", index));
        Tenant named = loop.directory.tenant(removal.ruling().tenant());
        if (named == null || named.id().equals(stub.tenantId())) {
            addGap(new Gap(removal.ruling().tenant(), null, Gap.Reason.DELETED, index, 0, 0));
        }
    }

    /** A gap takes the place of a like one in an earlier entry, if no event lies between them. */
    private void addGap(Gap gap) {
        Gap last = gaps.isEmpty() || beforeGap < events.size() ? null : gaps.getLast();
        if (last != null && last.index() < gap.index() && last.reason() == gap.reason()
                && last.tenant().equals(gap.tenant()) && Objects.equals(last.stream(), gap.stream())) {
            gaps.removeLast();
        } else {
            memory += Footprint.GAP_BYTES;
        }
        gaps.add(gap);
        beforeGap = events.size();
    }

    private void add(StoredEvent event, int rank) {
        if (feed.filter().admits(event)) {
            events.add(event);
            memory += Footprint.of(event);
            if (isFifthLevel && feed.filter().hasTimes()) {
                ranks.add(rank);
            }
        }
    }

    /** A follower may have taken an entry before it knew the tenant, so the binding is checked again here. */
    private boolean isPartOf(EntryView entry, String stream) {
        return (tenant == null || entry.tenantId().equals(tenant)) && stream.startsWith(feed.filter().prefix())
                && (feed.stream() == null || feed.stream().equals(stream))
                && loop.directory.belongs(shard.id, entry.tenantId(), entry.tenant(), stream);
    }

    /**
     * Ends a last page before the control entries that end the log. No shard is archived for those alone, so a restore
     * that loses no event would still lose a cursor past them.
     */
    Reply.FeedPage endAtEvents(Reply.FeedPage page) {
        long floor = Math.max(feed.after() == Cursor.END ? 0 : feed.after(), store.trims().trimmed(shard.id));
        long through = page.through();
        while (!page.more() && through > floor && slot(through).owner() == 0) {
            through--;
        }
        if (through == page.through()) {
            return page;
        }
        long end = through;
        List<Anchor> kept = new ArrayList<>(page.anchors());
        kept.removeIf(anchor -> anchor.index() > end);
        addAnchor(kept, end);
        return new Reply.FeedPage(page.events(), end, false, kept, page.history(), page.breaks(), page.gaps(),
                page.ranks());
    }

    /** An entry's hash covers its tenant's secret id, so a part of it tells a neighbour nothing. */
    private Anchor anchor(long index) {
        // A quiet shard's readers wait at its last trimmed entry, and must not need the archive for that.
        StoredBase base = store.trims().base(shard.id);
        if (base != null && base.trimmed().index() == index) {
            return base.trimmed().anchor();
        }
        return index == 0 ? Anchor.START : slot(index).position().anchor();
    }

    /** A node of an earlier release would take a salted anchor for another history's. */
    private Anchor shown(Anchor entry) {
        return isFifthLevel ? salt.mix(entry) : entry;
    }

    private void addAnchor(List<Anchor> to, long index) {
        if (to.isEmpty() || to.getLast().index() < index) {
            to.add(shown(anchor(index)));
        }
    }

    private Store.Slot slot(long index) {
        return Pages.indexed(shard.id, history.slot(shard.id, index));
    }
}
