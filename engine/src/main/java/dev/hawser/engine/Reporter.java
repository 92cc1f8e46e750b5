package dev.hawser.engine;

import dev.hawser.consensus.DiskSpace;
import dev.hawser.consensus.RaftLog;
import dev.hawser.consensus.Replica;
import dev.hawser.engine.NodeReport.Rejected;
import dev.hawser.engine.NodeReport.ReplicaReport;
import dev.hawser.engine.directory.DirectoryReporter;
import dev.hawser.engine.directory.DirectorySync;
import dev.hawser.engine.directory.DirectoryWriter;
import dev.hawser.engine.liveness.FailureDetector;
import dev.hawser.engine.loop.Counters;
import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.replicas.CopyMeter;
import dev.hawser.engine.replicas.FormerReplicas;
import dev.hawser.engine.replicas.HostedShard;
import dev.hawser.engine.replicas.ReplicaHost;
import dev.hawser.engine.replicas.ShardTable;
import dev.hawser.engine.requests.RequestHandler;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.quorum.Configuration;
import dev.hawser.protocol.quorum.RecoveryStatus;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Puts together a {@link NodeReport}, on the loop. */
record Reporter(Loop loop, ShardTable hosted, ReplicaHost host, FormerReplicas former, FailureDetector failureDetector,
        RequestHandler requestHandler,
        DirectorySync sync, DirectoryWriter directoryWriter, DirectoryReporter directoryReporter, CopyMeter copyMeter) {
    private static final long STALLED_NANOS = 2_000_000_000L;
    private static final String STALLED = "appends wait for over 2 s at this leader, and it has not handed its shards over;"
            + " check its links to its peers, its CPU and its disk, and stop it if `hawser node safe-to-stop` allows";

    NodeReport report(long boot, long keyRank, boolean lossAccepted) {
        List<HostedShard> shards = hosted.all();
        List<ReplicaReport> replicas = shards.stream().map(this::report)
                .sorted(Comparator.comparingInt(ReplicaReport::shard)).toList();
        boolean ready = requestHandler.isCurrent() && shards.stream().allMatch(this::isRecoveredOrJoining);
        List<Rejected> rejected = loop.counters.rejections().snapshot().entrySet().stream()
                .map(each -> new Rejected(each.getKey().sender(), each.getKey().reason(), each.getValue())).toList();
        return new NodeReport(loop.self(), boot, keyRank, loop.directory.version(), ready,
                directoryReporter.unreachable(),
                loop.store.trouble(), loop.store.hasDamage(), !sync.hasAllDeltas(),
                failureDetector.clientAccess().isUnreachable(), replicas, rejected, alarms(replicas),
                loop.counters.get(Counters.Kind.ELECTIONS_WON), failureDetector.health(loop.self()),
                failureDetector.room(loop.self()), copyMeter.gainedPerSecond(),
                former.all().stream().map(this::report).toList(), lossAccepted, directoryReporter.isCutOff(),
                sync.isScanningDeltas());
    }

    /** A node hands over only if its peers are far quicker, and only once it can, so its verdict may not tell of this. */
    private List<String> alarms(List<ReplicaReport> replicas) {
        return failureDetector.score.lasting() > STALLED_NANOS
                && replicas.stream().anyMatch(replica -> replica.leader() == loop.self())
                        ? Stream.concat(loop.alarms().stream(), Stream.of(STALLED)).toList()
                        : loop.alarms();
    }

    private ReplicaReport report(HostedShard shard) {
        Replica replica = shard.replica;
        RaftLog log = replica.log();
        boolean writable = replica.takesProposals() && DiskSpace.allowsCommits(replica)
                && DiskSpace.hasRoom(replica, loop.self())
                && (shard.id != Shards.DIRECTORY || directoryWriter.isPublishing(replica));
        return new ReplicaReport(shard.id, replica.isLed() ? replica.leader() : 0, replica.term(),
                replica.incarnation().recoveryStatus(), writable, configuration(replica), log.committed(),
                log.last().index(), shard.committed() - shard.firstCommit,
                shard.trouble(), replica.history().id(), host.isOutdated(replica), host.awaitsArchive(replica));
    }

    /** A move's joint step binds elections before it commits, and it may never commit. */
    private static Configuration configuration(Replica replica) {
        Configuration committed = replica.log().committedConfiguration();
        Configuration newest = replica.log().configuration();
        return replica.isLed() || !newest.joint()
                ? committed
                : newest.withMembers(newest.members().stream()
                        .map(each -> Objects.requireNonNullElse(committed.member(each.node()),
                                new Configuration.Member(each.node(), 0, 0)))
                        .toList());
    }

    private boolean isRecoveredOrJoining(HostedShard shard) {
        List<Integer> voters = loop.directory.voters(shard.id, loop.directory.settledGeneration(shard.id));
        return shard.replica.incarnation().recoveryStatus() == RecoveryStatus.RECOVERED || voters == null
                || !voters.contains(loop.self());
    }
}
