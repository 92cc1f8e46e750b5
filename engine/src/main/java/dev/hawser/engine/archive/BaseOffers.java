package dev.hawser.engine.archive;

import dev.hawser.consensus.Backlog;
import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.replicas.HostedShard;
import dev.hawser.engine.replicas.ShardSet;
import dev.hawser.peer.gate.Proofs;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.Urgency;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.archive.PageRef;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.protocol.quorum.ArchiveCertificate;
import dev.hawser.storage.DamagedException;
import dev.hawser.storage.StoredBase;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** As leader: tells a member that lacks trimmed entries where to start, with the proof that members in force agree. */
final class BaseOffers {
    /** For so long after a member has asked this node for a base, it is offered the one that this node has. */
    private static final long OWN_BASE_NANOS = TimeUnit.SECONDS.toNanos(10);

    private record Asker(int shard, int node) {}

    private final ShardSet set;
    private final Loop loop;
    private final Proofs proofs;
    private final ReadBackIndex readBack;
    private final EarlierSkips earlierSkips;
    private final Scrubber scrubber;
    private final ArchiveCopies copy;
    private final Map<Asker, Long> askedAt = new HashMap<>();
    private final Set<Asker> serving = new HashSet<>();

    BaseOffers(ShardSet set, Proofs proofs, ReadBackIndex readBack, EarlierSkips earlierSkips, Scrubber scrubber) {
        this.set = set;
        loop = set.loop;
        this.proofs = proofs;
        this.readBack = readBack;
        this.earlierSkips = earlierSkips;
        this.scrubber = scrubber;
        copy = new ArchiveCopies(set);
    }

    /** A recent certificate is proof enough, and needs no majority to be up: the member may be needed for one. */
    void offer(Backlog backlog) {
        int id = backlog.shard();
        HostedShard shard = set.get(id);
        StoredBase stored = loop.store.trims().base(id);
        if (shard == null || stored == null || !mayStart(shard, backlog, stored.certificate().through())) {
            return;
        }
        ArchiveCertificate newest = shard.replica.log().archived();
        boolean committedIsNewest = newest != null && newest.through() >= stored.certificate().through();
        boolean ownBase = askedAt.containsKey(new Asker(id, backlog.node()));
        ArchiveCertificate read = readBack.certificate(shard);
        ArchiveCertificate certificate = read != null && committedIsNewest && !ownBase ? read : stored.certificate();
        scrubber.onOffer(certificate.statement());
        if (areInForce(shard.id, certificate.statement().generation(), certificate.seals())) {
            set.host.send(backlog.node(), new Message.BaseOffer(shard.id, certificate));
        } else if (committedIsNewest) {
            // A leader with no majority steps down about when its wait for the checkpoint would end.
            if (backlog.urgency() == Urgency.BLOCKING) {
                copy.start(backlog);
                wantNewest(shard);
            }
            long index = shard.replica.log().committedControlIndex();
            boolean isOlder = certificate.through() < TrimSchedule.certified(shard);
            loop.<@Nullable SealedBatch>offload(() -> read(new Certified(certificate, index), isOlder),
                    control -> link(shard, backlog, control));
        } else {
            copy.start(backlog);
        }
    }

    /** No copy gets past a purged entry, so the member may need a base that is its own proof. */
    private void wantNewest(HostedShard shard) {
        ArchiveCertificate newest = shard.replica.log().archived();
        if (newest != null && areInForce(shard.id, newest.statement().generation(), newest.seals())) {
            readBack.want(shard, newest.through());
        }
    }

    /** Only a base that an earlier release took can be past the index. A learner is asked about before its move ends. */
    private boolean mayStart(HostedShard shard, Backlog backlog, long ownBaseEnd) {
        readBack.want(shard, ownBaseEnd);
        return (backlog.isLearner() || earlierSkips.allowOffer(shard, backlog.node()))
                && readBack.through(shard) >= ownBaseEnd;
    }

    /** A full member needs all the room that it can get. After a rotation or a move, the next certificate is soon proof enough. */
    void offerNewest(HostedShard shard, int node) {
        if (node == loop.self()) {
            return;
        }
        readBack.want(shard, TrimSchedule.certified(shard));
        long through = readBack.through(shard);
        ArchiveCertificate read = through == TrimSchedule.certified(shard)
                ? shard.replica.log().archived()
                : readBack.certificate(shard);
        if (read != null && areInForce(shard.id, read.statement().generation(), read.seals())
                && earlierSkips.allowOffer(shard, node)) {
            set.host.send(node, new Message.BaseOffer(shard.id, read));
        }
    }

    boolean areInForce(int shard, int generation, List<Seal> seals) {
        return generation >= loop.directory.settledGeneration(shard) && seals.stream().noneMatch(proofs::isRetired);
    }

    /** A control entry that holds the certificate. */
    private @Nullable SealedBatch read(Certified offered, boolean isOlder) {
        try {
            Certified holding = isOlder ? offered.firstThrough(loop.store, offered.certificate().through()) : offered;
            return holding == null ? null : loop.store.run(offered.certificate().statement().shard(), holding.at());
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

    /** The member cannot reach the archive. */
    void onRequest(HostedShard shard, int from, Message.BaseRequest request) {
        StoredBase stored = loop.store.trims().base(shard.id);
        if (stored == null || shard.replica.log().configuration().member(from) == null) {
            return;
        }
        Asker asker = new Asker(shard.id, from);
        askedAt.put(asker, loop.now());
        List<PageRef> heads = stored.base().kept();
        int part = request.part();
        if (request.base().equals(stored.certificate().statement().base()) && part <= heads.size()
                && set.host.hasRoom(from) && serving.add(asker)) {
            loop.<byte @Nullable []>offload(Urgency.REDUNDANCY, () -> part == 0
                    ? stored.base().toBytes()
                    : readHeads(stored.base(), heads.get(part - 1)), bytes -> {
                        serving.remove(asker);
                        if (bytes != null) {
                            set.host.send(from, new Message.BasePart(shard.id, bytes));
                        }
                    });
        }
    }

    private byte @Nullable [] readHeads(Base base, PageRef object) {
        byte[] bytes = loop.store.trims().kept(base.shard(), object);
        return bytes == null && !base.kept(0).contains(object) ? new byte[0] : bytes;
    }

    void eachSecond() {
        askedAt.values().removeIf(at -> loop.now() - at >= OWN_BASE_NANOS);
    }
}
