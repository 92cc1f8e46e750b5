package dev.hawser.peer.message;

import dev.hawser.api.EraseOrder;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.Urgency;
import dev.hawser.protocol.archive.ArchiveLocation;
import dev.hawser.protocol.crypto.Domain;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.crypto.Sha256;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.Block;
import dev.hawser.protocol.log.Ruling;
import dev.hawser.protocol.log.RulingEntry;
import dev.hawser.protocol.log.Run;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.protocol.log.SignedHead;
import dev.hawser.protocol.quorum.ArchiveCertificate;
import dev.hawser.protocol.quorum.ArchiveStatement;
import dev.hawser.protocol.quorum.Ballot;
import dev.hawser.protocol.quorum.Checkpoint;
import dev.hawser.protocol.quorum.CheckpointBody;
import dev.hawser.protocol.quorum.ElectionCertificate;
import dev.hawser.protocol.quorum.Incarnation;
import dev.hawser.protocol.quorum.RecoveryRecord;
import dev.hawser.protocol.quorum.ToldLoss;
import dev.hawser.protocol.quorum.Vote;
import dev.hawser.protocol.quorum.Vouch;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What one node says to another. Nothing here is believed until the gate has checked it. */
public sealed interface Message {
    /** The weight of the entries that it carries. */
    default int entryWeight() {
        return 0;
    }

    /** A message between replicas of one shard. */
    sealed interface ForShard extends Message {
        int shard();
    }

    /** Sealed batches from the leader of {@code term}. There is no commit index: each replica works that out from acks. */
    record Append(int shard, long term, List<SealedBatch> batches) implements ForShard {
        @Override
        public int entryWeight() {
            int weight = 0;
            for (SealedBatch batch : batches) {
                weight += batch.weight();
            }
            return weight;
        }
    }

    /** Stands for an {@link Append} of one sealed batch, to a member that is behind. */
    record Copy(int shard, long term, Run run) implements ForShard {
        @Override
        public int entryWeight() {
            return run.weight();
        }
    }

    /**
     * A leader's block, with its seal on the root. Each entry stands for an {@link Append} of that entry alone.
     *
     * @param skipped the entries that the receiver is to pass over, because it is being sent those shards from the store
     */
    record Entries(Block block, Seal seal, BitSet skipped) implements Message {
        @Override
        public int entryWeight() {
            return block.weight();
        }
    }

    /**
     * For each entry of the block that is not excluded, stands for an {@link Ack} of that entry, in its term, by the
     * recovered incarnation that the configuration at that entry seats.
     */
    record BlockAck(Hash root, BitSet excluded) implements Message {}

    /**
     * A term's proof, shown to anyone behind. From that term's leader, it also asks for an ack.
     *
     * @param sent how far the leader thinks it has sent; a receiver that has less asks for the rest
     */
    record AnnounceTerm(int shard, long sent, ElectionCertificate proof) implements ForShard {}

    /**
     * The sender's last synced entry. It counts towards a commit only if that entry is of {@code term}.
     *
     * @param resendAfter if not negative, asks the leader for entries: the sender is certain of its log up to here
     * @param wantsProof asks the leader for a checkpoint
     * @param echo the id of the {@link Probe} that this answers, or 0
     */
    record Ack(int shard, long term, LogPosition synced, Incarnation incarnation, long resendAfter, boolean wantsProof,
            long echo)
            implements
                ForShard {}

    /** Asks for an ack now, because a read is waiting. */
    record Probe(int shard, long id) implements ForShard {
        /** An id that the wire can carry, and never the 0 that means no echo. */
        public static long idFrom(long random) {
            return (random >>> 3) + 1;
        }
    }

    /**
     * Asks for a pre-vote or a vote.
     *
     * @param tip with {@code headTerm}, the evidence for the ballot's last position; null for an empty log
     * @param basis for a vote, its pre-votes; otherwise the proof of the candidate's term, unless that is
     *     {@code headTerm}
     * @param directoryVersion the candidate's, if it is not recovered; voters refuse one that is too old
     */
    record VoteRequest(int shard, Ballot ballot, @Nullable SignedHead tip, @Nullable ElectionCertificate headTerm,
            @Nullable ElectionCertificate basis, long directoryVersion) implements ForShard {
        public long provenTerm() {
            return basis == null ? ballot.last().term() : basis.ballot().term();
        }
    }

    /** Answers a {@link VoteRequest}. From level 4, {@code lost} has the members that an operator has told this voter to go without. */
    record VoteResponse(int shard, Ballot ballot, Vote vote, List<ToldLoss> lost) implements ForShard {}

    /** The sender denies the receiver its vote in this term, and has given it to {@code votedFor}, or 0. */
    record VoteRefusal(int shard, long term, int votedFor) implements ForShard {}

    /** The leader gives up its term, and names who should stand first, or 0. */
    record Resign(int shard, long term, int successor) implements ForShard {
        public Hash digest(Hash cluster) {
            return Sha256
                    .of(Shards.write(shard, cluster.write(Domain.RESIGNATION.begin())).number(term).number(successor));
        }
    }

    /** A {@link Resign} under the leader's seal, which its successor shows to the voters. From level 4. */
    record SealedResign(int shard, long term, int successor, Seal seal) implements ForShard {
        public Resign resign() {
            return new Resign(shard, term, successor);
        }
    }

    /** Padding, by which a node that was slow finds whether its links would carry a leader's entries. From level 4. */
    record Trial(long sentAt, byte[] padding) implements Message {
        public static final int MOST_BYTES = 256 << 10;
    }

    /** Answers a {@link Trial}. Only the receiver interprets the time. */
    record TrialEcho(long sentAt) implements Message {}

    /** From the leader: a majority holds the term's first entry, and the receiver should stand aside. */
    record PassOver(int shard, long term) implements ForShard {}

    /** The sender has synced a promise to count in no majority for a log that lacks this term's first entry. */
    record StandAside(int shard, long term, Incarnation incarnation) implements ForShard {}

    /** Asks for a seal on this body, to build a checkpoint. */
    record CosignRequest(int shard, CheckpointBody body) implements ForShard {}

    /** Answers a {@link CosignRequest}. */
    record Cosignature(int shard, CheckpointBody body, Seal seal) implements ForShard {}

    /** A checkpoint for a replica that cannot derive the commit from acks. */
    record CheckpointMessage(int shard, Checkpoint checkpoint) implements ForShard {}

    /** Asks for the sealed batch that holds a committed entry, because the sender's copy is damaged. */
    record RepairRequest(int shard, long index) implements ForShard {}

    /** The same for the entries from an index to their run's end, which the receiver may hold apart. */
    record RunRepairRequest(int shard, long from) implements ForShard {}

    /** Answers a {@link RepairRequest} or a {@link RunRepairRequest}. */
    record RepairResponse(int shard, SealedBatch batch) implements ForShard {
        @Override
        public int entryWeight() {
            return batch.weight();
        }
    }

    /** About a ruling that the leader would propose after the control entry at {@code control}. From level 4. */
    sealed interface ForRuling extends ForShard {
        long term();

        long control();

        Ruling ruling();

        default Hash statement(Hash cluster) {
            return RulingEntry.statement(cluster, shard(), term(), control(), ruling());
        }
    }

    /** The leader asks the receiver to judge a ruling. The erasure of a stream comes with its caller's order. */
    record ApprovalRequest(int shard, long term, long control, Ruling ruling,
            @Nullable EraseOrder order) implements ForRuling {}

    /** Answers an {@link ApprovalRequest}. A member that objects says nothing. */
    record Approval(int shard, long term, long control, Ruling ruling, Seal seal) implements ForRuling {}

    /** About a shard's archive. */
    sealed interface ForArchive extends ForShard {
    }

    /** The leader has uploaded a volume and its base, and asks the receiver to check them and seal this. */
    record CertifyRequest(int shard, ArchiveStatement statement) implements ForArchive {}

    /** Answers a {@link CertifyRequest}. */
    record CertifySeal(int shard, ArchiveStatement statement, Seal seal) implements ForArchive {}

    /** The leader has trimmed what the receiver lacks. It can start from this base, which members in force have sealed. */
    record BaseOffer(int shard, ArchiveCertificate certificate) implements ForArchive {}

    /** The same for an older certificate: a control entry that holds it, and a new checkpoint on that entry. */
    record LinkedBaseOffer(int shard, SealedBatch control, Checkpoint checkpoint) implements ForArchive {}

    /**
     * The sender cannot reach the archive.
     *
     * @param part 0 for the base itself, and from 1 for the objects of its heads
     */
    record BaseRequest(int shard, Hash base, int part) implements ForArchive {}

    /** Answers a {@link BaseRequest}. */
    record BasePart(int shard, byte[] bytes) implements ForArchive {}

    /** The leader asks which archived entries the receiver keeps, and has it read back those through this one. */
    record KeptRequest(int shard, long readThrough) implements ForArchive {}

    /**
     * Answers a {@link KeptRequest}, at once.
     *
     * @param passedOver the sender has read back the entries after this, through {@code readThrough}, and keeps the rest
     * @param certified the end of the newest certificate in its log
     * @param counts whether it is recovered, or vouched for
     */
    record Kept(int shard, long passedOver, long readThrough, long certified, boolean counts) implements ForArchive {}

    /**
     * The volumes with the entries after one index, through a certificate's end, have been read back from the archive. From level 4.
     *
     * @param again false. Earlier releases set it for the reading before a trim.
     */
    record ReadBack(int shard, ArchiveLocation store, boolean again, long after,
            LogPosition end) implements ForArchive {}

    /** The sender's trims are behind, and its disk has so much room left. From level 5. */
    record DiskRoom(long bytes) implements Message {}

    /** Whether the sender's trial of the archive's store has passed. If not, it asks the receiver to make one. From level 5. */
    record StoreTrial(boolean passed) implements Message {}

    /**
     * Follows a slice of stored entries, and asks for a {@link Credit}.
     *
     * @param gainPercent the part of the slice that did more than keep pace with new appends
     */
    record SliceEnd(long id, Urgency urgency, int gainPercent) implements Message {}

    /** The sender has stored the slices through {@code id}, and has time for another of this size. */
    record Credit(long id, int sliceBytes) implements Message {}

    /** Asks for directory deltas after a version, and so also announces that the sender has reached it. */
    record Pull(long after) implements Message {}

    /** Directory deltas in order. Each is checked as it is applied, against the directory before it. */
    record Deltas(List<Delta> deltas) implements Message {
        @Override
        public int entryWeight() {
            return deltas.stream().mapToInt(Delta::weight).sum();
        }
    }

    /** Asks how far the directory has committed, as of a time after this arrives. */
    record CommitRequest(long id) implements Message {}

    /** Answers a {@link CommitRequest}. */
    record CommitAnswer(long id, long commit) implements Message {}

    /** An operator's question, which each node passes to its other peers. It carries its own credential. */
    record RollCall(Id128 id, byte[] question) implements Message {}

    /** One node's sealed answer, on its way back along the {@link RollCall}'s path. */
    record RollAnswer(Id128 id, byte[] answer) implements Message {
        public int weight() {
            return 128 + answer.length;
        }
    }

    /** A replica that is in a history which a recovery began sends each of its messages inside this. */
    record InHistory(Id128 history, ForShard message) implements Message {
        @Override
        public int entryWeight() {
            return message.entryWeight();
        }
    }

    /** All that replicas of different histories hear of each other. */
    sealed interface AcrossHistories extends ForShard {
    }

    /** Asks which history the receiver is in, and names the sender's. */
    record HistoryQuery(int shard, long id, Id128 history) implements AcrossHistories {}

    /** Answers a {@link HistoryQuery}. */
    record HistoryAnswer(int shard, long id, RecoveryRecord history, Hold hold) implements AcrossHistories {
        /** How much the sender has of its history. Each implies those before it. */
        public enum Hold {
            /** It has lost data, and not caught up. */
            NOTHING, LOG,
            /** Its log has an entry that was made in this history. */
            OPENED,
            /** It has committed an entry that was made in this history. */
            COMMITTED,
            /** It is recovered. */
            SERVING
        }
    }

    /** The history that the sender's copy of the directory is in, and whether its way to the leader is in that too. */
    record DirectoryHistory(RecoveryRecord history, boolean served) implements Message {}

    /** The sender has been vouched for. */
    record Vouched(Vouch vouch) implements Message {}

    /**
     * Passed from node to node towards the directory's leader: a finished move, say. It carries its own evidence.
     *
     * @param byMap whether its way is chosen from the directory, and not from what heartbeats say
     */
    record Report(int hopsLeft, boolean byMap, byte[] record) implements Message {}
}
