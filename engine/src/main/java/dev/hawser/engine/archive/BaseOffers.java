package dev.hawser.engine.archive;

import dev.hawser.consensus.Backlog;
import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.replicas.HostedShard;
import dev.hawser.engine.replicas.ShardSet;
import dev.hawser.peer.gate.Proofs;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.Urgency;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.protocol.quorum.ArchiveCertificate;
import dev.hawser.storage.DamagedException;
import dev.hawser.storage.StoredBase;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** As leader: tells a member that lacks trimmed entries where to start, with the proof that members in force agree. */
final class BaseOffers {
    private final ShardSet set;
    private final Loop loop;
    private final Proofs proofs;
    private final WholeLooks looks;
    private final ArchiveCopies copy;

    BaseOffers(ShardSet set, Proofs proofs, WholeLooks looks) {
        this.set = set;
        loop = set.loop;
        this.proofs = proofs;
        this.looks = looks;
        copy = new ArchiveCopies(set);
    }

    /** A recent certificate is proof enough, and needs no majority to be up: the member may be needed for one. */
    void offer(Backlog backlog) {
        int id = backlog.shard();
        HostedShard shard = set.get(id);
        StoredBase stored = loop.store.trims().base(id);
        if (shard == null || stored == null) {
            return;
        }
        ArchiveCertificate newest = shard.replica.log().archived();
        boolean committedIsNewest = newest != null && newest.through() >= stored.certificate().through();
        ArchiveCertificate certificate = newest != null && committedIsNewest ? newest : stored.certificate();
        if (areInForce(shard.id, certificate.statement().generation(), certificate.seals())) {
            set.host.send(backlog.node(), new Message.BaseOffer(shard.id, certificate));
        } else if (committedIsNewest) {
            // A leader with no majority steps down about when its wait for the checkpoint would end.
            if (backlog.urgency() == Urgency.BLOCKING) {
                copy.start(backlog);
            }
            long index = shard.replica.log().committedControlIndex();
            loop.<@Nullable SealedBatch>offload(() -> read(shard.id, index), control -> link(shard, backlog, control));
        } else {
            copy.start(backlog);
        }
    }

    /** The same if the certificate is proof enough. After a rotation or a move, the next one soon is. */
    void offerNewest(HostedShard shard, int node) {
        ArchiveCertificate newest = shard.replica.log().archived();
        if (node != loop.self() && newest != null
                && areInForce(shard.id, newest.statement().generation(), newest.seals()) && looks.hasPassed(shard)) {
            set.host.send(node, new Message.BaseOffer(shard.id, newest));
        }
    }

    boolean areInForce(int shard, int generation, List<Seal> seals) {
        return generation >= loop.directory.settledGeneration(shard) && seals.stream().noneMatch(proofs::isRetired);
    }

    private @Nullable SealedBatch read(int shard, long index) {
        try {
            return loop.store.run(shard, index);
        } catch (DamagedException damage) {
            set.repairs.found(damage);
            return null;
        }
    }

    private void link(HostedShard shard, Backlog backlog, @Nullable SealedBatch control) {
        if (control != null && !shard.isDropped()) {
            shard.replica.checkpoint(control.end(), checkpoint -> {
                if (checkpoint != null) {
                    set.host.send(backlog.node(), new Message.LinkedBaseOffer(shard.id, control, checkpoint));
                } else {
                    copy.start(backlog);
                }
            });
        }
    }
}
