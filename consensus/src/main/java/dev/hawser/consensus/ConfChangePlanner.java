package dev.hawser.consensus;

import dev.hawser.protocol.Shards;
import dev.hawser.protocol.quorum.Configuration;
import dev.hawser.protocol.quorum.Incarnation;
import dev.hawser.protocol.quorum.RecoveryStatus;
import dev.hawser.protocol.trust.Membership;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Works out a leader's next configuration. It seats restarted members once they have caught up, writes retired keys'
 * floors into the log, and takes a move one step on: new nodes as learners, then a joint configuration, then the new
 * voters alone.
 */
final class ConfChangePlanner {
    private final Replica replica;
    private final Membership membership;
    private final Configuration current;
    private final IntFunction<@Nullable Progress> progressByNode;
    private final boolean mayStep;

    /** {@code mayStep} is whether the current configuration, and an entry of this term, are committed. */
    ConfChangePlanner(Replica replica, IntFunction<@Nullable Progress> progressByNode, boolean mayStep) {
        this.replica = replica;
        this.progressByNode = progressByNode;
        this.mayStep = mayStep;
        membership = replica.host.membership();
        current = replica.log.configuration();
    }

    /** Returns the current configuration if there is nothing to change. */
    Configuration next() {
        int ordered = membership.orderedGeneration(replica.shard);
        if (mayStep && current.joint()) {
            // A leader that is moving out hands over first, so the log's last sealer is always a member.
            if (current.incoming().contains(replica.host.self())) {
                return configuration(current.target(), current.incoming(), current.target(), current.incoming(), false);
            }
        } else if (mayStep && ordered > current.target()) {
            List<Integer> incoming = Objects.requireNonNull(membership.voters(replica.shard, ordered));
            return configuration(current.generation(), current.voters(), ordered, incoming, false);
        }
        Configuration seated = seated();
        boolean learning = !current.joint() && current.target() > current.generation();
        return mayStep && learning && seated.equals(current) && incomingAreFit() && isOnRecord()
                && replica.host.mayGiveUpCopies(replica.shard)
                        ? configuration(current.generation(), current.voters(), current.target(), current.incoming(),
                                true)
                        : seated;
    }

    /** The current configuration with its seats and floors brought up to date, and no step of a move. */
    Configuration seated() {
        return configuration(current.generation(), current.voters(), current.target(), current.incoming(),
                current.joint());
    }

    /**
     * Clients and auditors trace the directory's members through its deltas, so the old ones must sign for the new first.
     * That delta cannot be made again, so most of the new ones must have stored it.
     */
    private boolean isOnRecord() {
        long index = replica.log.activeConfiguration().index();
        return replica.shard != Shards.DIRECTORY || (membership.version() >= index && current.incoming().stream()
                .filter(node -> replica.host.peers().hasDirectory(node, index))
                .count() >= Shards.majority(current.incoming().size()));
    }

    /** Every new node must be fit and have nothing left to copy, and a majority of the set that it joins be level. */
    private boolean incomingAreFit() {
        long bearableLag = bearableLag();
        int level = 0;
        for (int node : current.incoming()) {
            Progress progress = progressByNode.apply(node);
            if (progress == null || (progress.isFit() && progress.isLevel(bearableLag))) {
                level++;
            } else if (!current.voters().contains(node) && !(progress.isFit() && progress.isStreaming())) {
                return false;
            }
        }
        return level > current.incoming().size() / 2;
    }

    /** A failure timeout, which is well above any round trip, or twice what the quickest of today's voters takes. */
    private long bearableLag() {
        long quickest = current.voters().stream().map(progressByNode::apply).filter(Objects::nonNull)
                .mapToLong(Progress::lag).filter(lag -> lag < replica.host.timing().patience()).min().orElse(0);
        return Math.max(replica.host.timing().failure(), 2 * quickest);
    }

    private Configuration configuration(int generation, List<Integer> voters, int target, List<Integer> incoming,
            boolean joint) {
        return new Configuration(generation, voters, target, incoming, joint,
                Configuration.nodesOf(voters, incoming).stream().map(this::member).toList());
    }

    private Configuration.Member member(int node) {
        Configuration.Member seat = current.member(node);
        long incarnationId = seat == null ? 0 : seat.incarnationId();
        long floor = seat == null ? 0 : seat.keyFloor();
        Progress progress = progressByNode.apply(node);
        Incarnation incarnation = progress == null ? null : progress.incarnation();
        // Catching up includes holding the newest configuration, so a delayed ack from an earlier boot cannot unseat a
        // later.
        if (progress != null && incarnation != null && incarnation.recoveryStatus() != RecoveryStatus.RECOVERED
                && progress.hasCaughtUp()) {
            incarnationId = incarnation.incarnationId();
        }
        if (node == replica.host.self()) {
            incarnationId = replica.incarnation().incarnationId();
        }
        // A leader that wrote its own key's retirement could seal nothing after it, so it leaves that to the next.
        boolean ownKey = node == replica.host.self() && membership.keyFloor(node) > replica.host.keyRank();
        return new Configuration.Member(node, incarnationId,
                mayStep && !ownKey ? Math.max(floor, membership.keyFloor(node)) : floor);
    }
}
