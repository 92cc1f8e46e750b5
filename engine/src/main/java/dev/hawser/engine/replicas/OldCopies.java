package dev.hawser.engine.replicas;

import dev.hawser.consensus.Replica;
import dev.hawser.engine.liveness.FailureDetector;
import dev.hawser.engine.loop.Loop;
import dev.hawser.peer.gate.Peer;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.quorum.Configuration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What a node knows of whether its disk is a copy from a time when its shards had so few members that old disks could elect.
 * Such a disk may not even name the peers that the node has since been given, so they must be left the time to dial it.
 */
public final class OldCopies {
    /** A peer dials at least every two seconds. The rest is for the handshakes. */
    private static final long LISTEN_NANOS = 3_000_000_000L;
    private static final long REMEMBER_CALLER_NANOS = 10_000_000_000L;

    private final Loop loop;
    private final FailureDetector failureDetector;
    /** When each node last called that has sent no heartbeat since. */
    private final Map<Integer, Long> callers = new HashMap<>();
    private final DirectoryChase chase;
    private boolean listening;
    private long listeningSince;
    /** When this node's directory was last level with most peers', or gaining on them. */
    private long agreedAt;
    private long agreedVersion;

    OldCopies(Loop loop, FailureDetector failureDetector) {
        this.loop = loop;
        this.failureDetector = failureDetector;
        chase = new DirectoryChase(loop, failureDetector);
        agreedAt = loop.now();
    }

    /** A peer that knows this node's key to be retired hangs up before any heartbeat. Its certificate is then the only news. */
    public void calledBy(Peer caller) {
        if (!loop.directory.isRetired(caller.node(), caller.keyRank())) {
            callers.put(caller.node(), loop.now());
        }
    }

    boolean areFew(Configuration configuration) {
        return configuration.hasFewVoters(loop.directory.topology().replicas());
    }

    /** The wait begins with the first call, which is on the loop, so the node's ports are open. */
    boolean hasListened(Replica replica) {
        if (!listening) {
            listening = true;
            listeningSince = loop.platform.awakeNanos();
        }
        boolean waited = hasWaited();
        boolean isDirectory = replica.shard() == Shards.DIRECTORY;
        if (!areFew(replica.electors()) || foundsWithOthers(replica)) {
            // When every disk has been put back, another node's may have more of the directory than its members' do.
            return !isDirectory || waited || (dissenters() == 0
                    && loop.directory.peersOf(loop.self()).keySet().stream().allMatch(failureDetector::reachable));
        }
        forgetCallers();
        // The directory's own log can make the deltas that lead to the pin again.
        return waited && chase.followsAll() && callers.isEmpty()
                && (loop.directory.hasReachedPin() || (isDirectory && replica.log().holds(loop.directory.pinned())));
    }

    private boolean hasWaited() {
        return listening && loop.platform.awakeNanos() - listeningSince >= LISTEN_NANOS;
    }

    /** Of three, at least one disk is its node's own, and that shows any term that there has been. */
    private static boolean foundsWithOthers(Replica replica) {
        return replica.log().last().index() == 0 && !replica.hardState().lostData()
                && replica.electors().voters().size() > 2;
    }

    /**
     * Whether a shard here has few voters, and half of this node's peers have for some time had a directory that its own does not
     * lead to. It may have been out of their reach while it listened. One peer cannot outvote three members. Call it at each tick.
     */
    public boolean isOutvoted(List<HostedShard> shards) {
        if (hasWaited()) {
            chase.review();
        }
        int dissenters = dissenters();
        if (agreedVersion != loop.directory.version() || dissenters == 0
                || 2 * dissenters < failureDetector.peers(_ -> true).size()) {
            agreedAt = loop.now();
            agreedVersion = loop.directory.version();
        }
        return loop.now() - agreedAt > loop.timeouts.request()
                && shards.stream().map(shard -> shard.replica.electors())
                        .anyMatch(electors -> areFew(electors) && 2 * dissenters >= electors.voters().size());
    }

    private void forgetCallers() {
        callers.entrySet().removeIf(each -> loop.now() - each.getValue() > REMEMBER_CALLER_NANOS
                || failureDetector.reachable(each.getKey()));
    }

    private int dissenters() {
        forgetCallers();
        return (int) callers.keySet().stream().filter(node -> !loop.directory.topology().hasNode(node)).count()
                + failureDetector.peers(heartbeat -> !failureDetector.holdsDirectoryOf(heartbeat)).size();
    }

    /**
     * Whether a replica that started with all its data must be copied afresh. No move leaves one or two voters without each
     * having stored it, so this log is an old copy, and it may have led itself on. The others do not need it.
     */
    boolean isLeftBehind(Replica replica) {
        Configuration configuration = replica.log().configuration();
        if (!replica.isSuperseded() || configuration.joint() || configuration.voters().size() > 2
                || !configuration.isVoter(loop.self())) {
            return false;
        }
        List<Integer> members = loop.directory.topology().placement(replica.shard()).current();
        return members.size() > 2 && members.stream().filter(node -> node != loop.self()).map(failureDetector::of)
                .anyMatch(heartbeat -> heartbeat != null && heartbeat.led().get(Shards.ordinal(replica.shard())));
    }
}
