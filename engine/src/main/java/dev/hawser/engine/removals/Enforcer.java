package dev.hawser.engine.removals;

import dev.hawser.consensus.DiskSpace;
import dev.hawser.directory.Build;
import dev.hawser.directory.accounts.RuleBook;
import dev.hawser.directory.accounts.Tenant;
import dev.hawser.directory.accounts.TenantRules;
import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.replicas.HostedShard;
import dev.hawser.engine.replicas.RequestRefusedException;
import dev.hawser.engine.replicas.ShardSet;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.Hold;
import dev.hawser.protocol.log.Lapse;
import dev.hawser.protocol.log.Removal;
import dev.hawser.protocol.log.RulesInForce;
import dev.hawser.protocol.log.Ruling;
import dev.hawser.protocol.log.Rulings;
import dev.hawser.protocol.log.TimeMark;
import dev.hawser.storage.Store;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Has the shards that this node leads carry out the directory's {@link TenantRules}, and marks their time. What fails is tried
 * again a second later. On the loop.
 */
public final class Enforcer {
    private static final int TENANTS_PER_SECOND = 256;
    private static final int ROUNDS_PER_SHARD = 16;
    /** After a pause, thousands of marks can be due at once. */
    private static final int ROUNDS_PER_SECOND = 64;
    private static final String MARKED_AHEAD = "a shard that this node leads has noted a time that is still to come, so its new events"
            + " do not expire until then, or until `hawser cluster upgrade`. Either this node's clock is slow, or most of the shard's clocks were once fast";

    /** One shard's work. */
    private static final class Duties {
        final List<String> tenants = new ArrayList<>();
        /** The {@link #lane} of each ruling that is under way. */
        final Set<Object> busy = new HashSet<>();
        /** By tenant, the removal last asked for. A leader whose clock is ahead must not go on asking for more. */
        final Map<Id128, Removal> unapproved = new HashMap<>();
        final MarkSchedule marks;
        final LapseSchedule lapses;
        int nextTenant;
        /** How many more tenants may be looked at in this second. */
        int looksLeft;

        Duties(MarkSchedule marks, LapseSchedule lapses) {
            this.marks = marks;
            this.lapses = lapses;
        }
    }

    private final ShardSet shards;
    private final Loop loop;
    private final Approvals approvals;
    private final Stopwatches stopwatches;
    private final Map<Integer, Duties> byShard = new HashMap<>();
    private int tenantsListed;
    private int nextShard;
    private int begun;

    public Enforcer(ShardSet shards, Approvals approvals, Stopwatches stopwatches) {
        this.stopwatches = stopwatches;
        this.shards = shards;
        this.approvals = approvals;
        loop = shards.loop;
    }

    public void eachSecond() {
        if (loop.directory.level() < Build.FOURTH_LEVEL) {
            return;
        }
        if (loop.directory.rules().isExpiryPaused() && loop.directory.rules().hasRetentions()) {
            loop.alarm(RuleBook.PAUSED);
        } else {
            loop.mended(RuleBook.PAUSED);
        }
        listNewTenants();
        BitSet led = shards.led();
        begun = 0;
        boolean markedAhead = false;
        for (int left = loop.directory.shardCount(); left > 0 && begun < ROUNDS_PER_SECOND; left--) {
            HostedShard shard = led.get(Shards.ordinal(nextShard)) ? shards.get(nextShard) : null;
            if (shard != null && shard.replica.takesProposals()) {
                review(shard, duties(shard.id));
                markedAhead |= !hasStopwatches() && !duties(shard.id).tenants.isEmpty()
                        && MarkSchedule.isAhead(loop.store.rulings(shard.id).times(), loop.platform.wallMillis());
            }
            nextShard = (nextShard + 1) % loop.directory.shardCount();
        }
        if (markedAhead) {
            loop.alarm(MARKED_AHEAD);
        } else {
            loop.mended(MARKED_AHEAD);
        }
    }

    private boolean hasStopwatches() {
        return loop.directory.level() >= Build.FIFTH_LEVEL;
    }

    private void listNewTenants() {
        for (List<TenantRules> all = loop.directory.rules().all(); tenantsListed < all.size(); tenantsListed++) {
            Tenant tenant = Objects.requireNonNull(loop.directory.tenant(all.get(tenantsListed).tenant()));
            for (int place = 0; place < tenant.shards().width(); place++) {
                duties((tenant.shards().first() + place) % loop.directory.shardCount()).tenants.add(tenant.name());
            }
        }
    }

    private Duties duties(int shard) {
        return byShard.computeIfAbsent(shard,
                _ -> new Duties(new MarkSchedule(loop), new LapseSchedule(loop, stopwatches)));
    }

    private void review(HostedShard shard, Duties duties) {
        voidEarlierApprovals(shard);
        duties.looksLeft = Math.min(duties.tenants.size(), TENANTS_PER_SECOND);
        lookAtTenants(shard, duties);
        // A mark by a slow clock ages its events once that is set right. Without a stopwatch, expiry cannot wait long.
        boolean mayBeSlow = stopwatches.hasClockFallenBack(
                hasStopwatches() ? ClockJumps.LONGEST_FALL_MILLIS : duties.marks.intervalMillis());
        if (!mayBeSlow && !duties.busy.contains(TimeMark.class)) {
            enact(shard, duties.marks.due(shard), () -> {});
        }
        if (hasStopwatches() && !duties.busy.contains(Lapse.class) && (mayBeSlow || duties.marks.isStuck(shard))) {
            enact(shard, duties.lapses.due(shard, duties.marks.intervalMillis()), () -> {});
        }
    }

    private void lookAtTenants(HostedShard shard, Duties duties) {
        while (duties.looksLeft > 0 && duties.busy.size() < ROUNDS_PER_SHARD && begun < ROUNDS_PER_SECOND) {
            duties.looksLeft--;
            TenantRules rules = loop.directory.rules().of(duties.tenants.get(duties.nextTenant));
            duties.nextTenant = (duties.nextTenant + 1) % duties.tenants.size();
            duties.marks.note(rules, duties.nextTenant == 0);
            enforce(shard, rules.tenant());
        }
    }

    /** Returns whether a control entry after the newest hold has committed, and asks for one if not. */
    private boolean voidEarlierApprovals(HostedShard shard) {
        long lastHold = loop.store.rulings(shard.id).lastHold();
        boolean voided = shard.replica.log().committedControlIndex() >= lastHold;
        if (!voided) {
            shard.replica.mark(lastHold);
        }
        return voided;
    }

    /**
     * Tells how far a shard has carried out a tenant's rules, as of now, and has its leader begin on what is left. That
     * includes a control entry after the index {@code voidThrough}.
     */
    public void report(HostedShard shard, Tenant tenant, long voidThrough, CompletableFuture<RulesInForce> result) {
        Runnable refuse = () -> result.completeExceptionally(new RequestRefusedException(shard.refusal()));
        if (!shard.isAnswering()) {
            refuse.run();
            return;
        }
        enforce(shard, tenant.name());
        long control = shard.replica.log().committedControlIndex();
        if (control <= voidThrough) {
            shard.replica.mark(control + 1);
        }
        shard.awaitQuorumRead(loop.now() + loop.timeouts.request(), () -> {
            if (shard.isAnswering()) {
                result.complete(new RulesInForce(
                        loop.store.rulings(shard.id).of(tenant.id()).stream().map(Rulings.Standing::ruling).toList(),
                        voidEarlierApprovals(shard), shard.replica.log().committedControlIndex()));
            } else {
                refuse.run();
            }
        }, refuse);
    }

    private void enforce(HostedShard shard, String name) {
        if (!shard.replica.takesProposals()) {
            return;
        }
        Tenant tenant = Objects.requireNonNull(loop.directory.tenant(name));
        Duties duties = duties(shard.id);
        Rulings rulings = loop.store.rulings(shard.id);
        Objections objections = new Objections(loop, stopwatches, shard);
        // What full disks have left is kept for orders and elections.
        boolean hasRoom = loop.store.health() == Store.Health.OK && DiskSpace.allowsCommits(shard.replica);
        Ruling next = wanted(shard, tenant, rulings, duties.unapproved.remove(tenant.id())).stream()
                .filter(ruling -> hasRoom
                        || !(ruling instanceof Removal removal && removal.scope() == Removal.Scope.PREFIX))
                .filter(ruling -> !rulings.reflects(ruling) && objections.to(ruling, null) == null).findFirst()
                .orElse(null);
        if (next instanceof Removal removal) {
            duties.unapproved.put(tenant.id(), removal);
        }
        enact(shard, next, () -> {
            voidEarlierApprovals(shard);
            enforce(shard, name);
            lookAtTenants(shard, duties);
        });
    }

    /** Holds come first. */
    private List<Ruling> wanted(HostedShard shard, Tenant tenant, Rulings rulings, @Nullable Removal unapproved) {
        TenantRules rules = loop.directory.rules().of(tenant.name());
        List<Ruling> wanted = new ArrayList<>();
        rules.holds().forEach(held -> wanted.add(held.on(tenant)));
        for (Rulings.Standing standing : rulings.of(tenant.id())) {
            if (standing.ruling() instanceof Hold hold && rules.released().contains(hold.id())) {
                wanted.add(hold.released());
            }
        }
        if (rules.deletedBy() != null) {
            wanted.add(Removal.ofTenant(tenant.id(), tenant.name(), rules.deletedBy()));
        }
        if (unapproved != null) {
            wanted.add(unapproved);
        }
        for (TenantRules.MaxAge maxAge : inTurn(rules.maxAges(), rulings.of(tenant.id()))) {
            long through = stopwatches.expiredBy(maxAge.millis(), shard);
            if (through > 0) {
                wanted.add(Removal.ofPrefix(tenant.id(), tenant.name(), maxAge.prefix(), through, maxAge.orderedBy()));
            }
        }
        return wanted;
    }

    /** Each mark gives every retention a new step, so the one that has waited longest goes first. */
    private static List<TenantRules.MaxAge> inTurn(List<TenantRules.MaxAge> maxAges, List<Rulings.Standing> done) {
        Map<String, Long> lastExpiry = new HashMap<>();
        for (Rulings.Standing standing : done) {
            if (standing.ruling() instanceof Removal removal) {
                lastExpiry.put(removal.name(), standing.index());
            }
        }
        return maxAges.stream().sorted(Comparator.comparing(maxAge -> lastExpiry.getOrDefault(maxAge.prefix(), 0L)))
                .toList();
    }

    /** One ruling at a time is under way for each tenant, and for each way to tell the time. */
    private static Object lane(Ruling ruling) {
        return ruling.tenantId().equals(TimeMark.OWNER) ? ruling.getClass() : ruling.tenantId();
    }

    private void enact(HostedShard shard, @Nullable Ruling ruling, Runnable committed) {
        Set<Object> busy = duties(shard.id).busy;
        if (ruling != null && busy.add(lane(ruling))) {
            begun++;
            Runnable free = () -> busy.remove(lane(ruling));
            approvals.propose(shard, ruling, null,
                    position -> shard.awaitCommit(position.index(), loop.now() + loop.timeouts.request(), () -> {
                        free.run();
                        committed.run();
                    }, free), _ -> free.run());
        }
    }
}
