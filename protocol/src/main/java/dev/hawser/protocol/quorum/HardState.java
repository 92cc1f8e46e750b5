package dev.hawser.protocol.quorum;

import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a replica must remember besides its log.
 *
 * @param proof the proof of its term, or null in term 0
 * @param votedFor whom it voted for in that term, or 0
 * @param lostData whether it has lost data and not yet caught up
 * @param fence the newest term in which it stood aside, or 0. It counts in no majority for a log that is older.
 */
public record HardState(@Nullable ElectionCertificate proof, int votedFor, boolean lostData, long fence) {
    /** For a replica made with its shard, which has nothing to have lost. */
    public static final HardState FOUNDING = new HardState(null, 0, false, 0);
    public static final HardState LOST = new HardState(null, 0, true, 0);

    /** For a replica that has just entered a history. What it promised in another binds nobody here. */
    public static HardState entering(RecoveryRecord history, boolean lostData) {
        return new HardState(
                history.equals(RecoveryRecord.NONE) ? null : new ElectionCertificate(history.firstBallot(), List.of()),
                0,
                lostData, 0);
    }

    public long term() {
        return proof == null ? 0 : proof.ballot().term();
    }

    /** The history that the term is counted in. */
    public RecoveryRecord history() {
        return proof == null ? RecoveryRecord.NONE : proof.ballot().history();
    }

    /** The proven leader of the term, or 0. */
    public int leader() {
        return proof != null && !proof.ballot().preVote() ? proof.ballot().candidate() : 0;
    }

    public HardState withLostData(boolean lostData) {
        return new HardState(proof, votedFor, lostData, fence);
    }

    public HardState withVote(@Nullable ElectionCertificate termProof, int candidate) {
        return new HardState(termProof, candidate, lostData, fence);
    }

    public HardState withFence(long term) {
        return new HardState(proof, votedFor, lostData, term);
    }

    /** Leaves out the fence, which the store keeps in the record's header, where earlier releases ignore it. */
    public void write(WireWriter out) {
        out.optional(proof, ElectionCertificate::write).number(votedFor).bool(lostData);
    }

    public static HardState read(long fence, WireReader in) {
        return new HardState(in.optional(ElectionCertificate::read), in.smallNumber(), in.bool(), fence);
    }
}
