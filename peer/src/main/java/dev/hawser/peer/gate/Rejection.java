package dev.hawser.peer.gate;

import java.util.Locale;

/** Why a peer's message was refused. A refusal moves its counter and nothing else. */
public enum Rejection {
    /** The bytes do not decode. */
    MALFORMED, WRONG_CLUSTER,
    /** An entry or proof is bound to another shard, or its tenant lives elsewhere. */
    WRONG_SHARD,
    /** This node holds no replica of the shard. */
    MISROUTED,
    /** The sender has no part in the shard. */
    NOT_MEMBER,
    /** The sender was removed, or the key is retired. */
    RETIRED_KEY, BAD_SIGNATURE,
    /** A key is enrolled by an authority that this node has yet to hear of, so nothing can be said of its seal. */
    UNKNOWN_AUTHORITY,
    /** An entry does not link to the one before it. */
    BROKEN_CHAIN,
    /** A proof lacks a majority. */
    NO_QUORUM,
    /** A configuration is not one that the directory ordered, as far as this node knows. */
    UNORDERED_ROSTER,
    /** A term that is already over. */
    STALE_TERM,
    /** A term that comes without its proof. */
    UNPROVEN_TERM,
    /** The sender or sealer does not lead that term. */
    NOT_LEADER,
    /** An ack of an entry that the leader never made. */
    FALSE_ACK,
    /** A candidate's last position that its evidence does not bear out. */
    UNPROVEN_POSITION,
    /** A chain that contradicts entries which it has no right to replace. */
    CONFLICT,
    /** A second entry for one term and index, or anything more from the key that signed it. */
    EQUIVOCATION,
    /** A kind of message from a later release. The rest of its frame is still read. */
    UNKNOWN_MESSAGE,
    /** The sender's replica, or its ballot, is in another history of the shard. */
    OTHER_HISTORY;

    /** Whether honest nodes cause it too, whenever messages cross an election, a move, a recovery, an upgrade or a change of authority. */
    public boolean isRoutine() {
        return switch (this) {
            case STALE_TERM, UNPROVEN_TERM, BROKEN_CHAIN, CONFLICT, MISROUTED, NOT_MEMBER, UNORDERED_ROSTER,
                    UNKNOWN_AUTHORITY, UNKNOWN_MESSAGE, OTHER_HISTORY ->
                true;
            default -> false;
        };
    }

    public String code() {
        return name().toLowerCase(Locale.ROOT);
    }
}
