package dev.hawser.engine.removals;

import dev.hawser.archive.store.StoreException;
import dev.hawser.directory.Build;
import dev.hawser.directory.Directory;
import dev.hawser.directory.accounts.Tenant;
import dev.hawser.engine.history.History;
import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.replicas.HostedShard;
import dev.hawser.engine.replicas.RequiredErasures;
import dev.hawser.engine.replicas.ShardSet;
import dev.hawser.pools.Payer;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.KeptRemoval;
import dev.hawser.protocol.log.Removal;
import dev.hawser.storage.DamagedException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Strikes off the {@link RequiredErasures} that a replica has committed, and has a leader propose the rest. On the loop. */
public final class ErasureKeeper {
    private static final int AT_ONCE = 64;
    private static final int PATIENCE_SECONDS = 30;
    private static final String STUCK = "a shard answers nobody here, since it lacks erasures that its recovery took from the archive."
            + " That needs most of the members that took part, and level 4";

    private final ShardSet shards;
    private final Loop loop;
    private final Approvals approvals;
    private final RequiredErasures required;
    private final Set<HostedShard> busy = new HashSet<>();
    private int idleSeconds;

    public ErasureKeeper(ShardSet shards, Approvals approvals) {
        this.shards = shards;
        this.approvals = approvals;
        loop = shards.loop;
        required = shards.requiredErasures;
    }

    public void eachSecond() {
        busy.removeIf(HostedShard::isDropped);
        required.shards().forEach(this::review);
        idleSeconds = required.shards().isEmpty() ? 0 : idleSeconds + 1;
        if (idleSeconds > PATIENCE_SECONDS) {
            loop.alarm(STUCK);
        } else {
            loop.mended(STUCK);
        }
    }

    private void review(int id) {
        HostedShard shard = shards.get(id);
        if (!required.holdsBack(id)) {
            return;
        } else if (shard == null && loop.directory.hasReachedPin() && !loop.directory.hosts(id, loop.self())) {
            required.of(id).clear();
            required.review(id);
        } else if (shard != null && shard.isSound() && busy.add(shard)) {
            lookUp(shard, required.of(id).stream().limit(AT_ONCE).toList());
        }
    }

    private void lookUp(HostedShard shard, List<KeptRemoval> some) {
        long term = shard.replica.term();
        // An entry that has yet to commit may be one of them.
        boolean seesAll = shard.replica.takesProposals() && shard.committed() == shard.replica.log().last().index();
        long committed = shard.committed();
        CompletableFuture<List<KeptRemoval>> due = new CompletableFuture<>();
        var _ = due.whenComplete((found, failure) -> loop.post(() -> {
            if (failure != null || shard.isDropped() || !required.holdsBack(shard.id)) {
                busy.remove(shard);
            } else {
                goOn(shard, some, found, seesAll && shard.row.leadsIn(term));
            }
        }));
        Runnable giveUp = () -> due.cancel(false);
        if (!shards.histories.fetch(Payer.tenant(some.getFirst().removal().tenant()), history -> {
            try {
                due.complete(some.stream().filter(each -> isDue(history, shard.id, committed, each)).toList());
            } catch (StoreException | DamagedException failure) {
                due.completeExceptionally(failure);
            }
        }, giveUp)) {
            giveUp.run();
        }
    }

    /** A sound replica has committed all that it keeps of the earlier log. */
    private static boolean isDue(History history, int shard, long committed, KeptRemoval kept) {
        LogPosition last = kept.last();
        return last == null
                ? !history.isErased(shard, kept.removal())
                : !history.rulings(shard).reflects(kept.removal()) && last.index() <= committed
                        && history.has(shard, last);
    }

    private void goOn(HostedShard shard, List<KeptRemoval> some, List<KeptRemoval> due, boolean mayPropose) {
        List<KeptRemoval> lacking = due.stream().filter(each -> hasTenant(loop.directory, each.removal())).toList();
        lacking.stream().filter(each -> !each.isErasure()).forEach(expiry -> required.allow(shard, expiry));
        some.stream().filter(each -> !lacking.contains(each)).forEach(required.of(shard.id)::remove);
        required.review(shard.id);
        if (lacking.size() < some.size()) {
            idleSeconds = 0;
            shard.changed();
        }
        if (lacking.isEmpty()) {
            again(shard);
        } else if (mayPropose && loop.directory.level() >= Build.FOURTH_LEVEL) {
            var _ = CompletableFuture
                    .allOf(lacking.stream().map(each -> commit(shard, each.removal()))
                            .toArray(CompletableFuture<?>[]::new))
                    .whenComplete((_, failure) -> {
                        if (failure == null) {
                            again(shard);
                        } else {
                            busy.remove(shard);
                        }
                    });
        } else {
            busy.remove(shard);
        }
    }

    /** Nobody reads the streams of one that is lost or deleted. */
    public static boolean hasTenant(Directory directory, Removal erasure) {
        Tenant tenant = directory.tenant(erasure.tenant());
        return !directory.hasReachedPin() || (tenant != null && tenant.id().equals(erasure.tenantId())
                && !directory.rules().isDeleted(tenant.name()));
    }

    private CompletableFuture<Void> commit(HostedShard shard, Removal erasure) {
        CompletableFuture<Void> done = new CompletableFuture<>();
        approvals.propose(shard, erasure, null, position -> shard.awaitCommit(position.index(),
                loop.now() + loop.timeouts.request(), () -> done.complete(null), () -> done.cancel(false)),
                _ -> done.cancel(false));
        return done;
    }

    private void again(HostedShard shard) {
        busy.remove(shard);
        loop.later(() -> review(shard.id));
    }
}
