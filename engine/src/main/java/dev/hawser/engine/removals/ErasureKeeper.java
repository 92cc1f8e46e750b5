package dev.hawser.engine.removals;

import dev.hawser.directory.Build;
import dev.hawser.directory.accounts.Tenant;
import dev.hawser.engine.history.History;
import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.replicas.HostedShard;
import dev.hawser.engine.replicas.RequiredErasures;
import dev.hawser.engine.replicas.ShardSet;
import dev.hawser.archive.store.StoreException;
import dev.hawser.pools.Payer;
import dev.hawser.protocol.log.Removal;
import dev.hawser.protocol.log.UnsequencedAppend;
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

    private void lookUp(HostedShard shard, List<Removal> some) {
        long term = shard.replica.term();
        // An entry that has yet to commit may be one of them.
        boolean seesAll = shard.replica.takesProposals() && shard.committed() == shard.replica.log().last().index();
        CompletableFuture<List<Removal>> erased = new CompletableFuture<>();
        var _ = erased.whenComplete((found, failure) -> loop.post(() -> {
            if (failure != null || shard.isDropped() || !required.holdsBack(shard.id)) {
                busy.remove(shard);
            } else {
                goOn(shard, some, found, seesAll && shard.row.leadsIn(term));
            }
        }));
        Runnable giveUp = () -> erased.cancel(false);
        if (!shards.histories.fetch(Payer.tenant(some.getFirst().tenant()), history -> {
            try {
                erased.complete(some.stream().filter(each -> isErased(history, shard.id, each)).toList());
            } catch (StoreException | DamagedException failure) {
                erased.completeExceptionally(failure);
            }
        }, giveUp)) {
            giveUp.run();
        }
    }

    private static boolean isErased(History history, int shard, Removal erasure) {
        return history.head(shard, UnsequencedAppend.streamKey(erasure.tenantId(), erasure.name()))
                .version() == Removal.ERASED_VERSION;
    }

    private void goOn(HostedShard shard, List<Removal> some, List<Removal> erased, boolean mayPropose) {
        List<Removal> lacking = some.stream().filter(each -> !erased.contains(each) && hasTenant(each)).toList();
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
                    .allOf(lacking.stream().map(each -> commit(shard, each)).toArray(CompletableFuture<?>[]::new))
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
    private boolean hasTenant(Removal erasure) {
        Tenant tenant = loop.directory.tenant(erasure.tenant());
        return !loop.directory.hasReachedPin() || (tenant != null && tenant.id().equals(erasure.tenantId())
                && !loop.directory.rules().isDeleted(tenant.name()));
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
