package dev.hawser.consensus;

import dev.hawser.protocol.Shards;
import dev.hawser.protocol.quorum.Roster;
import dev.hawser.protocol.quorum.Standing;
import dev.hawser.protocol.quorum.Voice;
import dev.hawser.protocol.trust.Membership;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Works out a leader's next roster. It seats restarted members once they have caught up, writes retired keys' floors
 * into the log, and takes a move one step on: new nodes as learners, then a joint roster, then the new voters alone.
 */
final class RosterPlanner {
    private final Replica replica;
    private final Membership membership;
    private final Roster current;
    private final IntFunction<@Nullable Feeder> feeders;
    private final boolean mayStep;

    /** {@code mayStep} is whether the current roster, and an entry of this term, are committed. */
    RosterPlanner(Replica replica, IntFunction<@Nullable Feeder> feeders, boolean mayStep) {
        this.replica = replica;
        this.feeders = feeders;
        this.mayStep = mayStep;
        membership = replica.host.membership();
        current = replica.chain.roster();
    }

    /** Returns the current roster if there is nothing to change. */
    Roster next() {
        int ordered = membership.orderedGeneration(replica.shard);
        if (mayStep && current.joint()) {
            // A leader that is moving out hands over first, so the log's last sealer is always a member.
            if (current.incoming().contains(replica.host.self())) {
                return roster(current.target(), current.incoming(), current.target(), current.incoming(), false);
            }
        } else if (mayStep && ordered > current.target()) {
            List<Integer> incoming = Objects.requireNonNull(membership.voters(replica.shard, ordered));
            return roster(current.generation(), current.voters(), ordered, incoming, false);
        }
        Roster seated = seated();
        boolean learning = !current.joint() && current.target() > current.generation();
        return mayStep && learning && seated.equals(current) && incomingAreFit() && isOnRecord()
                ? roster(current.generation(), current.voters(), current.target(), current.incoming(), true)
                : seated;
    }

    /** The current roster with its seats and floors brought up to date, and no step of a move. */
    Roster seated() {
        return roster(current.generation(), current.voters(), current.target(), current.incoming(), current.joint());
    }

    /** Auditors trace the directory's members through its deltas, so the old ones must sign for the new first. */
    private boolean isOnRecord() {
        return replica.shard != Shards.DIRECTORY || membership.version() >= replica.chain.reign().index();
    }

    /** Every new node must be fit, and so must a majority of the set that it joins. */
    private boolean incomingAreFit() {
        int fit = 0;
        for (int node : current.incoming()) {
            Feeder feeder = feeders.apply(node);
            if (feeder == null || feeder.isFit()) {
                fit++;
            } else if (!current.voters().contains(node)) {
                return false;
            }
        }
        return fit > current.incoming().size() / 2;
    }

    private Roster roster(int generation, List<Integer> voters, int target, List<Integer> incoming, boolean joint) {
        return new Roster(generation, voters, target, incoming, joint,
                Roster.nodesOf(voters, incoming).stream().map(this::member).toList());
    }

    private Roster.Member member(int node) {
        Roster.Member seat = current.member(node);
        long nonce = seat == null ? 0 : seat.nonce();
        long floor = seat == null ? 0 : seat.keyFloor();
        Feeder feeder = feeders.apply(node);
        Voice voice = feeder == null ? null : feeder.voice();
        // Being near includes holding the newest roster, so a delayed ack from an earlier boot cannot unseat a later.
        if (feeder != null && voice != null && voice.standing() != Standing.SURE && feeder.isNear()) {
            nonce = voice.nonce();
        }
        if (node == replica.host.self()) {
            nonce = replica.voice().nonce();
        }
        // A leader that wrote its own key's retirement could seal nothing after it, so it leaves that to the next.
        boolean ownKey = node == replica.host.self() && membership.keyFloor(node) > replica.host.keyRank();
        return new Roster.Member(node, nonce, mayStep && !ownKey ? Math.max(floor, membership.keyFloor(node)) : floor);
    }
}
