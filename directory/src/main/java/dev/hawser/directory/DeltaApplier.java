package dev.hawser.directory;

import dev.hawser.directory.Directory.Applied;
import dev.hawser.directory.records.DirectoryRecord;
import dev.hawser.directory.topology.Genesis;
import dev.hawser.directory.topology.Topology;
import dev.hawser.peer.gate.Proofs;
import dev.hawser.peer.gate.Rejection;
import dev.hawser.peer.message.Delta;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.ControlEntry;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.EventBatch;
import dev.hawser.protocol.quorum.Checkpoint;
import dev.hawser.protocol.quorum.CheckpointBody;
import dev.hawser.protocol.quorum.RecoveryRecord;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Moves a {@link Directory} on: loads a base, checks and applies deltas, and takes bases. That class describes each call. */
final class DeltaApplier {
    final AppliedEntries applied;
    final MembershipProofs membershipProofs = new MembershipProofs();

    private final Hash cluster;
    private final DirectoryStateMachine stateMachine;
    private final Proofs proofs;
    /** By the shard's ordinal. */
    private final AtomicLongArray changedAt;
    /** The index of the last entry that had records. */
    private long recordsAt;
    private boolean baseIsDue;

    DeltaApplier(Genesis genesis, DirectoryStateMachine stateMachine, Proofs proofs) {
        this.stateMachine = stateMachine;
        this.proofs = proofs;
        cluster = genesis.cluster();
        applied = new AppliedEntries(LogPosition.origin(cluster, Shards.DIRECTORY));
        changedAt = new AtomicLongArray(genesis.shardCount() + 1);
    }

    long changedAt(int shard) {
        return changedAt.get(Shards.ordinal(shard));
    }

    void load(WireReader in) {
        WireReader.require(Hash.read(in).equals(cluster), "it is another cluster's");
        applied.load(in);
        recordsAt = applied.last().index();
        IntStream.range(0, changedAt.length()).forEach(shard -> changedAt.set(shard, in.number()));
        membershipProofs.load(in);
        stateMachine.load(in);
    }

    @Nullable
    DirectoryBase takeBase() {
        if (!baseIsDue || stateMachine.level() < Build.SECOND_LEVEL) {
            return null;
        }
        baseIsDue = false;
        return base();
    }

    DirectoryBase base() {
        long[] changes = IntStream.range(0, changedAt.length()).mapToLong(changedAt::get).toArray();
        return new DirectoryBase(applied.last(),
                Stream.<Consumer<WireWriter>>of(cluster::write, applied.capture(),
                        out -> Arrays.stream(changes).forEach(out::number), membershipProofs.capture(),
                        stateMachine.capture()).reduce(Consumer::andThen).orElseThrow());
    }

    boolean isPast(Delta delta) {
        Checkpoint checkpoint = delta.checkpoint();
        CheckpointBody body = checkpoint.body();
        return body.shard() == Shards.DIRECTORY && body.position().equals(delta.entries().getLast().position())
                && applied.holds(delta.entries())
                && proofs.checkMajority(Shards.DIRECTORY, body.generation(), checkpoint.seals()) == null
                && checkpoint.seals().stream().allMatch(seal -> proofs.verifies(seal, body.digest(cluster)));
    }

    Applied apply(Delta delta) {
        List<Entry> entries = delta.entries();
        long next = applied.last().index() + 1;
        if (entries.getLast().index() < next || entries.getFirst().index() > next) {
            return new Applied(null, false, Set.of());
        }
        List<Entry> fresh = entries.stream().dropWhile(entry -> entry.index() < next).toList();
        Rejection rejection = check(fresh, delta.checkpoint());
        if (rejection != null) {
            return new Applied(rejection, false, Set.of());
        }
        membershipProofs.addFrom(delta);
        Topology before = stateMachine.topology();
        for (Entry entry : fresh) {
            if (entry.body() instanceof EventBatch eventBatch) {
                stateMachine.apply(eventBatch.unsequenced().events().stream()
                        .flatMap(event -> Stream.ofNullable(DirectoryRecord.decode(event.data()))).toList(), proofs,
                        entry.position(), eventBatch.timeMillis());
            } else if (entry.body() instanceof ControlEntry control && !control.history().equals(RecoveryRecord.NONE)) {
                // Clients may know that a signer of the last certificate was removed, by an order that the recovery gave up.
                stateMachine.heads.awaitCertificate(entry.index());
                if (applied.last().term() < control.history().firstBallot().term()) {
                    stateMachine.lostOrdersBefore(entry.index());
                }
            }
            baseIsDue = entry.body() instanceof EventBatch && DirectoryBase.isDue(recordsAt, entry.index());
            recordsAt = entry.body() instanceof EventBatch ? entry.index() : recordsAt;
            applied.add(entry.position());
        }
        Set<Integer> changed = stateMachine.topology().shardsChangedSince(before);
        changed.forEach(shard -> changedAt.set(Shards.ordinal(shard), applied.last().index()));
        return new Applied(null, true, changed);
    }

    @Nullable
    Rejection check(List<Entry> entries, Checkpoint checkpoint) {
        Rejection broken = applied.check(entries, checkpoint.body());
        return broken == null ? proofs.check(checkpoint) : broken;
    }
}
