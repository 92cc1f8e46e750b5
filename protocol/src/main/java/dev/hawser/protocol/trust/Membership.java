package dev.hawser.protocol.trust;

import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.VerifyingKey;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.Block;
import dev.hawser.protocol.log.UnsequencedAppend;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a node's copy of the directory has proved about who may speak. Thread-safe. The copy may be old, but what it
 * says of a generation's voters or an authority's key never changes.
 */
public interface Membership {
    Hash cluster();

    /** The index of the last directory entry applied. */
    long version();

    /** The version that last changed the shard's generations, or the key floor of one of its nodes; or 0. */
    long changedAt(int shard);

    /** A generation's nodes in order of preference for leading, or null if it is not known. Generation 0 is genesis. */
    @Nullable
    List<Integer> voters(int shard, int generation);

    /** The newest generation ordered for the shard, or -1 if there is no such shard. */
    int orderedGeneration(int shard);

    /** The newest generation proved to have taken over. Nodes of earlier ones have no more part in the shard. */
    int settledGeneration(int shard);

    /** Whether the node has ever been added. */
    boolean hasNode(int node);

    /** Whether the node is in any generation from the settled one to the newest. */
    boolean hosts(int shard, int node);

    /**
     * The lowest key rank not retired: {@code KeyRank.NONE_VALID} once the node is removed, and for a node that is not
     * known, the lowest of any authority in force.
     */
    long keyFloor(int node);

    default boolean isRetired(int node, long keyRank) {
        return keyRank < keyFloor(node);
    }

    /** The key of an authority epoch, retired or not, or null if it is not known. Epochs count from 0. */
    @Nullable
    VerifyingKey authority(int epoch);

    /** The lowest authority epoch that may still sign orders. */
    int authorityFloor();

    /** Whether the authority has named this very entry as the shard's first after a restore. */
    default boolean opensEra(int shard, LogPosition position) {
        return false;
    }

    /**
     * Whether this is an entry of the directory that the copy has applied. Its checkpoint has proved it, so its seal may be
     * that of any member which has put it back in a log that had lost it.
     */
    boolean hasApplied(int shard, LogPosition position);

    /** False if the tenant is known and has another id, or keeps that stream on another shard. */
    boolean belongs(int shard, Id128 tenantId, String tenant, String stream);

    int shardCount();

    /** Whether the shard's control entries are to list its cold starts. */
    boolean namesColdStarts(int shard);

    /** Some of the entries for whose every stream {@link #belongs} holds: those that are quick to tell. */
    BitSet knownToBelong(Block block);

    default boolean belongs(int shard, UnsequencedAppend unsequenced) {
        return belongs(shard, unsequenced.tenantId(), unsequenced.tenant(), unsequenced.stream());
    }
}
