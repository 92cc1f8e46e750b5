package dev.hawser.archive.shard;

import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.archive.TenantLayout;
import dev.hawser.protocol.log.Rulings;
import org.jspecify.annotations.Nullable;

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

    /** Whether it also writes the index anew, which a damaged table prevents. Takes the last base's {@link Base#exactThrough}. */
    boolean blurs(long exactThrough, Rulings rulings) {
        return sweeps && isOfFifthLevel && unmergedThrough == 0 && exactThrough > 0 && rulings.lastRemoval() > 0;
    }

    /** Whether a sweep by this base's own recipe would have. */
    public static boolean awaitsBlur(Base base) {
        Recipe own = of(base);
        return new Recipe(true, own.isOfFifthLevel, own.unmergedThrough).blurs(base.exactThrough(), base.rulings());
    }

    /** Keeps the names of one recipe's objects apart from another's. */
    public long attempt(long usual) {
        return usual ^ (sweeps ? 1 : 0) ^ (isOfFifthLevel ? 2 : 0) ^ (unmergedThrough << 2);
    }
}
