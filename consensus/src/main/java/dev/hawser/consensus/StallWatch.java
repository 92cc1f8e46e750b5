package dev.hawser.consensus;

import dev.hawser.protocol.quorum.Configuration;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.Collectors;

/** Notices that a leader's entries have stopped committing, and says where each member stands. */
final class StallWatch {
    private final Replica replica;
    private final Leader leader;
    /** The commit as it was when entries were first seen waiting above it, or -1. */
    private long stuckAt = -1;
    private long stuckSince;

    StallWatch(Replica replica, Leader leader) {
        this.replica = replica;
        this.leader = leader;
    }

    void tick() {
        RaftLog log = replica.log;
        Host host = replica.host;
        if (log.committedIndex() == log.lastIndex()) {
            stuckAt = -1;
        } else if (log.committedIndex() != stuckAt) {
            stuckAt = log.committedIndex();
            stuckSince = host.now();
        } else if (host.now() - stuckSince > host.timing().failure()) {
            host.stalled(replica.shard, this::describe);
        }
    }

    private String describe() {
        RaftLog log = replica.log;
        Configuration configuration = log.configuration();
        return "no commit for " + (replica.host.now() - stuckSince) / 1_000_000 + " ms, at " + stuckAt + " of "
                + log.lastIndex() + (configuration.joint() ? ", in a joint configuration" : "")
                + "; this node has synced "
                + log.syncedIndex()
                + Arrays.stream(replica.members().others).filter(configuration::isVoter)
                        .mapToObj(node -> "; " + Objects.requireNonNull(leader.progress(node)).describe())
                        .collect(Collectors.joining());
    }
}
