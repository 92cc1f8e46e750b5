package dev.hawser.engine.recovery;

import dev.hawser.engine.directory.DirectorySync;
import dev.hawser.engine.directory.DirectoryWriter;
import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.replicas.HostedShard;
import dev.hawser.engine.replicas.ShardSet;
import dev.hawser.peer.gate.Proofs;
import dev.hawser.peer.message.Delta;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.log.KeptRemoval;
import dev.hawser.protocol.quorum.RecoveryRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** A node's side of the command that recovers shards: it shows its copies, halts them, and takes the records. On the loop. */
public final class RecoverySteps {
    /** If the command dies, a replica then goes on as after a restart. */
    private static final long HALT_NANOS = TimeUnit.SECONDS.toNanos(60);

    /** For so long a command is taken to be alive. One that is overtaken may still archive its record, which no other then names. */
    private static final long TURN_NANOS = TimeUnit.SECONDS.toNanos(15);

    private record Halt(long command, HostedShard shard, long since) {}

    private final ShardSet shards;
    private final Loop loop;
    private final Proofs proofs;
    private final DirectorySync sync;
    private final DirectoryWriter directoryWriter;
    private final HistoryChange change;
    private final Map<Integer, Halt> halts = new TreeMap<>();
    private boolean lossAccepted;

    public RecoverySteps(ShardSet shards, Proofs proofs, DirectorySync sync, DirectoryWriter directoryWriter) {
        this.shards = shards;
        loop = shards.loop;
        this.proofs = proofs;
        this.sync = sync;
        this.directoryWriter = directoryWriter;
        change = new HistoryChange(shards);
    }

    /** Changes no replica. It lets a later command know that this node has been named, until the node has caught up. */
    public void acceptLoss() {
        lossAccepted = true;
    }

    /** Lets replicas that have restarted stand while the archive's store gives no answer, until the node has caught up. */
    public void goOnWithoutArchive() {
        shards.host.goOnWithoutArchive(true);
        loop.platform.log("an operator lets this node's shards go on without an answer from the archive");
    }

    public boolean isLossAccepted() {
        return lossAccepted;
    }

    public DirectoryCopy directoryCopy() {
        return new DirectoryCopy(loop.directory.position(), sync.history(), loop.directory.pinned(),
                sync.hasAllDeltas());
    }

    public void takeArchived(List<Delta> deltas) {
        sync.takeArchived(deltas);
    }

    /** Of those shards that this node holds, or has kept since they moved away. */
    public List<LogCopy> copies(Set<Integer> ids) {
        return Stream.concat(shards.all().stream(), shards.former.all().stream())
                .filter(shard -> ids.contains(shard.id))
                .map(shard -> LogCopy.of(shard.replica)).toList();
    }

    /** Whether another command has lately halted any of these, and should be left to finish. */
    public boolean isBusy(long command, Set<Integer> ids) {
        return ids.stream().map(halts::get)
                .anyMatch(halt -> halt != null && halt.command != command && loop.now() - halt.since < TURN_NANOS);
    }

    /** As {@link #copies}, once they count in nothing and their logs cannot change. Any earlier command's halt is over. */
    public List<LogCopy> halt(long command, Set<Integer> ids) {
        HostedShard directory = shards.get(Shards.DIRECTORY);
        if (directory != null && ids.contains(Shards.DIRECTORY)) {
            directoryWriter.refill(directory);
        }
        for (HostedShard running : shards.all().stream().filter(shard -> ids.contains(shard.id)).toList()) {
            HostedShard halted = shards.restart(running, running.replica.hardState());
            halted.halt();
            halts.put(halted.id, new Halt(command, halted, loop.now()));
        }
        return copies(ids);
    }

    /** For a halted replica, or at a start. The result completes once the shard has them, and until then its replica answers nobody. */
    public CompletableFuture<Void> keepErasures(int id, List<KeptRemoval> erasures) {
        CompletableFuture<Void> kept = shards.requiredErasures.add(id, erasures);
        Stream.ofNullable(shards.get(id)).forEach(HostedShard::changed);
        return kept;
    }

    public List<Integer> lackingErasures() {
        return shards.requiredErasures.shards();
    }

    /** Ends a command's halts. Each replica founds its shard's new history, if there is one here. Returns the shards refused. */
    public List<Integer> found(long command, List<RecoveryRecord> records) {
        List<Integer> refused = new ArrayList<>();
        for (RecoveryRecord record : records) {
            HostedShard shard = shards.get(record.shard());
            Halt halt = halts.get(record.shard());
            if (halt != null && halt.command == command && halt.shard.equals(shard) && isForThisNode(record)) {
                halts.remove(record.shard());
                change.found(halt.shard, record);
            } else if (shard == null || !shard.replica.history().equals(record)) {
                refused.add(record.shard());
            }
        }
        resume(halt -> halt.command == command);
        return refused;
    }

    private boolean isForThisNode(RecoveryRecord record) {
        return record.founders().contains(loop.self()) && record.authority() >= loop.directory.authorityFloor()
                && proofs.check(record) == null;
    }

    private void resume(Predicate<Halt> over) {
        halts.values().stream().filter(over).forEach(halt -> halt.shard.resume());
        halts.values().removeIf(over);
    }

    public void eachSecond() {
        resume(halt -> loop.now() - halt.since > HALT_NANOS);
        lossAccepted = lossAccepted && shards.all().stream().anyMatch(shard -> shard.replica.hardState().lostData());
    }
}
