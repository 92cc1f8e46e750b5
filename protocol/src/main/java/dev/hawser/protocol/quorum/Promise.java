package dev.hawser.protocol.quorum;

import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * What a replica must remember besides its log.
 *
 * @param proof the proof of its term, or null in term 0
 * @param votedFor whom it voted for in that term, or 0
 * @param blank whether it has lost data and not yet caught up
 */
public record Promise(@Nullable TermProof proof, int votedFor, boolean blank) {
    /** For a replica made with its shard, which has nothing to have lost. */
    public static final Promise FOUNDING = new Promise(null, 0, false);
    public static final Promise BLANK = new Promise(null, 0, true);

    public long term() {
        return proof == null ? 0 : proof.ballot().term();
    }

    /** The proven leader of the term, or 0. */
    public int leader() {
        return proof != null && proof.ballot().binding() ? proof.ballot().candidate() : 0;
    }

    public Promise withBlank(boolean lostData) {
        return new Promise(proof, votedFor, lostData);
    }

    public void write(WireWriter out) {
        out.optional(proof, TermProof::write).number(votedFor).bool(blank);
    }

    public static Promise read(WireReader in) {
        return new Promise(in.optional(TermProof::read), in.smallNumber(), in.bool());
    }
}
