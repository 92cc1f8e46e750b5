package dev.hawser.archive.purge;

import dev.hawser.archive.catalog.Catalog;
import dev.hawser.archive.catalog.Fetch;
import dev.hawser.archive.pages.PageReader;
import dev.hawser.archive.pages.ShardObjects;
import dev.hawser.archive.shard.ArchivedLog;
import dev.hawser.archive.shard.VolumeContents;
import dev.hawser.archive.store.StoreException;
import dev.hawser.archive.volume.BodyPage;
import dev.hawser.archive.volume.ChainPage;
import dev.hawser.archive.volume.PurgedPage;
import dev.hawser.archive.volume.Volume;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.archive.ObjectId;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.quorum.ArchiveCertificate;
import dev.hawser.wire.MalformedException;
import dev.hawser.wire.WireReader;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A shard's objects that its chain of bases does not name. Each is an abandoned upload, or part of a lost history and perhaps the last copy
 * of its events. A missing certificate does not tell which, since a store can lose one. Every call may throw {@link StoreException}.
 */
public final class Strays {
    private final ShardObjects objects;
    private final List<Base> lost = new ArrayList<>();
    /** Whether objects that no sound base describes may be of a lost history. */
    private final boolean hasUnknown;

    /** @param followsALoss whether the shard has been recovered or restored since its last finished purge */
    Strays(ShardObjects objects, PageReader pages, Base newest, List<String> names, boolean followsALoss) {
        this.objects = objects;
        ArchivedLog live = new ArchivedLog(objects.cluster(), newest, pages, pages);
        Set<Long> described = new HashSet<>();
        for (Hash digest : names.stream().map(objects::parseBase).filter(Objects::nonNull).toList()) {
            Base base = unlessDamaged(() -> objects.base(digest));
            Boolean isDuplicate = base == null ? null : unlessDamaged(() -> isIn(live, base.end()));
            if (base != null && isDuplicate != null) {
                described.add(base.attempt());
                if (!isDuplicate || isCertified(base)) {
                    lost.add(base);
                }
            }
        }
        hasUnknown = (followsALoss || !lost.isEmpty()) && names.stream()
                .flatMap(name -> Stream.ofNullable(objectOf(objects, name)))
                .filter(object -> !described.contains(object.attempt()))
                .collect(Collectors.groupingBy(ObjectId::attempt)).values().stream()
                .anyMatch(upload -> !isAbandoned(live, upload));
    }

    /** Whether an upload that has no base is shown to hold only what the live log has. Its chain says so, or else each of its objects. */
    private boolean isAbandoned(ArchivedLog live, List<ObjectId> upload) {
        Predicate<ObjectId> isDuplicate = object -> Boolean.TRUE.equals(unlessDamaged(() -> {
            List<LogPosition> entries = entries(objects, object);
            return !entries.isEmpty() && entries.stream().allMatch(entry -> isIn(live, entry));
        }));
        return upload.stream().filter(object -> object.number() == 0).anyMatch(isDuplicate)
                || upload.stream().allMatch(isDuplicate);
    }

    static List<LogPosition> entries(ShardObjects objects, ObjectId object) {
        byte[] bytes = objects.read(object, 0, 2 * Volume.MAX_BYTES);
        if (object.number() == 0) {
            return ChainPage.links(objects.cluster(), bytes).stream().map(ChainPage.Link::position).toList();
        }
        List<LogPosition> entries = new ArrayList<>();
        for (WireReader in = new WireReader(bytes); in.hasMore();) {
            BodyPage page = BodyPage.read(bytes, in);
            IntStream.range(0, page.size())
                    .forEach(at -> entries.add(PurgedPage.entry(objects.cluster(), page.reader(at)).position()));
        }
        return entries;
    }

    /** The original that this is, or is an edition of. */
    static @Nullable ObjectId objectOf(ShardObjects objects, String name) {
        EditionName edition = EditionName.parse(name);
        return edition == null ? objects.parse(name) : edition.edition().original();
    }

    private static boolean isIn(ArchivedLog log, LogPosition entry) {
        long index = entry.index();
        return index > 0 && index <= log.base().end().index() && log.slot(index).position().equals(entry);
    }

    /** For a shard whose own history has none. */
    static boolean haveRemovals(ShardObjects objects) {
        return objects.bases().flatMap(digest -> Stream.ofNullable(unlessDamaged(() -> objects.base(digest))))
                .anyMatch(base -> base.rulings().lastRemoval() > 0);
    }

    public boolean mayBeLostHistory() {
        return hasUnknown || !lost.isEmpty();
    }

    /** False only if the lost history is known to have no event of any of these tenants. */
    public boolean mayHaveEventsOf(Predicate<Id128> tenants) {
        return hasUnknown || lost.stream().anyMatch(base -> {
            List<ChainPage.Link> links = base.isByTenant()
                    ? unlessDamaged(() -> VolumeContents.links(objects, base))
                    : null;
            return links == null || links.stream().anyMatch(link -> link.body() == null && tenants.test(link.owner()));
        });
    }

    /** Whether any era claims so. That only ever keeps a volume, so it needs no proof. */
    private boolean isCertified(Base base) {
        long end = base.end().index();
        return Catalog.all(objects.store()).stream()
                .anyMatch(era -> era.certificates(objects.shard(), end).takeWhile(item -> Catalog.through(item) == end)
                        .anyMatch(item -> names(era.read(item), base.digest())));
    }

    private static boolean names(byte[] certificate, Hash base) {
        try {
            return ArchiveCertificate.read(new WireReader(certificate)).statement().base().equals(base);
        } catch (MalformedException spoilt) {
            return false;
        }
    }

    /** For objects that nothing has certified, and that anyone may have made up. */
    static <T> @Nullable T unlessDamaged(Supplier<T> read) {
        try {
            return Fetch.unlessDamaged(() -> Fetch.patiently(read), _ -> {});
        } catch (MalformedException madeUp) {
            return null;
        }
    }
}
