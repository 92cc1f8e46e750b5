package dev.hawser.engine.archive;

import dev.hawser.archive.pages.ShardObjects;
import dev.hawser.archive.shard.ArchiveAudit;
import dev.hawser.archive.shard.BaseBuilder;
import dev.hawser.archive.shard.Recipe;
import dev.hawser.archive.store.ObjectStore;
import dev.hawser.archive.store.StoreException;
import dev.hawser.archive.volume.StoredVolume;
import dev.hawser.archive.volume.VolumeBuffer;
import dev.hawser.consensus.RaftLog;
import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.replicas.HostedShard;
import dev.hawser.engine.replicas.ShardSet;
import dev.hawser.peer.gate.Proofs;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.Urgency;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.quorum.ArchiveCertificate;
import dev.hawser.protocol.quorum.ArchiveStatement;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A member's part: it seals a leader's statement only once it has fetched the volume itself, found its end in its own
 * committed log, and made the same base from it. On the loop.
 */
final class Cosigner {
    private final Loop loop;
    private final ShardSet shards;
    private final Proofs proofs;
    private final Lanes lanes;
    private final TrimSchedule trimming;
    private final VolumeBuffer buffer = new VolumeBuffer();
    /** A leader can queue no more than one check for each shard. */
    private final Set<Integer> checking = new HashSet<>();
    private final Map<Integer, ArchiveStatement> checked = new HashMap<>();

    Cosigner(ShardSet shards, Proofs proofs, Lanes lanes, TrimSchedule trimming) {
        loop = shards.loop;
        this.shards = shards;
        this.proofs = proofs;
        this.lanes = lanes;
        this.trimming = trimming;
    }

    /** One that cannot be judged yet is dropped, since the leader asks again. */
    void onRequest(ArchiveStatement statement) {
        ObjectStore store = loop.platform.archive();
        if (statement.equals(checked.get(statement.shard()))) {
            seal(statement);
        } else if (store != null && isNext(statement) && checking.add(statement.shard())) {
            check(new ShardObjects(store, loop.cluster(), statement.shard()), statement);
        }
    }

    /** Whether it follows this replica's newest certificate, and ends at an entry that it has committed. */
    private boolean isNext(ArchiveStatement statement) {
        HostedShard shard = shards.get(statement.shard());
        if (shard == null || !shard.isAnswering()) {
            return false;
        }
        RaftLog log = shard.replica.log();
        ArchiveCertificate newest = log.archived();
        return statement.previous().equals(newest == null ? Hash.ZERO : newest.statement().base())
                && statement.generation() == log.committedConfiguration().generation()
                && statement.end().index() <= shard.committed() && log.holds(statement.end());
    }

    /** The base says how large its volume is, and so where it is checked. */
    private void check(ShardObjects objects, ArchiveStatement statement) {
        Urgency urgency = isBehind(statement) ? Urgency.ARCHIVE : Urgency.REDUNDANCY;
        lanes.smallChecks.<Base>run(statement.shard(), urgency, () -> claimedBy(objects, statement),
                () -> isNext(statement), claimed -> {
                    if (claimed == null) {
                        checking.remove(statement.shard());
                        return;
                    }
                    boolean small = StoredVolume.of(claimed).bytes() < Lanes.smallVolumeBytes(loop.settings) / 4
                            && !Recipe.of(claimed).sweeps();
                    Check check = new Check(objects, claimed, small ? new VolumeBuffer() : buffer);
                    (small ? lanes.smallChecks : lanes.checks).run(statement.shard(), urgency, check,
                            () -> check.builder != null || isNext(statement), base -> {
                                checking.remove(statement.shard());
                                if (base != null) {
                                    checked.put(statement.shard(), statement);
                                    seal(statement);
                                }
                            });
                });
    }

    private static Base claimedBy(ShardObjects objects, ArchiveStatement statement) {
        Base claimed = objects.base(statement.base());
        if (!claimed.previous().equals(statement.previous()) || !claimed.end().equals(statement.end())) {
            throw StoreException.wrong(objects.baseName(statement.base()), "it is not what its leader says");
        }
        return claimed;
    }

    /** Whether a disk waits for this volume, or as many entries as it has already wait for the next. */
    private boolean isBehind(ArchiveStatement statement) {
        HostedShard shard = Objects.requireNonNull(shards.get(statement.shard()));
        long end = statement.end().index();
        return trimming.isOverdue(shard.id) || shard.committed() - end >= end - TrimSchedule.certified(shard);
    }

    private void seal(ArchiveStatement statement) {
        HostedShard shard = shards.get(statement.shard());
        if (shard != null && isNext(statement) && trimming.hasRoomForCertificate(shard)) {
            int leader = shard.replica.leader();
            if (leader != 0 && leader != loop.self()) {
                shards.host.seal(statement.digest(loop.cluster()),
                        seal -> shards.host.send(leader, new Message.CertifySeal(shard.id, statement, seal)));
            }
        }
    }

    private final class Check implements Supplier<@Nullable Base> {
        private final ShardObjects objects;
        private final Base claimed;
        private final VolumeBuffer room;
        private @Nullable BaseBuilder builder;

        Check(ShardObjects objects, Base claimed, VolumeBuffer room) {
            this.objects = objects;
            this.claimed = claimed;
            this.room = room;
        }

        @Override
        public @Nullable Base get() {
            if (builder == null) {
                builder = BaseBuilder.checking(objects, ArchiveAudit.before(objects, claimed), claimed,
                        proofs::verifies, room);
            }
            Base made = builder.step();
            if (made != null) {
                ArchiveAudit.requireSame(objects, claimed, made);
            }
            return made;
        }
    }
}
