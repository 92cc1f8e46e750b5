package dev.hawser.archive.purge;

import dev.hawser.archive.pages.Edition;
import dev.hawser.archive.pages.ShardObjects;
import dev.hawser.archive.shard.VolumeContents;
import dev.hawser.archive.store.Shredder;
import dev.hawser.archive.store.StoreException;
import dev.hawser.protocol.archive.ObjectId;
import dev.hawser.protocol.log.Coverage;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Replaces a volume's objects of bodies by editions without the removed events. It deletes only what has a lower number than an
 * edition that it has itself stored, fetched and proved. So however many purges run at once, the highest sound one stays.
 *
 * <p>A purge that is paused could upload an edition after a later one has finished. So each claims the name first, and only then
 * asks whether it has been overtaken. A later one puts an empty object under each claimed name, which nothing can replace.
 *
 * @param through the last entry of the base that proves the removals
 * @param id of this run of the purge
 */
record ObjectPurge(ShardObjects objects, Shredder shredder, VolumeContents contents, Coverage removals, long through,
        long id, Runnable requireNotOvertaken) {
    private static final int MOST_TRIES = 3;

    /** The original or the edition that is left, and whether this wrote it. */
    record Standing(ObjectId form, boolean isNew) {}

    private record Form(ObjectId id, List<VolumeContents.Page> pages) {}

    /** @param copies every version of the original */
    Standing run(ObjectId original, List<Shredder.Copy> copies) {
        for (int tries = 1;; tries++) {
            try {
                return replace(original, copies);
            } catch (StoreException failure) {
                // The upload was spoilt, or another purge has replaced what this one was reading.
                if (!failure.isDamage() || tries == MOST_TRIES) {
                    throw failure;
                }
            }
        }
    }

    private Standing replace(ObjectId original, List<Shredder.Copy> copies) {
        Form source = contents.fromSoundForm(original, this::read);
        List<Shredder.Copy> folder = shredder.copies(objects.editionsFolder(original));
        List<Shredder.Copy> claims = folder.stream().filter(copy -> isEarlierClaim(copy, through)).toList();
        if (!hasExcess(source) && claims.isEmpty() && (source.id.equals(original) || copies.isEmpty())
                && folder.stream().noneMatch(copy -> isSurplus(copy, source.id))) {
            return new Standing(source.id, false);
        }
        ObjectId edition = next(source.id, folder);
        upload(source, edition);
        if (hasExcess(read(edition)) || !objects.editions(original).contains(edition)) {
            throw StoreException.wrong(objects.name(edition), "it is not what was to be stored, or is not listed");
        }
        surplus(edition).forEach(shredder::delete);
        copies.forEach(shredder::delete);
        claims.forEach(claim -> objects.put(claimed(claim), new byte[0], 0));
        List<Shredder.Copy> left = shredder.copies(objects.editionsFolder(original));
        if (left.stream().anyMatch(copy -> isSurplus(copy, edition))
                || !claims.stream().allMatch(claim -> left.stream().anyMatch(copy -> fills(copy, claim)))) {
            throw StoreException.wrong(objects.editionsFolder(original), "it still has what was deleted");
        }
        claims.forEach(shredder::delete);
        String own = EditionName.claim(objects, edition, id);
        left.stream().filter(copy -> copy.name().equals(own)).forEach(shredder::delete);
        return new Standing(edition, true);
    }

    private void upload(Form source, ObjectId edition) {
        SortedMap<Integer, byte[]> pages = new TreeMap<>();
        source.pages.forEach(page -> pages.put(page.offset(),
                page.content().hasExcess(removals) ? page.content().stripped(removals) : page.bytes()));
        String claim = EditionName.claim(objects, edition, id);
        objects.put(claim, new byte[0], 0);
        if (objects.store().stream(objects.editionsFolder(edition), "").noneMatch(item -> item.name().equals(claim))) {
            throw StoreException.wrong(claim, "it is not listed");
        }
        requireNotOvertaken.run();
        objects.store().put(objects.name(edition), Edition.of(pages));
    }

    static boolean isEarlierClaim(Shredder.Copy copy, long through) {
        EditionName name = EditionName.parse(copy.name());
        return name != null && name.isClaim() && name.isBefore(through);
    }

    private String claimed(Shredder.Copy claim) {
        return objects.name(Objects.requireNonNull(EditionName.parse(claim.name())).edition());
    }

    private boolean fills(Shredder.Copy copy, Shredder.Copy claim) {
        return copy.size() == 0 && copy.name().equals(claimed(claim));
    }

    private Form read(ObjectId id) {
        return new Form(id, contents.read(id, removals).toList());
    }

    private boolean hasExcess(Form form) {
        return form.pages.stream().anyMatch(page -> page.content().hasExcess(removals));
    }

    /** Below every edition of a purge that knows of later removals, so that this one cannot undo that. */
    private ObjectId next(ObjectId source, List<Shredder.Copy> folder) {
        long last = folder.stream().flatMap(copy -> Stream.ofNullable(EditionName.parse(copy.name())))
                .filter(name -> name.isBefore(through + 1)).mapToLong(name -> name.edition().edition()).max().orElse(0);
        return source.inEdition(Math.max(Math.max(last, through << EditionName.TRY_BITS), source.edition()) + 1);
    }

    private List<Shredder.Copy> surplus(ObjectId standing) {
        return shredder.copies(objects.editionsFolder(standing)).stream().filter(copy -> isSurplus(copy, standing))
                .toList();
    }

    /** Beside an original, that is any edition of an earlier purge: it did not pass its proof. */
    private boolean isSurplus(Shredder.Copy copy, ObjectId standing) {
        EditionName name = EditionName.parse(copy.name());
        return copy.isUnfinished() || (name != null && !name.isClaim() && copy.size() != 0
                && (standing.edition() == 0 ? name.isBefore(through) : name.edition().edition() < standing.edition()));
    }
}
