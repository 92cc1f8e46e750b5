package dev.hawser.peer.gate;

import dev.hawser.peer.message.Frame;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.MerkleTree;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.Block;
import dev.hawser.protocol.log.ControlEntry;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.EventsBody;
import dev.hawser.protocol.log.RulingEntry;
import dev.hawser.protocol.log.Run;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.protocol.log.SignedHead;
import dev.hawser.protocol.log.TenantStub;
import dev.hawser.protocol.quorum.ArchiveCertificate;
import dev.hawser.protocol.quorum.Ballot;
import dev.hawser.protocol.quorum.CheckpointBody;
import dev.hawser.protocol.quorum.Configuration;
import dev.hawser.protocol.quorum.ElectionCertificate;
import dev.hawser.protocol.quorum.RecoveryRecord;
import dev.hawser.protocol.quorum.ToldLoss;
import dev.hawser.protocol.trust.Membership;
import dev.hawser.wire.MalformedException;
import dev.hawser.wire.WireReader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Turns a peer's bytes into verified messages. It checks all that needs no replica's state: the encoding, the sender's
 * right to speak, bindings, hash links, seals and majorities. The replica checks the rest before it changes anything.
 * Thread-safe, so that this work stays on the links' threads.
 */
public final class Gate {
    /** Which shards this node and one peer both host. Those found are remembered for one version of the directory. */
    private final class Shared implements IntPredicate {
        final long version = membership.version();
        /** By ordinal. A race can only lose a bit, which is then found again. */
        private final long[] found = new long[Shards.ordinal(membership.shardCount()) / Long.SIZE + 1];
        private final int peer;

        Shared(int peer) {
            this.peer = peer;
        }

        @Nullable
        Rejection check(int shard) {
            int word = Shards.ordinal(shard) >>> 6;
            long bit = 1L << Shards.ordinal(shard);
            if (word < found.length && (found[word] & bit) != 0) {
                return null;
            } else if (!membership.hosts(shard, self)) {
                return Rejection.MISROUTED;
            } else if (!membership.hosts(shard, peer)) {
                return Rejection.NOT_MEMBER;
            }
            found[word] |= bit;
            return null;
        }

        @Override
        public boolean test(int shard) {
            return check(shard) == null;
        }
    }

    private final Map<Integer, Shared> sharedByPeer = new ConcurrentHashMap<>();
    private final SpareArrays spareArrays = new SpareArrays();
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
            frame = Frame.read(new WireReader(bytes), spareArrays::take,
                    () -> rejections.count(from.node(), Rejection.UNKNOWN_MESSAGE));
        } catch (MalformedException e) {
            return refuse(from, Rejection.MALFORMED);
        }
        if (!frame.cluster().equals(membership.cluster())) {
            return refuse(from, Rejection.WRONG_CLUSTER);
        }
        Shared shared = sharedWith(from.node());
        List<Verified> passed = new ArrayList<>(frame.messages().size());
        for (Message sent : frame.messages()) {
            Message message = sent instanceof Message.InHistory named ? named.message() : sent;
            Id128 history = sent instanceof Message.InHistory named ? named.history() : Id128.ZERO;
            long checkedBefore = proofs.signaturesChecked();
            Rejection rejection = check(from.node(), message, shared);
            boolean costSignature = proofs.signaturesChecked() != checkedBefore;
            if (rejection != null) {
                refuse(from, rejection, costSignature);
            } else if (message instanceof Message.Entries entries) {
                passed.add(screen(from, entries, costSignature, shared));
            } else {
                passed.add(new Verified(from, message, history, costSignature, shared));
            }
        }
        return passed;
    }

    /** Call it once an admitted block's entries have all been stored or expanded. Its bytes are then gone. */
    public void recycle(Block block) {
        spareArrays.give(block.takeBytes());
    }

    private Shared sharedWith(int node) {
        long version = membership.version();
        Shared shared = sharedByPeer.get(node);
        if (shared == null || shared.version != version) {
            shared = new Shared(node);
            sharedByPeer.put(node, shared);
        }
        return shared;
    }

    private List<Verified> refuse(Peer from, Rejection rejection) {
        rejections.count(from.node(), rejection);
        return List.of();
    }

    private void refuse(Peer from, Rejection rejection, boolean costSignature) {
        rejections.count(from.node(), rejection);
        limiter.refused(from, rejection, costSignature);
    }

    private @Nullable Rejection check(int from, Message message, Shared shared) {
        if (from == self) {
            return Rejection.NOT_MEMBER;
        }
        Rejection outsider = switch (message) {
            // A former member asks before it deletes its copy, and the directory may have lost the move that made it one.
            case Message.HistoryQuery query when membership.hosts(query.shard(), self) && membership.hasNode(from) ->
                null;
            case Message.HistoryAnswer answer when membership.hosts(answer.shard(), from) -> null;
            case Message.ForShard bound -> shared.check(bound.shard());
            default -> null;
        };
        if (outsider != null) {
            return outsider;
        }
        return switch (message) {
            case Message.Ack ack -> ack.synced().term() > ack.term() ? Rejection.FALSE_ACK : null;
            case Message.Append append -> checkAppend(append);
            case Message.Copy copy -> checkCopy(copy);
            case Message.Entries entries -> checkBlock(from, entries);
            case Message.AnnounceTerm announce -> checkProof(announce.shard(), announce.proof());
            case Message.VoteRequest voteRequest -> checkVoteRequest(from, voteRequest);
            case Message.VoteResponse voteResponse -> checkVoteResponse(from, voteResponse);
            case Message.CosignRequest ask -> ask.body().shard() != ask.shard() ? Rejection.WRONG_SHARD : null;
            case Message.Cosignature cosignature -> cosignature.body().shard() != cosignature.shard()
                    ? Rejection.WRONG_SHARD
                    : checkOwnSeal(from, cosignature.seal(), cosignature.body().digest(membership.cluster()));
            case Message.CheckpointMessage checkpointMessage ->
                checkpointMessage.checkpoint().body().shard() != checkpointMessage.shard()
                        ? Rejection.WRONG_SHARD
                        : proofs.check(checkpointMessage.checkpoint());
            case Message.ForArchive forArchive -> checkForArchive(from, forArchive);
            // The member judges it by its own log, directory and clock.
            case Message.ApprovalRequest ask -> ask.shard() == Shards.DIRECTORY ? Rejection.MALFORMED : null;
            case Message.Approval approval ->
                checkOwnSeal(from, approval.seal(), approval.statement(membership.cluster()));
            case Message.RepairResponse repairResponse -> checkBatch(repairResponse.shard(), repairResponse.batch(), 0);
            case Message.Vouched vouched -> vouched.vouch().node() != from
                    ? Rejection.BAD_SIGNATURE
                    : proofs.check(vouched.vouch());
            case Message.HistoryQuery _ -> null;
            case Message.DirectoryHistory shown -> checkHistory(Shards.DIRECTORY, shown.history());
            case Message.HistoryAnswer answer -> checkHistory(answer.shard(), answer.history());
            // It has been opened by now, and holds no other.
            case Message.InHistory _ -> Rejection.MALFORMED;
            // It counts only where its root is that of a block which this node has verified.
            case Message.BlockAck _ -> null;
            // Only a replica can tell whether these are of its term, and from its leader or a seat.
            case Message.PassOver _,Message.StandAside _ -> null;
            // It only steers a candidate's timer.
            case Message.VoteRefusal _ -> null;
            // The replica checks that the sealer is its term's leader.
            case Message.SealedResign resign -> from != resign.seal().node() && from != resign.successor()
                    ? Rejection.NOT_LEADER
                    : checkOwnSeal(resign.seal().node(), resign.seal(), resign.resign().digest(membership.cluster()));
            // These only time a link.
            case Message.Trial trial -> trial.padding().length > Message.Trial.MOST_BYTES ? Rejection.MALFORMED : null;
            case Message.TrialEcho _ -> null;
            // It only steers hand-overs.
            case Message.StoreTrial _ -> null;
            // These claim nothing.
            case Message.Probe _,Message.Resign _,Message.RepairRequest _,Message.RunRepairRequest _,Message.Pull _ ->
                null;
            // The node that answers checks the credential, and the operator the seal.
            case Message.RollCall _,Message.RollAnswer _ -> null;
            // These only choose between two refusals.
            case Message.CommitRequest _,Message.CommitAnswer _ -> null;
            // These only pace a copy, or appends.
            case Message.SliceEnd _,Message.Credit _,Message.DiskRoom _ -> null;
            // The directory checks these, since each depends on the state that the one before it leaves.
            case Message.Deltas _,Message.Report _ -> null;
        };
    }

    private @Nullable Rejection checkHistory(int shard, RecoveryRecord history) {
        if (history.equals(RecoveryRecord.NONE)) {
            return null;
        }
        return history.shard() != shard ? Rejection.WRONG_SHARD : proofs.check(history);
    }

    private @Nullable Rejection checkForArchive(int from, Message.ForArchive message) {
        int shard = message.shard();
        return switch (message) {
            case Message.CertifyRequest ask -> ask.statement().shard() != shard ? Rejection.WRONG_SHARD : null;
            case Message.CertifySeal sealed -> sealed.statement().shard() != shard
                    ? Rejection.WRONG_SHARD
                    : checkOwnSeal(from, sealed.seal(), sealed.statement().digest(membership.cluster()));
            case Message.BaseOffer offer -> offer.certificate().statement().shard() != shard
                    ? Rejection.WRONG_SHARD
                    : proofs.checkCurrent(offer.certificate());
            case Message.LinkedBaseOffer offer -> checkLinkedOffer(offer);
            // A part counts only if it has the hash that a certificate leads to.
            case Message.BaseRequest _,Message.BasePart _ -> null;
            // Each is a member's word on what it keeps or has read.
            case Message.KeptRequest _,Message.Kept _,Message.ReadBack _ -> null;
        };
    }

    private @Nullable Rejection checkLinkedOffer(Message.LinkedBaseOffer offer) {
        CheckpointBody body = offer.checkpoint().body();
        if (body.shard() != offer.shard()) {
            return Rejection.WRONG_SHARD;
        } else if (!(offer.control().last().body() instanceof ControlEntry entry) || entry.archived() == null) {
            return Rejection.MALFORMED;
        } else if (!body.position().equals(offer.control().end())) {
            return Rejection.UNPROVEN_POSITION;
        }
        Rejection rejection = checkBatch(offer.shard(), offer.control(), 0);
        return rejection != null ? rejection : proofs.check(offer.checkpoint());
    }

    private @Nullable Rejection checkBlock(int from, Message.Entries entries) {
        Block block = entries.block();
        int depth = Integer.SIZE - Integer.numberOfLeadingZeros(block.size() - 1);
        // Each entry must be able to leave the block as a sealed batch that the gate would pass.
        if (depth + entries.seal().path().size() > Seal.MAX_DEPTH
                || block.weight() + SealedBatch.OVERHEAD_WEIGHT > SealedBatch.MAX_WEIGHT
                || entries.skipped().length() > block.size()
                || entries.skipped().cardinality() == block.size()) {
            return Rejection.MALFORMED;
        }
        return entries.seal().node() == from ? proofs.check(entries.seal(), block.root()) : Rejection.NOT_LEADER;
    }

    /**
     * Counts and skips the entries that do not belong here. The others are of other shards, and go on. As with the
     * appends that they stand for, it is the first that has cost the check of the signature.
     */
    private Verified screen(Peer from, Message.Entries entries, boolean costSignature, Shared shared) {
        Block block = entries.block();
        BitSet skipped = entries.skipped();
        BitSet belonging = membership.knownToBelong(block);
        int first = skipped.nextClearBit(0);
        for (int entry = first; entry < block.size(); entry++) {
            Rejection rejection = skipped.get(entry) ? null : checkEntry(block, entry, shared, belonging);
            if (rejection != null) {
                refuse(from, rejection, costSignature && entry == first);
                skipped.set(entry);
            }
        }
        return new Verified(from, entries, null, costSignature && !skipped.get(first), shared);
    }

    private @Nullable Rejection checkEntry(Block block, int entry, Shared shared, BitSet belonging) {
        long termToCheck = belonging.get(entry) ? 0 : block.term(entry);
        Rejection outsider = shared.check(block.shard(entry));
        return outsider != null ? outsider : Claim.check(block, entry, membership, termToCheck);
    }

    /** As {@link #checkAppend}. That the entries form one chain of one term is in a run's encoding. */
    private @Nullable Rejection checkCopy(Message.Copy copy) {
        Run run = copy.run();
        LogPosition end = run.end();
        if (run.shard() != copy.shard()) {
            return Rejection.WRONG_SHARD;
        } else if (end.term() > copy.term()) {
            return Rejection.UNPROVEN_TERM;
        } else if (run.weight() > SealedBatch.MAX_WEIGHT) {
            return Rejection.MALFORMED;
        }
        for (int entry = 0; entry < run.size(); entry++) {
            Rejection rejection = Claim.check(run.entries(), entry, membership, copy.term());
            if (rejection != null) {
                return rejection;
            }
        }
        return proofs.check(run.seal(), end.hash());
    }

    /** The append that each entry of a verified block stands for. It is as verified as the block. */
    public static IntFunction<Verified> expand(Verified verified, Message.Entries entries) {
        Block block = entries.block();
        MerkleTree[] tree = new MerkleTree[1];
        return entry -> {
            tree[0] = tree[0] == null ? new MerkleTree(block.hashes()) : tree[0];
            SealedBatch batch = new SealedBatch(List.of(block.entry(entry)), tree[0].seal(entry, entries.seal()));
            return new Verified(verified.from(),
                    new Message.Append(batch.shard(), batch.first().term(), List.of(batch)), null,
                    verified.costSignature() && entry == entries.skipped().nextClearBit(0), verified::isFromMemberOf);
        };
    }

    private @Nullable Rejection checkAppend(Message.Append append) {
        LogPosition before = null;
        for (SealedBatch batch : append.batches()) {
            Rejection rejection = checkBatch(append.shard(), batch, append.term());
            if (rejection != null) {
                return rejection;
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

    private @Nullable Rejection checkBatch(int shard, SealedBatch batch, long ledTerm) {
        if (batch.weight() > SealedBatch.MAX_WEIGHT) {
            return Rejection.MALFORMED;
        }
        LogPosition before = null;
        for (Entry entry : batch.entries()) {
            if (entry.shard() != shard) {
                return Rejection.WRONG_SHARD;
            }
            if (before != null && !(entry.follows(before) && entry.term() == before.term())) {
                return Rejection.BROKEN_CHAIN;
            }
            if ((entry.body() instanceof ControlEntry || entry.body() instanceof RulingEntry)
                    && batch.entries().size() > 1) {
                return Rejection.MALFORMED;
            }
            before = entry.position();
        }
        Rejection unsealed = proofs.check(batch.seal(), batch.last().hash());
        if (unsealed != null) {
            return unsealed;
        }
        for (Entry entry : batch.entries()) {
            Rejection rejection = switch (entry.body()) {
                case ControlEntry control -> checkControl(shard, entry.term(), control);
                case EventsBody _,TenantStub _ -> Claim.check(entry, membership, ledTerm);
                case RulingEntry ruling -> checkApprovals(shard, entry.term(), ruling);
            };
            if (rejection != null) {
                return rejection;
            }
        }
        return null;
    }

    /** The replica checks that they are a majority's, and were given for this place in its log. */
    private @Nullable Rejection checkApprovals(int shard, long term, RulingEntry entry) {
        Hash statement = RulingEntry.statement(membership.cluster(), shard, term, entry.control(), entry.ruling());
        Rejection rejection = shard == Shards.DIRECTORY ? Rejection.MALFORMED : null;
        for (int i = 0; rejection == null && i < entry.approvals().size(); i++) {
            rejection = proofs.check(entry.approvals().get(i), statement);
        }
        return rejection;
    }

    private @Nullable Rejection checkControl(int shard, long term, ControlEntry controlEntry) {
        Configuration configuration = controlEntry.configuration();
        if (!configuration.voters().equals(membership.voters(shard, configuration.generation()))
                || !configuration.incoming().equals(membership.voters(shard, configuration.target()))) {
            return Rejection.UNORDERED_ROSTER;
        }
        Rejection rejection = provesLeader(controlEntry.proof(), term)
                ? checkProof(shard, controlEntry.proof())
                : Rejection.UNPROVEN_TERM;
        ArchiveCertificate archived = controlEntry.archived();
        if (rejection != null || archived == null) {
            return rejection;
        }
        return archived.statement().shard() != shard ? Rejection.WRONG_SHARD : proofs.check(archived);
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
                : ballot.term() > voteRequest.provenTerm();
        if (!based) {
            return Rejection.UNPROVEN_TERM;
        }
        Rejection rejection = checkLastPosition(voteRequest);
        return rejection != null || basis == null ? rejection : checkProof(voteRequest.shard(), basis);
    }

    private @Nullable Rejection checkVoteResponse(int from, Message.VoteResponse response) {
        Rejection rejection = response.ballot().shard() != response.shard()
                ? Rejection.WRONG_SHARD
                : checkOwnSeal(from, response.vote().seal(),
                        response.ballot().digest(membership.cluster(), response.vote().incarnation()));
        for (ToldLoss told : response.lost()) {
            rejection = rejection == null ? proofs.check(told.statement()) : rejection;
        }
        return rejection;
    }

    private boolean stands(int node, Ballot ballot) {
        List<Integer> voters = membership.voters(ballot.shard(), ballot.electorate().generation());
        List<Integer> next = membership.voters(ballot.shard(), ballot.electorate().next());
        return voters != null && next != null && (voters.contains(node) || next.contains(node));
    }

    private @Nullable Rejection checkLastPosition(Message.VoteRequest voteRequest) {
        LogPosition last = voteRequest.ballot().last();
        SignedHead signedHead = voteRequest.tip();
        ElectionCertificate headTerm = voteRequest.headTerm();
        if (signedHead == null || headTerm == null) {
            boolean empty = signedHead == null && headTerm == null
                    && last.equals(LogPosition.origin(membership.cluster(), voteRequest.shard()));
            return empty ? null : Rejection.UNPROVEN_POSITION;
        }
        boolean borneOut = signedHead.header().shard() == voteRequest.shard()
                && signedHead.header().position(membership.cluster()).equals(last)
                && provesLeader(headTerm, last.term())
                && (headTerm.ballot().candidate() == signedHead.seal().node()
                        || membership.hasApplied(voteRequest.shard(), last))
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
