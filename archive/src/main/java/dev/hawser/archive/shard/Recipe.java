package dev.hawser.archive.shard;

import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.archive.ObjectId;
import dev.hawser.protocol.archive.TenantLayout;
import dev.hawser.protocol.log.Rulings;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The leader's choices in making a base from a volume by tenant. Each gives other bytes.
 *
 * @param sweeps whether to write all heads anew, without the ids of removed events, if there have been removals since that was last done
 * @param isOfFifthLevel see {@link TenantLayout#isOfFifthLevel}
 * @param unmergedThrough see {@link TenantLayout#unmergedThrough}
 * @param lostHeads see {@link TenantLayout#lostHeads}. With any, it sweeps whether or not there have been removals.
 */
public record Recipe(boolean sweeps, boolean isOfFifthLevel, long unmergedThrough, List<ObjectId> lostHeads) {
    public Recipe {
        unmergedThrough = isOfFifthLevel ? unmergedThrough : 0;
        lostHeads = isOfFifthLevel ? lostHeads : List.of();
        sweeps |= !lostHeads.isEmpty();
    }

    public Recipe(boolean sweeps, boolean isOfFifthLevel) {
        this(sweeps, isOfFifthLevel, 0, List.of());
    }

    public static Recipe of(Base base) {
        TenantLayout layout = base.layout();
        return layout == null
                ? new Recipe(false, false)
                : new Recipe(base.isSwept(), layout.isOfFifthLevel(), layout.unmergedThrough(), layout.lostHeads());
    }

    /** A shard never goes back to an earlier level's rows. */
    public Recipe after(@Nullable Base previous) {
        return new Recipe(sweeps, isOfFifthLevel || (previous != null && previous.isOfFifthLevel()), unmergedThrough,
                lostHeads);
    }

    /** Whether it also writes the index anew, which a damaged table prevents. Takes the last base's {@link Base#exactThrough}. */
    boolean blurs(long exactThrough, Rulings rulings) {
        return sweeps && isOfFifthLevel && unmergedThrough == 0 && lostHeads.isEmpty() && exactThrough > 0
                && rulings.lastRemoval() > 0;
    }

    /** Whether a sweep by this base's own recipe would have. */
    public static boolean awaitsBlur(Base base) {
        Recipe own = of(base);
        return new Recipe(true, own.isOfFifthLevel, own.unmergedThrough, List.of()).blurs(base.exactThrough(),
                base.rulings());
    }

    /** Keeps the names of one recipe's objects apart from another's. */
    public long attempt(long usual) {
        return usual ^ (sweeps ? 1 : 0) ^ (isOfFifthLevel ? 2 : 0) ^ (unmergedThrough << 2)
                ^ lostHeads.stream().mapToLong(object -> object.attempt() + object.number()).sum();
    }
}
