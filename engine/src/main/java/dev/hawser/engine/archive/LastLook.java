package dev.hawser.engine.archive;

import dev.hawser.archive.pages.PageCache;
import dev.hawser.archive.pages.PageReader;
import dev.hawser.archive.pages.ShardObjects;
import dev.hawser.archive.shard.ArchivedLog;
import dev.hawser.archive.shard.ArchivedLog.Piece;
import dev.hawser.archive.shard.Volume;
import dev.hawser.archive.store.StoreException;
import dev.hawser.engine.loop.Loop;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.archive.ObjectId;
import dev.hawser.protocol.archive.PageRef;
import dev.hawser.protocol.log.Run;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.protocol.log.Stretch;
import dev.hawser.wire.MalformedException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Comes before a trim. Days may have passed since a volume was certified, so each member reads one piece of it again, before
 * it gives up the first entry of its own copy. It writes a lost volume again, and keeps its copy of a damaged one.
 */
final class LastLook {
    private final Loop loop;
    private final ShardObjects objects;
    private final ArchivedLog archived;
    private final long through;
    private long next;

    LastLook(Loop loop, ShardObjects objects, Base base, PageCache cache, long through) {
        this.loop = loop;
        this.objects = objects;
        PageReader pages = new PageReader(objects.shard(), objects, cache);
        archived = new ArchivedLog(loop.cluster(), base, pages, pages);
        this.through = through;
        next = loop.store.trims().trimmed(objects.shard()) + 1;
    }

    /** Looks at one volume, and returns whether that was the last. Throws {@link StoreException} if the trim must wait. */
    boolean step() {
        if (next <= through) {
            List<Piece> pieces = archived.restOfVolume(next);
            if (pieces.getFirst().page().offset() == 0) {
                look(pieces);
            }
            next = pieces.getLast().last() + 1;
        }
        return next > through;
    }

    private void look(List<Piece> pieces) {
        // The same piece at each try, or trying again would get past the damage.
        ObjectId volume = pieces.getFirst().page().object();
        PageRef page = pieces.get(Math.floorMod(volume.attempt() + 31L * loop.self(), pieces.size())).page();
        try {
            objects.page(page);
        } catch (StoreException failure) {
            if (failure.kind() == StoreException.Kind.WRONG) {
                throw StoreException.wrong(objects.name(volume),
                        "this node keeps its copy, and writes the object again if you delete it");
            }
            Volume again = failure.kind() == StoreException.Kind.MISSING ? remake(pieces) : null;
            if (again == null) {
                throw failure;
            }
            again.upload(objects, volume.attempt(), () -> {});
            objects.page(page);
            loop.post(() -> {
                loop.platform.log("wrote " + objects.name(volume) + " again");
                loop.alarm("the archive had lost a volume, which this node has written again; run `archive verify`");
            });
        }
    }

    /** Null unless this log gives the very same bytes, since any others would spoil the name. Another member's may. */
    private @Nullable Volume remake(List<Piece> pieces) {
        Volume volume = new Volume();
        long first = next;
        for (Piece piece : pieces) {
            Stretch stretch = formsFrom(first).stream().filter(form -> volume.isPage(form, piece.page())).findFirst()
                    .orElse(null);
            if (stretch == null) {
                return null;
            }
            volume.add(stretch);
            first = piece.last() + 1;
        }
        return volume;
    }

    /** A volume's last entries were cut before the rest of their run had committed. */
    private List<Stretch> formsFrom(long first) {
        List<Stretch> forms = new ArrayList<>();
        Stream.ofNullable(loop.store.copy(objects.shard(), first)).forEach(forms::add);
        SealedBatch stored = loop.store.run(objects.shard(), first);
        if (stored != null) {
            SealedBatch batch = stored.from(first);
            forms.add(batch);
            if (batch.entries().size() > 1 && batch.entries().size() <= Run.MAX_ENTRIES) {
                try {
                    forms.add(Run.of(loop.cluster(), batch));
                } catch (MalformedException noRun) {
                    // Then it was never cut as one.
                }
            }
        }
        return forms;
    }
}
