package dev.hawser.engine.requests;

import dev.hawser.api.Anchor;
import dev.hawser.api.Cursor;
import dev.hawser.api.Limits;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.StoredEvent;
import dev.hawser.directory.accounts.Tenant;
import dev.hawser.directory.topology.Placement;
import dev.hawser.engine.history.History;
import dev.hawser.engine.loop.LoopView;
import dev.hawser.engine.replicas.HostedShard;
import dev.hawser.engine.replicas.ShardsView;
import dev.hawser.pools.Payer;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.TenantSalt;
import dev.hawser.protocol.log.UnsequencedAppend;
import dev.hawser.storage.EntryMeter;
import dev.hawser.storage.Store;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the saved positions that an event waits for, in the shards that this node leads. About a place in a shard that it lacks, it
 * {@link DistantLags asks}. For one thread, which may wait for the archive.
 */
public final class PositionLags {
    private static final long NOTHING_UNREAD = Long.MAX_VALUE;
    /** Of one tenant on one shard, in one survey. */
    private static final int MOST_POSITIONS = 1000;
    /** The first event usually decides. Other positions' saves may come before it. */
    private static final List<Integer> PAGE_LIMITS = List.of(1, 16, 256);
    /** For one tenant's positions on one shard, beyond those. The next survey goes on where they run out. */
    private static final int MOST_FURTHER_PAGES = 1000;
    /** Likewise, of the entries that are read for them. One tenant's would otherwise keep all the others from their turns. */
    private static final long MOST_BYTES = 4 * EntryMeter.TURN_BYTES;
    private static final byte[] POSITIONS = Limits.POSITION_PREFIX.getBytes(StandardCharsets.UTF_8);

    /**
     * A tenant's position, and when the oldest event that it has not passed was appended.
     *
     * @param isSure false if the event was found without the feed's stream and filter, and so may not be of the feed
     */
    public record Behind(String tenant, Id128 position, long unreadMillis, boolean isSure) {}

    private record Keeper(Id128 tenant, int shard) {}

    /**
     * Which positions a survey takes, of a tenant that has more.
     *
     * @param after the name of the last one that it leaves out
     * @param furthest the one that was furthest behind, which it takes too
     */
    private record Window(String after, @Nullable Id128 furthest) {
        static final Window FIRST = new Window("", null);
    }

    private record Listing(List<Save> saves, String next) {}

    private record Save(Id128 position, Store.Head head) {}

    private record Scope(int shard, int history, Cursor.Feed feed) {}

    /** The entries after one index and through another have no event of a feed. */
    private record Clear(long after, long through) {
        long skip(long index) {
            return after <= index ? Math.max(index, through) : index;
        }

        /** If they do not touch, the later one. Positions that are up to date all search to the log's end. */
        Clear and(Clear other) {
            return after <= other.through && other.after <= through
                    ? new Clear(Math.min(after, other.after), Math.max(through, other.through))
                    : through > other.through ? this : other;
        }
    }

    /** How far the search for one save's oldest unread event has come */
    private static final class Search {
        final String tenant;
        /** For each shard, an index up to which no event waits. */
        final Map<Integer, Long> clearThrough = new HashMap<>();
        /** The history in which that was found. */
        final Map<Integer, Integer> histories = new HashMap<>();
        /** For each shard in which an event waits, the last removal that it had then. */
        final Map<Integer, Long> lastRemovals = new HashMap<>();
        long unreadMillis = NOTHING_UNREAD;
        /** Its places that are asked about, and the oldest event that was last found at any. */
        final List<DistantLags.Place> elsewhere = new ArrayList<>();
        long distantMillis = NOTHING_UNREAD;
        /** Whether its feed has a stream or a filter, without which those places are looked at. */
        boolean isNarrow;

        Search(String tenant) {
            this.tenant = tenant;
        }

        long oldestMillis() {
            return Math.min(unreadMillis, distantMillis);
        }

        Stream<Behind> behind(Id128 position) {
            long sure = isNarrow ? unreadMillis : oldestMillis();
            return Stream.of(new Behind(tenant, position, sure, true),
                    new Behind(tenant, position, distantMillis < sure ? distantMillis : NOTHING_UNREAD, false))
                    .filter(each -> each.unreadMillis != NOTHING_UNREAD);
        }
    }

    private final LoopView loop;
    private final ShardsView shards;
    private final Store store;
    /** Until a position moves or events are removed, the same event waits for it. That may be only in the archive by now. */
    private Map<Save, Search> known = Map.of();
    /** For those whose last survey ran out, the rank of the position with which the next begins. */
    private final Map<Keeper, Integer> resumeAt = new HashMap<>();
    private final Map<Keeper, Window> windows = new HashMap<>();
    /** What the searches for one tenant's positions on one shard have found, so that each need not read the others' saves. */
    private final Map<Scope, Clear> cleared = new HashMap<>();
    private int furtherPages;

    public PositionLags(ShardsView shards, Store store) {
        this.shards = shards;
        this.store = store;
        loop = shards.loop();
    }

    /** Looks at every position, while {@code goesOn}, and asks no other node. */
    public List<Behind> survey(BooleanSupplier goesOn) {
        return survey(goesOn, (_, _) -> CompletableFuture.failedFuture(new UnsupportedOperationException()));
    }

    /** {@code call} takes a question to another node, and gives its {@link #answer}. */
    public List<Behind> survey(BooleanSupplier goesOn, BiFunction<Integer, byte[], CompletableFuture<byte[]>> call) {
        DistantLags distant = new DistantLags(loop.directory, loop.platform.random(), call);
        Map<Save, Search> found = new HashMap<>();
        for (Tenant tenant : loop.directory.tenants()) {
            if (loop.directory.rules().isDeleted(tenant.name())) {
                continue;
            }
            for (int id : tenant.shards().shards()) {
                HostedShard shard = shards.get(id);
                if (shard != null && shard.isAnswering() && shard.redirection() == null && goesOn.getAsBoolean()) {
                    survey(tenant, id, found, goesOn, distant);
                }
            }
        }
        known = found;
        return found.entrySet().stream().flatMap(each -> each.getValue().behind(each.getKey().position)).toList();
    }

    private void survey(Tenant tenant, int shard, Map<Save, Search> found, BooleanSupplier goesOn,
            DistantLags distant) {
        furtherPages = 0;
        cleared.clear();
        long mostRead = EntryMeter.bytes() + MOST_BYTES;
        Keeper keeper = new Keeper(tenant.id(), shard);
        int first = Objects.requireNonNullElse(resumeAt.remove(keeper), 0);
        Window window = windows.getOrDefault(keeper, Window.FIRST);
        Listing listing = read(tenant, history -> list(history, tenant, shard, window),
                new Listing(List.of(), window.after));
        List<Save> saves = listing.saves;
        for (int turn = 0; turn < saves.size(); turn++) {
            int rank = (first + turn) % saves.size();
            Save save = saves.get(rank);
            Search search = Objects.requireNonNullElseGet(known.get(save), () -> new Search(tenant.name()));
            if (EntryMeter.bytes() >= mostRead || !goesOn.getAsBoolean()) {
                resumeAt.putIfAbsent(keeper, rank);
            } else if (search.unreadMillis == NOTHING_UNREAD || read(tenant, _ -> mayBeRemoved(search), true)) {
                search.lastRemovals.clear();
                search.unreadMillis = read(tenant, history -> oldestUnread(history, tenant, shard, save, search),
                        NOTHING_UNREAD);
            }
            found.put(save, search);
        }
        if (goesOn.getAsBoolean()) {
            askElsewhere(distant, tenant, saves.stream().map(found::get).toList());
        }
        if (!resumeAt.containsKey(keeper) && !(window.after.isEmpty() && listing.next.isEmpty())) {
            windows.put(keeper, new Window(listing.next, saves.stream()
                    .min(Comparator.comparingLong(save -> Objects.requireNonNull(found.get(save)).oldestMillis()))
                    .map(Save::position).orElse(window.furthest)));
        }
    }

    /** While a shard is silent, what was last found stands. */
    private static void askElsewhere(DistantLags distant, Tenant tenant, List<Search> searches) {
        Map<DistantLags.Place, Long> found = distant.ask(tenant.name(),
                searches.stream().flatMap(search -> search.elsewhere.stream()).distinct().toList());
        for (Search search : searches) {
            search.distantMillis = search.elsewhere.stream()
                    .mapToLong(place -> found.getOrDefault(place, search.distantMillis)).min().orElse(NOTHING_UNREAD);
        }
    }

    /** For a node that holds one of the tenant's shards. It tells only when events were appended. */
    public byte[] answer(int asker, byte[] body) {
        DistantLags.Question question = DistantLags.Question.decode(body);
        Tenant tenant = loop.directory.tenant(question.tenant());
        if (tenant == null || tenant.shards().shards().stream().noneMatch(id -> loop.directory.hosts(id, asker))) {
            return DistantLags.encode(List.of());
        }
        long mostRead = EntryMeter.bytes() + MOST_BYTES;
        return DistantLags.encode(question.places().stream().takeWhile(_ -> EntryMeter.bytes() < mostRead)
                .map(place -> firstUnread(tenant, place)).toList());
    }

    private long firstUnread(Tenant tenant, DistantLags.Place at) {
        HostedShard shard = at.shard() < loop.directory.shardCount() ? shards.get(at.shard()) : null;
        if (shard == null || !shard.isAnswering() || !(at.ofAll() || tenant.shards().contains(shard.id))) {
            return DistantLags.UNKNOWN;
        }
        Cursor.Feed feed = new Cursor.Feed(loop.cluster().toString(), at.ofAll() ? null : tenant.name(), null);
        return read(tenant, history -> firstUnread(history, shard, feed, tenant, at.place(), new Search(tenant.name())),
                DistantLags.UNKNOWN);
    }

    private boolean mayBeRemoved(Search search) {
        return search.lastRemovals.entrySet().stream()
                .anyMatch(then -> store.rulings(then.getKey()).lastRemoval() != then.getValue());
    }

    private <T> T read(Tenant tenant, Function<History, T> reader, T otherwise) {
        try {
            return shards.histories().read(Payer.tenant(tenant.name()), reader).join();
        } catch (RuntimeException | InternalError failure) {
            // The replica has left or is damaged, or the archive has failed. Each has an alarm of its own.
            return otherwise;
        }
    }

    private static Listing list(History history, Tenant tenant, int shard, Window window) {
        byte[] from = window.after.isEmpty() ? POSITIONS : (window.after + "\0").getBytes(StandardCharsets.UTF_8);
        List<String> names = List.of();
        // Most tenants have no position, and many other streams.
        for (int limit = 1, last = 0; names.size() == last && last < MOST_POSITIONS; last = limit, limit *= 10) {
            names = history.streams(shard, tenant.id(), from, limit).stream()
                    .takeWhile(name -> name.startsWith(Limits.POSITION_PREFIX)).toList();
        }
        return new Listing(Stream.concat(names.stream().map(name -> UnsequencedAppend.streamKey(tenant.id(), name)),
                Stream.ofNullable(window.furthest)).distinct().map(key -> new Save(key, history.head(shard, key)))
                .filter(save -> save.head.version() > 0).toList(),
                names.size() < MOST_POSITIONS ? "" : names.getLast());
    }

    private long oldestUnread(History history, Tenant tenant, int shard, Save save, Search search) {
        SavedPosition saved = SavedPosition.read(history, shard, save.position, save.head.version(),
                new Cursor.Feed(loop.cluster().toString(), tenant.name(), null));
        if (saved == null) {
            return NOTHING_UNREAD;
        }
        Cursor cursor = saved.cursor();
        String stream = cursor.feed().stream();
        List<Integer> own = stream == null ? tenant.shards().shards() : List.of(tenant.shards().shardOf(stream));
        boolean ofAll = cursor.feed().tenant() == null;
        // Anyone can write a cursor of all tenants, and see the lag. So the search has only its saver's rights.
        Cursor.Feed feed = saved.readsAll()
                ? cursor.feed()
                : new Cursor.Feed(cursor.feed().cluster(), tenant.name(), stream, cursor.feed().filter());
        long oldest = NOTHING_UNREAD;
        search.elsewhere.clear();
        search.isNarrow = stream != null || !feed.filter().isEmpty();
        for (int slot = 0; slot < Math.min(cursor.width(), ofAll ? loop.directory.shardCount() : own.size()); slot++) {
            int id = ofAll ? slot : own.get(slot);
            HostedShard read = shards.get(id);
            if (feed.tenant() != null && !tenant.shards().contains(id)) {
                continue;
            }
            if (read != null && read.isAnswering() && (!search.isNarrow || mayProbe(shard, id))) {
                oldest = Math.min(oldest, firstUnread(history, read, feed, tenant, cursor.place(slot), search));
            } else {
                search.elsewhere.add(new DistantLags.Place(id, feed.tenant() == null, cursor.place(slot)));
            }
        }
        return oldest;
    }

    /**
     * Any member of a position's shard can lead it and forge a save, and would then see in the gauge whether a name or a time occurs in
     * the other shard. The save stays when its forger leaves.
     */
    private boolean mayProbe(int keeper, int shard) {
        Placement keepers = loop.directory.topology().placement(keeper);
        Placement holders = loop.directory.topology().placement(shard);
        return keepers.hosts().stream().allMatch(holders::hosts) && everyHost(holders).containsAll(everyHost(keepers));
    }

    private static Set<Integer> everyHost(Placement placement) {
        return placement.generations().stream().flatMap(each -> each.voters().stream()).collect(Collectors.toSet());
    }

    /** Where its reader would go on, if it accepted any loss. */
    private long kept(History history, HostedShard shard, Lineage lineage, Tenant keeper, Cursor.Place place) {
        Anchor seen = place.seen();
        TenantSalt salt = TenantSalt.of(keeper.id());
        Reply.Failure loss = lineage.asNamed(seen.history(), List.of(salt)).lossOf(seen);
        Store.Slot slot = loss == null || seen.index() > shard.committed()
                ? null
                : history.slot(shard.id, seen.index());
        return loss == null || (slot != null && salt.matches(seen, slot.position().anchor()))
                ? place.after()
                : loss.version();
    }

    private boolean mayReadFurther(History history) {
        return furtherPages++ < MOST_FURTHER_PAGES && !history.hasHadItsTurn();
    }

    private long firstUnread(History history, HostedShard shard, Cursor.Feed feed, Tenant keeper, Cursor.Place from,
            Search search) {
        Lineage lineage = Lineage.committed(loop, shard, TenantSalt.NONE);
        if (!Objects.equals(search.histories.get(shard.id), lineage.name())) {
            search.clearThrough.put(shard.id, kept(history, shard, lineage, keeper, from));
            search.histories.put(shard.id, lineage.name());
        }
        Scope scope = new Scope(shard.id, lineage.name(), feed);
        long after = passClear(scope, search, search.clearThrough.getOrDefault(shard.id, from.after()));
        long began = after;
        long lastRemoval = store.rulings(shard.id).lastRemoval();
        for (int i = 0; after < shard.committed()
                && (i < PAGE_LIMITS.size() || mayReadFurther(history)); i++) {
            Request.Feed request = new Request.Feed("", feed.tenant(), feed.stream(), shard.id, after,
                    PAGE_LIMITS.get(Math.min(i, PAGE_LIMITS.size() - 1)), 0, Anchor.START, feed.filter(), null);
            Reply.FeedPage page = Objects.requireNonNull(
                    new FeedPages(loop, store, history, shard, request, feed.tenant() == null ? null : keeper.id())
                            .page(after, Anchor.UNKNOWN, _ -> true));
            for (StoredEvent event : page.events()) {
                if (!event.stream().startsWith(Limits.RESERVED_PREFIX)) {
                    search.lastRemovals.put(shard.id, lastRemoval);
                    return event.timeMillis();
                }
            }
            cleared.merge(scope, new Clear(began, page.through()), Clear::and);
            after = passClear(scope, search, page.through());
        }
        return NOTHING_UNREAD;
    }

    /** Moves a search to this index, and on past what others have found clear. */
    private long passClear(Scope scope, Search search, long index) {
        Clear clear = cleared.get(scope);
        long through = clear == null ? index : clear.skip(index);
        search.clearThrough.put(scope.shard, through);
        return through;
    }
}
