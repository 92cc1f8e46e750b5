package dev.hawser.archive.purge;

import dev.hawser.archive.pages.Edition;
import dev.hawser.archive.pages.ShardObjects;
import dev.hawser.archive.shard.VolumeContents;
import dev.hawser.archive.store.Shredder;
import dev.hawser.archive.store.StoreException;
import dev.hawser.protocol.archive.ObjectId;
import dev.hawser.protocol.log.Coverage;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Replaces a volume's objects of bodies by editions without the removed events. It deletes only what has a lower number than an
 * edition that it has itself stored, fetched and proved. So however many purges run at once, the highest sound one stays.
 *
 * @param through the last entry of the base that proves the removals
 */
record ObjectPurge(ShardObjects objects, Shredder shredder, VolumeContents contents, Coverage removals, long through,
        Runnable requireNotOvertaken) {
    /** An edition's number is {@link #through}, and then so many bits that count the tries. */
    private static final int TRY_BITS = 8;
    private static final int MOST_TRIES = 3;

    private record Form(ObjectId id, List<VolumeContents.Page> pages) {}

    /**
     * Returns whether it wrote an edition.
     *
     * @param copies every version of the original
     */
    boolean run(ObjectId original, List<Shredder.Copy> copies) {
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

    private boolean replace(ObjectId original, List<Shredder.Copy> copies) {
        Form source = contents.fromSoundForm(original, this::read);
        if (!hasExcess(source) && (source.id.equals(original) || (copies.isEmpty() && below(source.id).isEmpty()))) {
            return false;
        }
        ObjectId edition = next(source.id);
        SortedMap<Integer, byte[]> pages = new TreeMap<>();
        source.pages.forEach(page -> pages.put(page.offset(),
                page.content().hasExcess(removals) ? page.content().stripped(removals) : page.bytes()));
        requireNotOvertaken.run();
        objects.store().put(objects.name(edition), Edition.of(pages));
        if (hasExcess(read(edition)) || !objects.editions(original).contains(edition)) {
            throw StoreException.wrong(objects.name(edition), "it is not what was to be stored, or is not listed");
        }
        below(edition).forEach(shredder::delete);
        copies.forEach(shredder::delete);
        if (!below(edition).isEmpty()) {
            throw StoreException.wrong(objects.editionsFolder(original), "it still has what was deleted");
        }
        return true;
    }

    private Form read(ObjectId id) {
        return new Form(id, contents.read(id, removals).toList());
    }

    private boolean hasExcess(Form form) {
        return form.pages.stream().anyMatch(page -> page.content().hasExcess(removals));
    }

    /** Below every edition of a purge that knows of later removals, so that this one cannot undo that. */
    private ObjectId next(ObjectId source) {
        long last = objects.editions(source.original()).stream().mapToLong(ObjectId::edition)
                .filter(number -> number >>> TRY_BITS == through).max().orElse(through << TRY_BITS);
        return source.inEdition(Math.max(last, source.edition()) + 1);
    }

    private List<Shredder.Copy> below(ObjectId edition) {
        return shredder.copies(objects.editionsFolder(edition)).stream()
                .filter(copy -> shredder.isUnfinished(copy) || copy.name().compareTo(objects.name(edition)) < 0)
                .toList();
    }
}
