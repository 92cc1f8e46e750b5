package dev.hawser.archive.shard;

import org.jspecify.annotations.Nullable;

import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.archive.TenantLayout;

/**
 * The leader's choices in making a base from a volume by tenant. Each gives other bytes.
 *
 * @param sweeps whether to write all heads anew, without the ids of removed events, if there have been removals since that was last done
 * @param isOfFifthLevel see {@link TenantLayout#isOfFifthLevel}
 * @param unmergedThrough see {@link TenantLayout#unmergedThrough}
 */
public record Recipe(boolean sweeps, boolean isOfFifthLevel, long unmergedThrough) {
    public Recipe {
        unmergedThrough = isOfFifthLevel ? unmergedThrough : 0;
    }

    public Recipe(boolean sweeps, boolean isOfFifthLevel) {
        this(sweeps, isOfFifthLevel, 0);
    }

    public static Recipe of(Base base) {
        return new Recipe(base.isSwept(), base.isOfFifthLevel(),
                base.layout() == null ? 0 : base.layout().unmergedThrough());
    }

    /** A shard never goes back to an earlier level's rows. */
    public Recipe after(@Nullable Base previous) {
        return new Recipe(sweeps, isOfFifthLevel || (previous != null && previous.isOfFifthLevel()), unmergedThrough);
    }

    /** Keeps the names of one recipe's objects apart from another's. */
    public long attempt(long usual) {
        return usual ^ (sweeps ? 1 : 0) ^ (isOfFifthLevel ? 2 : 0) ^ (unmergedThrough << 2);
    }
}
