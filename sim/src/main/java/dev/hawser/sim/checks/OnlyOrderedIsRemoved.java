package dev.hawser.sim.checks;

import dev.hawser.api.Request;
import dev.hawser.consensus.Replica;
import dev.hawser.directory.Directory;
import dev.hawser.directory.accounts.TenantRules;
import dev.hawser.directory.records.Credential;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.log.ControlEntry;
import dev.hawser.protocol.log.Hold;
import dev.hawser.protocol.log.Lapse;
import dev.hawser.protocol.log.PurgeRecord;
import dev.hawser.protocol.log.Removal;
import dev.hawser.protocol.log.Ruling;
import dev.hawser.protocol.log.RulingEntry;
import dev.hawser.protocol.log.Rulings;
import dev.hawser.protocol.log.TimeMark;
import dev.hawser.sim.world.Boot;
import dev.hawser.sim.world.Call;
import dev.hawser.sim.world.History;
import dev.hawser.sim.world.Machine;
import dev.hawser.sim.world.World;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * No member approves, and no shard commits, a removal or a release that nobody with the right has ordered. Nothing expires before
 * its true age or goes under a binding hold, and every replica knows the rulings of its log.
 */
final class OnlyOrderedIsRemoved extends Check {
    /** Each is a tenant and a stream. */
    private final Set<List<String>> erasures = new HashSet<>();
    /** By tenant and prefix, the shortest retention that has ever been set. */
    private final Map<List<String>, Long> shortestMillis = new HashMap<>();
    private final Map<History.Fact, Long> committedAt = new HashMap<>();
    private long rulesSeenAt;
    /** Nothing is promised of ages once a whole majority has had wrong clocks. */
    private boolean clocksHaveFailed;

    OnlyOrderedIsRemoved(World world) {
        super(world, "only what is ordered is removed");
    }

    @Override
    public void asked(Call call) {
        if (call.request instanceof Request.Erase erase) {
            Credential credential = history.directory().unrevoked(erase.key());
            if (credential != null && credential.erases() && credential.tenants().contains(erase.tenant())) {
                erasures.add(List.of(erase.tenant(), erase.stream()));
            }
        }
    }

    @Override
    public void stepped(Boot boot) {
        noteRetentions(boot.engine().directory());
    }

    private void noteRetentions(Directory directory) {
        if (directory.version() > rulesSeenAt) {
            rulesSeenAt = directory.version();
            directory.rules().all().forEach(rules -> rules.maxAges()
                    .forEach(age -> shortestMillis.merge(List.of(rules.tenant(), age.prefix()), age.millis(),
                            Math::min)));
        }
    }

    @Override
    public void sent(Boot from, int to, Message message) {
        if (message instanceof Message.Approval approval) {
            noteRetentions(from.engine().directory());
            require(isOrdered(approval.ruling(), from.engine().directory())
                    && (from.machine.hadWrongClock() || isTimely(approval.shard(), approval.ruling())),
                    () -> from + " approves " + approval.ruling());
        }
    }

    @Override
    public void committed(Boot boot, History.Fact fact) {
        if (!(fact.entry.body() instanceof RulingEntry entry)) {
            return;
        }
        List<Integer> approvers = entry.approvals().stream().map(Seal::node).toList();
        List<Integer> voters = fact.configuration.voters();
        require(2 * voters.stream().filter(approvers::contains).count() > voters.size(),
                () -> fact + " commits with the approvals of " + approvers);
        clocksHaveFailed |= world.machines().stream().filter(machine -> approvers.contains(machine.node))
                .allMatch(Machine::hadWrongClock);
        require(isOrdered(entry.ruling(), history.directory()), () -> fact + " commits, and nobody ordered it");
        require(isTimely(fact.entry.shard(), entry.ruling()), () -> fact + " commits before its time");
        if (entry.ruling() instanceof Removal removal) {
            for (Hold hold : bindingHolds(fact.entry.shard())) {
                String inBoth = removal.name().length() > hold.prefix().length() ? removal.name() : hold.prefix();
                require(!(inBoth.startsWith(hold.prefix())
                        && RemovedIsHidden.covers(removal, hold.tenant(), inBoth, 0)),
                        () -> fact + " commits under " + hold);
            }
        }
    }

    private boolean isOrdered(Ruling ruling, Directory directory) {
        TenantRules rules = directory.rules().of(ruling.tenant());
        return switch (ruling) {
            case Removal removal -> switch (removal.scope()) {
                case STREAM -> erasures.contains(List.of(removal.tenant(), removal.name()));
                case PREFIX -> shortestMillis.containsKey(List.of(removal.tenant(), removal.name()));
                case TENANT -> rules.isDeleted() || isOfLostTenant(removal, directory);
            };
            case Hold hold -> isOfLostTenant(hold, directory) || rules.released().contains(hold.id())
                    || (hold.held() && rules.holds().stream().anyMatch(held -> held.id().equals(hold.id())));
            case TimeMark _,Lapse _ -> true;
            case PurgeRecord record -> world.purgeOrders.contains(record);
        };
    }

    private boolean isOfLostTenant(Ruling ruling, Directory directory) {
        return world.purgeOrders.contains(ruling)
                && directory.tenants().stream().noneMatch(tenant -> tenant.id().equals(ruling.tenantId()));
    }

    private boolean isTimely(int shard, Ruling ruling) {
        if (ruling instanceof Lapse lapse) {
            return hasPassed(shard, lapse);
        } else if (clocksHaveFailed) {
            return true;
        } else if (ruling instanceof TimeMark mark) {
            return wasCommittedBy(shard, mark.through(), mark.timeMillis());
        }
        return !(ruling instanceof Removal removal && removal.scope() == Removal.Scope.PREFIX) || wasCommittedBy(shard,
                removal.through(),
                world.trueMillis() - shortestMillis.getOrDefault(List.of(removal.tenant(), removal.name()), 0L));
    }

    /** However the wall clocks have been set. */
    private boolean hasPassed(int shard, Lapse lapse) {
        if (!wasCommittedBy(shard, Math.max(lapse.through(), lapse.after()), world.trueMillis())) {
            return false;
        }
        return lapse.after() == 0
                || (history.log(shard).get((int) lapse.after() - 1).entry.body() instanceof RulingEntry entry
                        && entry.ruling() instanceof Lapse before && wasCommittedBy(shard, lapse.after(),
                                world.trueMillis()
                                        - (long) ((lapse.millis() - before.millis()) / world.shape.fastestClock())));
    }

    private boolean wasCommittedBy(int shard, long index, long millis) {
        List<History.Fact> log = history.log(shard);
        return index == 0 || (index <= log.size() && committedAt.getOrDefault(log.get((int) index - 1), 0L) <= millis);
    }

    @Override
    public void committing(Boot boot, History.Fact last) {
        for (History.Fact fact = last; fact != null && !history.isCommitted(fact); fact = fact.before) {
            committedAt.putIfAbsent(fact, world.trueMillis());
        }
    }

    /** Those that a control entry has followed, so that they may have been acknowledged. */
    private Set<Hold> bindingHolds(int shard) {
        Set<Hold> placed = new HashSet<>();
        Set<Hold> binding = new HashSet<>();
        for (History.Fact fact : history.log(shard)) {
            if (fact.entry.body() instanceof ControlEntry) {
                binding.addAll(placed);
            } else if (fact.entry.body() instanceof RulingEntry entry && entry.ruling() instanceof Hold hold) {
                placed.add(hold);
                placed.removeIf(old -> !hold.held() && old.id().equals(hold.id()));
                binding.retainAll(placed);
            }
        }
        return binding;
    }

    @Override
    public void finished() {
        for (Boot boot : world.network.running()) {
            for (int shard = 0; shard < world.shape.shards(); shard++) {
                Replica replica = boot.engine().replica(shard);
                if (replica != null && replica.answers()) {
                    requireRulingsOfLog(boot, shard, replica.log().committed().index());
                }
            }
        }
    }

    private void requireRulingsOfLog(Boot boot, int shard, long committed) {
        Rulings expected = Rulings.NONE;
        for (History.Fact fact : history.log(shard)) {
            if (fact.entry.index() <= committed && fact.entry.body() instanceof RulingEntry entry) {
                expected = expected.with(fact.entry.index(), entry.ruling());
            }
        }
        if (!boot.store().rulings(shard).equals(expected)) {
            throw violation(boot + " has " + boot.store().rulings(shard) + " for " + expected);
        }
    }
}
