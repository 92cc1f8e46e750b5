package dev.hawser.directory.accounts;

import static dev.hawser.directory.records.CommandRefusedException.require;

import dev.hawser.api.Limits;
import dev.hawser.directory.records.Change;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** The {@link TenantRules} of each tenant that has had any. One thread edits; any thread reads. */
public final class RuleBook {
    public static final String NEEDS_ARCHIVE = "removing events needs an archive, and a folder will do;"
            + " name one with `hawser archive set`";
    public static final String PAUSED = "nothing expires since the directory was recovered or restored;"
            + " repeat any hold or change of retention that was lost, then run `hawser retention resume`";
    /** Of one tenant's retentions, and of its holds. */
    static final int MOST_RULES = 1000;
    /** Half of what a base may hold. */
    private static final long MOST_SHARD_BYTES = 2 << 20;
    /** From the fifth level holds may take this much more, so that no other rule leaves a tenant without one. */
    private static final long HOLDS_BYTES = 256 << 10;
    /** What a ruling takes besides its texts. */
    private static final int RULING_BYTES = 48;
    private static final long LONGEST_SECONDS = TimeUnit.DAYS.toSeconds(365_000);

    public final Releases releases = new Releases();

    private final KeyedTable<String, TenantRules> byTenant = new KeyedTable<>(TenantRules::tenant);
    /** By shard, the most that its rulings can take in a base. For the editing thread. */
    private final Map<Integer, Long> shardBytes = new TreeMap<>();
    /** The retentions that have been cleared since the fifth level. Each keeps its room for when it is set again. For the editing thread. */
    private final Set<List<String>> cleared = new LinkedHashSet<>();
    private volatile boolean expiryIsPaused;

    /** Why a tenant cannot be deleted. */
    public static String held(String tenant) {
        return "tenant " + tenant + " is held; see `hawser hold list`";
    }

    public TenantRules of(String tenant) {
        TenantRules rules = byTenant.get(tenant);
        return rules == null ? TenantRules.keepingAll(tenant) : rules;
    }

    public boolean isDeleted(String tenant) {
        TenantRules rules = byTenant.size() == 0 ? null : byTenant.get(tenant);
        return rules != null && rules.isDeleted();
    }

    /** A recovery or a restore may have lost a hold or a longer retention, and what expired meanwhile could not be brought back. */
    public void pauseExpiry(boolean evenWithoutRetentions) {
        expiryIsPaused = evenWithoutRetentions || hasRetentions();
    }

    public boolean hasRetentions() {
        return all().stream().anyMatch(rules -> !rules.maxAges().isEmpty());
    }

    public boolean isExpiryPaused() {
        return expiryIsPaused;
    }

    /** In the order in which the tenants were first given rules. */
    public List<TenantRules> all() {
        return byTenant.values();
    }

    /** Returns a writer of these as they are now, for a base. */
    public Consumer<WireWriter> capture() {
        List<TenantRules> all = byTenant.snapshot();
        List<Map.Entry<Integer, Long>> bytes = List.copyOf(new TreeMap<>(shardBytes).entrySet());
        boolean paused = expiryIsPaused;
        return out -> out.list(all, TenantRules::write).bool(paused)
                .list(bytes, (each, to) -> to.number(each.getKey()).number(each.getValue()));
    }

    public void load(WireReader in) {
        in.list(Integer.MAX_VALUE, TenantRules::read).forEach(byTenant::put);
        expiryIsPaused = in.bool();
        for (int left = in.smallNumber(); left > 0; left--) {
            shardBytes.put(in.smallNumber(), in.number());
        }
    }

    /** The same for what came with the fifth level. */
    public Consumer<WireWriter> captureFifth() {
        List<List<String>> all = List.copyOf(cleared);
        return releases.capture()
                .andThen(out -> out.list(all, (each, to) -> to.string(each.get(0)).string(each.get(1))));
    }

    public void loadFifth(WireReader in) {
        releases.load(in);
        cleared.addAll(in.list(Integer.MAX_VALUE, from -> List.of(from.string(), from.string())));
    }

    /** The changes of one order, which nobody sees until {@link #commit()}. */
    public final class Edit {
        private final Map<String, TenantRules> changed = new LinkedHashMap<>();
        private final Map<Integer, Long> charged = new HashMap<>();
        private final Accounts.Edit accounts;
        private final String actor;
        private final long timeMillis;
        private final boolean isFifthLevel;
        private final Set<List<String>> clearing = new LinkedHashSet<>();
        private final List<Releases.Release> ended = new ArrayList<>();
        private boolean paused = expiryIsPaused;

        /** @param timeMillis the order's date, or 0 if it has none */
        public Edit(Accounts.Edit accounts, String actor, long timeMillis, boolean isFifthLevel) {
            this.isFifthLevel = isFifthLevel;
            this.accounts = accounts;
            this.actor = actor;
            this.timeMillis = timeMillis;
        }

        public void apply(Change.OfRules change, boolean hasArchive) {
            String tenant = accounts.tenant(change.tenant()).name();
            TenantRules old = changed.getOrDefault(tenant, of(tenant));
            if (!(change instanceof Change.ReleaseHold)) {
                requireNotDeleted(tenant);
            }
            String deletedBy = old.deletedBy();
            List<TenantRules.MaxAge> maxAges = new ArrayList<>(old.maxAges());
            List<TenantRules.Held> holds = new ArrayList<>(old.holds());
            Set<Id128> released = new LinkedHashSet<>(old.released());
            switch (change) {
                case Change.DeleteTenant _ -> {
                    require(holds.isEmpty(), () -> held(tenant));
                    require(hasArchive, () -> NEEDS_ARCHIVE);
                    deletedBy = actor;
                    charge(tenant, actor, 1, MOST_SHARD_BYTES);
                    maxAges.clear();
                }
                case Change.SetRetention c -> {
                    require(hasArchive, () -> NEEDS_ARCHIVE);
                    if (!maxAges.removeIf(age -> age.prefix().equals(c.prefix())) && !wasCleared(tenant, c.prefix())) {
                        // Its last expiry stands even once it is cleared.
                        charge(tenant, c.prefix() + actor, 1, MOST_SHARD_BYTES);
                    }
                    requireFits(c, maxAges);
                    maxAges.add(new TenantRules.MaxAge(c.prefix(), c.maxAgeSeconds(), actor));
                }
                case Change.ClearRetention c -> {
                    require(maxAges.removeIf(age -> age.prefix().equals(c.prefix())),
                            () -> "tenant " + tenant
                                    + " has no retention for that prefix; see `hawser retention list`");
                    clearing.add(List.of(tenant, c.prefix()));
                }
                case Change.PlaceHold c -> {
                    requirePrefix(c.prefix());
                    if (!holds.removeIf(hold -> hold.id().equals(c.id()) && hold.prefix().equals(c.prefix()))) {
                        charge(tenant, c.prefix(), 1, MOST_SHARD_BYTES + (isFifthLevel ? HOLDS_BYTES : 0));
                    }
                    require(!released.contains(c.id()) && holds.stream().noneMatch(hold -> hold.id().equals(c.id())),
                            () -> "that hold has just been released; run the command again");
                    holds.add(new TenantRules.Held(c.id(), c.prefix(), actor));
                }
                case Change.ReleaseHold c -> {
                    holds.stream().filter(hold -> hold.id().equals(c.id()))
                            .forEach(hold -> {
                                charge(tenant, hold.prefix(), -1, Long.MAX_VALUE);
                                ended.add(new Releases.Release(tenant, hold.prefix(), timeMillis));
                            });
                    holds.removeIf(hold -> hold.id().equals(c.id()));
                    released.add(c.id());
                }
            }
            require(Math.max(maxAges.size(), holds.size()) <= MOST_RULES,
                    () -> "a tenant has at most " + MOST_RULES + " retentions, and as many holds");
            changed.put(tenant,
                    new TenantRules(tenant, deletedBy, List.copyOf(maxAges), List.copyOf(holds),
                            List.copyOf(released)));
        }

        public void requireNotDeleted(String tenant) {
            require(!changed.getOrDefault(tenant, of(tenant)).isDeleted(),
                    () -> "tenant " + tenant + " has been deleted");
        }

        private boolean wasCleared(String tenant, String prefix) {
            List<String> retention = List.of(tenant, prefix);
            return isFifthLevel && (cleared.contains(retention) || clearing.contains(retention));
        }

        private void charge(String tenant, String texts, int rulings, long mostBytes) {
            long bytes = rulings * (RULING_BYTES + (long) (tenant + texts).getBytes(StandardCharsets.UTF_8).length);
            for (int shard : accounts.tenant(tenant).shards().shards()) {
                long total = charged.getOrDefault(shard, shardBytes.getOrDefault(shard, 0L)) + bytes;
                require(total <= mostBytes,
                        () -> "shard " + shard + " has no room for more deletions, retentions and holds");
                charged.put(shard, total);
            }
        }

        public void resumeExpiry() {
            paused = false;
        }

        public void commit() {
            changed.values().forEach(byTenant::put);
            shardBytes.putAll(charged);
            if (isFifthLevel) {
                cleared.addAll(clearing);
            }
            if (isFifthLevel && timeMillis != 0) {
                ended.forEach(releases::add);
            }
            expiryIsPaused = paused;
        }
    }

    /** Each retention acts alone, so a longer one within a shorter one would promise what it cannot keep. */
    private static void requireFits(Change.SetRetention wanted, List<TenantRules.MaxAge> others) {
        requirePrefix(wanted.prefix());
        require(!wanted.prefix().startsWith(Limits.RESERVED_PREFIX), () -> "saved positions and groups never expire");
        require(wanted.maxAgeSeconds() >= 1 && wanted.maxAgeSeconds() <= LONGEST_SECONDS,
                () -> "an age must be from 1 second to 365000 days");
        for (TenantRules.MaxAge other : others) {
            boolean outlasts = wanted.prefix().startsWith(other.prefix()) && wanted.maxAgeSeconds() > other.seconds();
            boolean undercuts = other.prefix().startsWith(wanted.prefix()) && wanted.maxAgeSeconds() < other.seconds();
            require(!outlasts && !undercuts, () -> "streams " + other.prefix() + "* are kept for " + other.seconds()
                    + " s, and a prefix cannot be kept longer than a shorter one that covers it; clear that retention first");
        }
    }

    private static void requirePrefix(String prefix) {
        String problem = prefix.isEmpty() ? null : Limits.nameProblem("prefix", prefix);
        require(problem == null, () -> String.valueOf(problem));
    }
}
