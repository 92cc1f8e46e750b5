package dev.hawser.engine.archive;

import dev.hawser.archive.pages.ShardObjects;
import dev.hawser.archive.shard.ArchiveAudit;
import dev.hawser.archive.shard.BaseBuilder;
import dev.hawser.archive.store.ObjectStore;
import dev.hawser.archive.store.StoreException;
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
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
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
    private final Lane lane;
    private final TrimSchedule trimming;
    private final VolumeBuffer buffer = new VolumeBuffer();
    /** By shard, so that a leader can queue no more than one for each. */
    private final LinkedHashMap<Integer, ArchiveStatement> asked = new LinkedHashMap<>();
    private final Map<Integer, ArchiveStatement> checked = new HashMap<>();

    Cosigner(ShardSet shards, Proofs proofs, Lane lane, TrimSchedule trimming) {
        loop = shards.loop;
        this.shards = shards;
        this.proofs = proofs;
        this.lane = lane;
        this.trimming = trimming;
    }

    /** One that cannot be judged yet is dropped, since the leader asks again. */
    void onRequest(ArchiveStatement statement) {
        if (statement.equals(checked.get(statement.shard()))) {
            seal(statement);
        } else if (isNext(statement)) {
            asked.put(statement.shard(), statement);
            proceed();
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

    private void proceed() {
        ObjectStore store = loop.platform.archive();
        while (store != null && lane.isIdle() && !asked.isEmpty()) {
            ArchiveStatement statement = asked.pollFirstEntry().getValue();
            if (!statement.equals(checked.get(statement.shard())) && isNext(statement)) {
                lane.run(statement.shard(), isBehind(statement) ? Urgency.ARCHIVE : Urgency.REDUNDANCY,
                        new Check(new ShardObjects(store, loop.cluster(), statement.shard()), statement), base -> {
                            if (base != null) {
                                checked.put(statement.shard(), statement);
                                seal(statement);
                            }
                            proceed();
                        });
            }
        }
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
        private final ArchiveStatement statement;
        private @Nullable Base claimed;
        private @Nullable BaseBuilder builder;

        Check(ShardObjects objects, ArchiveStatement statement) {
            this.objects = objects;
            this.statement = statement;
        }

        @Override
        public @Nullable Base get() {
            if (claimed == null || builder == null) {
                claimed = objects.base(statement.base());
                if (!claimed.previous().equals(statement.previous()) || !claimed.end().equals(statement.end())) {
                    throw StoreException.wrong(objects.baseName(statement.base()), "it is not what its leader says");
                }
                builder = BaseBuilder.checking(objects, ArchiveAudit.before(objects, claimed), claimed,
                        proofs::verifies, buffer);
            }
            Base made = builder.step();
            if (made != null) {
                ArchiveAudit.requireSame(objects, claimed, made);
            }
            return made;
        }
    }
}
