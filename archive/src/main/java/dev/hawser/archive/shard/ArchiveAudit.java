package dev.hawser.archive.shard;

import dev.hawser.archive.pages.ShardObjects;
import dev.hawser.archive.store.StoreException;
import dev.hawser.archive.volume.VolumeBuffer;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Seal;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Checks a shard's whole archive as its members did, volume by volume. It writes nothing. */
public final class ArchiveAudit {
    private ArchiveAudit() {}

    /**
     * Goes back from a certified base to the shard's first entry, and tells {@code checked} of each base that holds.
     *
     * @throws StoreException for the first object that is missing or wrong
     */
    public static void verify(ShardObjects objects, Hash newest, BiPredicate<Seal, Hash> verifies,
            Consumer<Base> checked) {
        verify(objects, objects.base(newest), newest, Set.of(), verifies, checked);
    }

    /** The same from a base at or under the newest, but only as far back as any of the bases that an earlier audit began with. */
    public static void verify(ShardObjects objects, Base newest, Hash from, Set<Hash> audited,
            BiPredicate<Seal, Hash> verifies,
            Consumer<Base> checked) {
        VolumeBuffer buffer = new VolumeBuffer();
        for (Base base = objects.base(from); base != null && !audited.contains(base.digest());) {
            Base previous = before(objects, base);
            if (base.end().index() > newest.sweptThrough()) {
                requireSame(objects, base, BaseBuilder.checking(objects, previous, base, verifies, buffer).build());
            } else {
                PurgedVolume.checks(objects, base, firstAfter(previous), newest, verifies).forEach(Runnable::run);
            }
            checked.accept(base);
            base = previous;
        }
    }

    public static @Nullable Base before(ShardObjects objects, Base base) {
        return base.previous().equals(Hash.ZERO) ? null : objects.base(base.previous());
    }

    public static long firstAfter(@Nullable Base previous) {
        return previous == null ? 1 : previous.end().index() + 1;
    }

    public static void requireSame(ShardObjects objects, Base claimed, Base made) {
        if (!made.digest().equals(claimed.digest())) {
            throw StoreException.wrong(objects.baseName(claimed.digest()), "it does not follow from its volume");
        }
    }
}
