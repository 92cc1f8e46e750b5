package dev.hawser.peer.gate;

import dev.hawser.api.Limits;
import dev.hawser.peer.message.Frame;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.ids.Position;
import dev.hawser.protocol.log.ControlEntry;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.EventBatch;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.protocol.log.SignedHead;
import dev.hawser.protocol.quorum.Ballot;
import dev.hawser.protocol.quorum.Configuration;
import dev.hawser.protocol.quorum.ElectionCertificate;
import dev.hawser.protocol.trust.Membership;
import dev.hawser.wire.MalformedException;
import dev.hawser.wire.WireReader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Turns a peer's bytes into verified messages. It checks all that needs no replica's state: the encoding, the sender's
 * right to speak, bindings, hash links, seals and majorities. The replica checks the rest before it changes anything.
 * Thread-safe, so that this work stays on the network threads.
 */
public final class Gate {
    /** Shards that this node and one peer were both found to host, at one version of the directory. */
    private record Shared(long version, boolean[] shards) {
        boolean contains(int shard) {
            return Shards.ordinal(shard) < shards.length && shards[Shards.ordinal(shard)];
        }

        void add(int shard) {
            if (Shards.ordinal(shard) < shards.length) {
                shards[Shards.ordinal(shard)] = true;
            }
        }
    }

    private static final int REMEMBERED_SHARDS = 4097;

    private final Map<Integer, Shared> sharedByPeer = new ConcurrentHashMap<>();
    private final int self;
    private final Membership membership;
    private final Proofs proofs;
    private final Rejections rejections;
    private final BadSignatureLimiter limiter;

    public Gate(int self, Membership membership, Proofs proofs, Rejections rejections, BadSignatureLimiter limiter) {
        this.self = self;
        this.membership = membership;
        this.proofs = proofs;
        this.rejections = rejections;
        this.limiter = limiter;
    }

    /** Returns the frame's messages that pass, and counts the others. */
    public List<Verified> admit(Peer from, ByteBuffer bytes) {
        if (membership.isRetired(from.node(), from.keyRank())) {
            return refuse(from, Rejection.RETIRED_KEY);
        }
        Frame frame;
        try {
            frame = Frame.read(new WireReader(bytes), () -> rejections.count(from.node(), Rejection.UNKNOWN_MESSAGE));
        } catch (MalformedException e) {
            return refuse(from, Rejection.MALFORMED);
        }
        if (!frame.cluster().equals(membership.cluster())) {
            return refuse(from, Rejection.WRONG_CLUSTER);
        }
        Shared shared = sharedWith(from.node());
        List<Verified> passed = new ArrayList<>(frame.messages().size());
        for (Message message : frame.messages()) {
            long checkedBefore = proofs.signaturesChecked();
            Rejection rejection = check(from.node(), message, shared);
            boolean costSignature = proofs.signaturesChecked() != checkedBefore;
            if (rejection == null) {
                passed.add(new Verified(from, message, costSignature));
            } else {
                rejections.count(from.node(), rejection);
                limiter.refused(from, rejection, costSignature);
            }
        }
        return passed;
    }

    private Shared sharedWith(int node) {
        long version = membership.version();
        Shared shared = sharedByPeer.get(node);
        if (shared == null || shared.version != version) {
            shared = new Shared(version, new boolean[REMEMBERED_SHARDS]);
            sharedByPeer.put(node, shared);
        }
        return shared;
    }

    private List<Verified> refuse(Peer from, Rejection rejection) {
        rejections.count(from.node(), rejection);
        return List.of();
    }

    private @Nullable Rejection check(int from, Message message, Shared shared) {
        if (from == self) {
            return Rejection.NOT_MEMBER;
        }
        if (message instanceof Message.ForShard bound && !shared.contains(bound.shard())) {
            if (!membership.hosts(bound.shard(), self)) {
                return Rejection.MISROUTED;
            }
            if (!membership.hosts(bound.shard(), from)) {
                return Rejection.NOT_MEMBER;
            }
            shared.add(bound.shard());
        }
        return switch (message) {
            case Message.Ack ack -> ack.synced().term() > ack.term() ? Rejection.FALSE_ACK : null;
            case Message.Append append -> checkAppend(append);
            case Message.AnnounceTerm show -> checkProof(show.shard(), show.proof());
            case Message.VoteRequest voteRequest -> checkVoteRequest(from, voteRequest);
            case Message.VoteResponse voteResponse -> voteResponse.ballot().shard() != voteResponse.shard()
                    ? Rejection.WRONG_SHARD
                    : checkOwnSeal(from, voteResponse.vote().seal(),
                            voteResponse.ballot().digest(membership.cluster(), voteResponse.vote().incarnation()));
            case Message.CosignRequest ask -> ask.body().shard() != ask.shard() ? Rejection.WRONG_SHARD : null;
            case Message.Cosignature cosignature -> cosignature.body().shard() != cosignature.shard()
                    ? Rejection.WRONG_SHARD
                    : checkOwnSeal(from, cosignature.seal(), cosignature.body().digest(membership.cluster()));
            case Message.CheckpointMessage checkpointMessage ->
                checkpointMessage.checkpoint().body().shard() != checkpointMessage.shard()
                        ? Rejection.WRONG_SHARD
                        : proofs.check(checkpointMessage.checkpoint());
            case Message.RepairResponse repairResponse -> checkRun(repairResponse.shard(), repairResponse.batch());
            case Message.Vouched vouched -> vouched.vouch().node() != from
                    ? Rejection.BAD_SIGNATURE
                    : proofs.check(vouched.vouch());
            // These claim nothing.
            case Message.Probe _,Message.Resign _,Message.RepairRequest _,Message.Pull _ -> null;
            // The directory checks these, since each depends on the state that the one before it leaves.
            case Message.Deltas _,Message.Report _ -> null;
        };
    }

    private @Nullable Rejection checkAppend(Message.Append append) {
        Position before = null;
        for (SealedBatch batch : append.batches()) {
            Rejection rejection = checkRun(append.shard(), batch);
            if (rejection != null) {
                return rejection;
            }
            // An earlier term's entry may have committed before its tenant was known, so it has to be let through.
            if (batch.first().term() == append.term() && !belongs(append.shard(), batch)) {
                return Rejection.WRONG_SHARD;
            }
            if (batch.last().term() > append.term()) {
                return Rejection.UNPROVEN_TERM;
            }
            if (before != null && !batch.first().follows(before)) {
                return Rejection.BROKEN_CHAIN;
            }
            before = batch.last().position();
        }
        return before == null ? Rejection.MALFORMED : null;
    }

    private boolean belongs(int shard, SealedBatch batch) {
        for (Entry entry : batch.entries()) {
            if (entry.body() instanceof EventBatch eventBatch && !membership.belongs(shard, eventBatch.unsequenced())) {
                return false;
            }
        }
        return true;
    }

    private @Nullable Rejection checkRun(int shard, SealedBatch batch) {
        if (batch.weight() > SealedBatch.MAX_WEIGHT) {
            return Rejection.MALFORMED;
        }
        Position before = null;
        for (Entry entry : batch.entries()) {
            if (entry.shard() != shard) {
                return Rejection.WRONG_SHARD;
            }
            // Later leaders count on from a version, so it must leave them room for as long as the log can grow.
            if (entry.body() instanceof EventBatch eventBatch
                    && (eventBatch.lastVersion() - 1) / Limits.APPEND_EVENTS >= entry.index()) {
                return Rejection.MALFORMED;
            }
            if (before != null && !(entry.follows(before) && entry.term() == before.term())) {
                return Rejection.BROKEN_CHAIN;
            }
            if (entry.body() instanceof ControlEntry && batch.entries().size() > 1) {
                return Rejection.MALFORMED;
            }
            before = entry.position();
        }
        Rejection unsealed = proofs.check(batch.seal(), batch.last().hash());
        if (unsealed != null) {
            return unsealed;
        }
        return batch.first().body() instanceof ControlEntry controlEntry
                ? checkControl(shard, batch.first().term(), controlEntry)
                : null;
    }

    private @Nullable Rejection checkControl(int shard, long term, ControlEntry controlEntry) {
        Configuration configuration = controlEntry.configuration();
        if (!configuration.voters().equals(membership.voters(shard, configuration.generation()))
                || !configuration.incoming().equals(membership.voters(shard, configuration.target()))) {
            return Rejection.UNORDERED_ROSTER;
        }
        return provesLeader(controlEntry.proof(), term)
                ? checkProof(shard, controlEntry.proof())
                : Rejection.UNPROVEN_TERM;
    }

    private @Nullable Rejection checkProof(int shard, ElectionCertificate proof) {
        return proof.ballot().shard() != shard ? Rejection.WRONG_SHARD : proofs.check(proof);
    }

    private @Nullable Rejection checkVoteRequest(int from, Message.VoteRequest voteRequest) {
        Ballot ballot = voteRequest.ballot();
        ElectionCertificate basis = voteRequest.basis();
        if (ballot.shard() != voteRequest.shard()) {
            return Rejection.WRONG_SHARD;
        }
        if (ballot.candidate() != from) {
            return Rejection.NOT_LEADER;
        }
        if (!stands(from, ballot)) {
            return Rejection.UNORDERED_ROSTER;
        }
        boolean based = !ballot.preVote()
                ? basis != null && basis.ballot().preVote() && basis.ballot().asBinding().equals(ballot)
                : ballot.term() == 1 + (basis == null ? ballot.last().term() : basis.ballot().term());
        if (!based) {
            return Rejection.UNPROVEN_TERM;
        }
        Rejection rejection = checkLastPosition(voteRequest);
        return rejection != null || basis == null ? rejection : checkProof(voteRequest.shard(), basis);
    }

    private boolean stands(int node, Ballot ballot) {
        List<Integer> voters = membership.voters(ballot.shard(), ballot.electorate().generation());
        List<Integer> next = membership.voters(ballot.shard(), ballot.electorate().next());
        return voters != null && next != null && (voters.contains(node) || next.contains(node));
    }

    private @Nullable Rejection checkLastPosition(Message.VoteRequest voteRequest) {
        Position last = voteRequest.ballot().last();
        SignedHead signedHead = voteRequest.tip();
        ElectionCertificate headTerm = voteRequest.headTerm();
        if (signedHead == null || headTerm == null) {
            boolean empty = signedHead == null && headTerm == null
                    && last.equals(Position.origin(membership.cluster(), voteRequest.shard()));
            return empty ? null : Rejection.UNPROVEN_POSITION;
        }
        boolean borneOut = signedHead.header().shard() == voteRequest.shard()
                && signedHead.header().position(membership.cluster()).equals(last)
                && provesLeader(headTerm, last.term())
                && headTerm.ballot().candidate() == signedHead.seal().node()
                && proofs.verifies(signedHead.seal(), last.hash());
        return borneOut ? checkProof(voteRequest.shard(), headTerm) : Rejection.UNPROVEN_POSITION;
    }

    private static boolean provesLeader(ElectionCertificate proof, long term) {
        return !proof.ballot().preVote() && proof.ballot().term() == term;
    }

    private @Nullable Rejection checkOwnSeal(int from, Seal seal, Hash statement) {
        Rejection rejection = seal.node() == from ? proofs.check(seal, statement) : Rejection.BAD_SIGNATURE;
        return rejection == null && proofs.isRetired(seal) ? Rejection.RETIRED_KEY : rejection;
    }
}
