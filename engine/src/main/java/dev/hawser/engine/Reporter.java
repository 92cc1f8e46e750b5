package dev.hawser.engine;

import dev.hawser.consensus.Chain;
import dev.hawser.consensus.DiskSpace;
import dev.hawser.consensus.Replica;
import dev.hawser.engine.NodeReport.Rejected;
import dev.hawser.engine.NodeReport.ReplicaReport;
import dev.hawser.engine.directory.Lookout;
import dev.hawser.engine.liveness.Liveness;
import dev.hawser.engine.loop.Counters;
import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.replicas.Diagnosis;
import dev.hawser.engine.replicas.HostedShard;
import dev.hawser.engine.replicas.ShardTable;
import dev.hawser.engine.requests.FrontDoor;
import dev.hawser.protocol.quorum.Standing;
import java.util.Comparator;
import java.util.List;

/** Puts together a {@link NodeReport}, on the loop. */
record Reporter(Loop loop, ShardTable hosted, Liveness liveness, FrontDoor door, Lookout lookout) {
    NodeReport report(long boot, long keyRank) {
        List<HostedShard> shards = hosted.all();
        List<ReplicaReport> replicas = shards.stream().map(this::report)
                .sorted(Comparator.comparingInt(ReplicaReport::shard)).toList();
        boolean ready = door.isCurrent() && shards.stream().allMatch(this::isSureOrJoining);
        List<Rejected> rejected = loop.counters.rejections().snapshot().entrySet().stream()
                .map(each -> new Rejected(each.getKey().sender(), each.getKey().reason(), each.getValue())).toList();
        return new NodeReport(loop.self(), boot, keyRank, loop.directory.version(), ready, lookout.unreachable(),
                loop.store.trouble(), liveness.clientAccess().isUnreachable(), replicas, rejected, loop.alarms(),
                loop.counters.get(Counters.Kind.ELECTIONS_WON));
    }

    private ReplicaReport report(HostedShard shard) {
        Replica replica = shard.replica;
        Chain chain = replica.chain();
        boolean writable = replica.takesProposals() && DiskSpace.allowsCommits(replica)
                && DiskSpace.hasRoom(replica, loop.self());
        return new ReplicaReport(shard.id, replica.isLed() ? replica.leader() : 0, replica.term(),
                replica.voice().standing(), writable, chain.committedRoster(), chain.committed(),
                chain.last().index(), shard.committed() - shard.firstCommit, Diagnosis.of(replica, liveness));
    }

    private boolean isSureOrJoining(HostedShard shard) {
        List<Integer> voters = loop.directory.voters(shard.id, loop.directory.settledGeneration(shard.id));
        return shard.replica.voice().standing() == Standing.SURE || voters == null || !voters.contains(loop.self());
    }
}
