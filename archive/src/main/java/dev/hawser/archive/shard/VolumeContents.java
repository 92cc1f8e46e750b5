package dev.hawser.archive.shard;

import dev.hawser.archive.pages.Edition;
import dev.hawser.archive.pages.PageCache;
import dev.hawser.archive.pages.PageReader;
import dev.hawser.archive.pages.ShardObjects;
import dev.hawser.archive.store.StoreException;
import dev.hawser.archive.table.Row;
import dev.hawser.archive.volume.ChainPage;
import dev.hawser.archive.volume.LogOrderVolume;
import dev.hawser.archive.volume.PurgedPage;
import dev.hawser.archive.volume.StoredVolume;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.archive.ObjectId;
import dev.hawser.protocol.archive.PageRef;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.Coverage;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.Run;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.protocol.log.Stretch;
import dev.hawser.wire.MalformedException;
import dev.hawser.wire.WireReader;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** What a base proves that each object of its volume's bodies must hold. It checks an original or any {@link Edition} against that. */
public final class VolumeContents {
    private static final int CACHE_BYTES = 2 << 20;

    /**
     * A page that has been proved.
     *
     * @param offset in the original
     */
    @SuppressWarnings("ArrayRecordComponent") // never compared, and never changed
    public record Page(int offset, byte[] bytes, PurgedPage content) {}

    private record Expected(PageRef place, List<LogPosition> entries) {}

    private final ShardObjects objects;
    private final boolean byTenant;
    private final BiPredicate<Seal, Hash> verifies;
    private final Map<ObjectId, List<Expected>> byObject = new LinkedHashMap<>();

    /**
     * Reads the volume's chain from the store.
     *
     * @param indexed its own base or a later one
     * @param first and {@code last}: its entries
     */
    public VolumeContents(ShardObjects objects, Base indexed, long first, long last, BiPredicate<Seal, Hash> verifies) {
        this.objects = objects;
        this.verifies = verifies;
        byTenant = first > indexed.logOrderThrough();
        PageReader pages = new PageReader(objects.shard(), objects, new PageCache(CACHE_BYTES));
        (byTenant ? byTenant(new IndexTables(indexed.index(), pages), first, last) : inLogOrder(indexed, first, pages))
                .forEach(page -> byObject.computeIfAbsent(page.place.object(), _ -> new ArrayList<>()).add(page));
    }

    /** The chain of a volume by tenant. */
    public static List<ChainPage.Link> links(ShardObjects objects, Base base) {
        return ChainPage.links(objects.cluster(), objects.page(StoredVolume.of(base).objects().getFirst()));
    }

    private List<Expected> byTenant(IndexTables index, long first, long last) {
        List<Expected> expected = index.pagesOfVolume(last)
                .map(row -> new Expected(row.page(), new ArrayList<>())).toList();
        List<PageRef> chain = index.pagesBetween(first, last).map(Row::page).toList();
        for (ChainPage.Link link : objects.pages(chain).stream()
                .flatMap(page -> ChainPage.read(objects.cluster(), new WireReader(page)).links().stream()).toList()) {
            if (link.seal() != null && !verifies.test(link.seal(), link.position().hash())) {
                throw StoreException.wrong(objects.name(chain.getFirst().object()), "a seal in it does not verify");
            } else if (link.body() == null) {
                expected.get(link.page()).entries.add(link.position());
            }
        }
        return expected;
    }

    private List<Expected> inLogOrder(Base base, long first, PageReader pages) {
        LogOrderReader volume = new LogOrderReader(objects.cluster(), base, pages, pages, Coverage.NONE);
        List<Expected> expected = new ArrayList<>();
        long next = first;
        for (LogOrderReader.Piece piece : volume.restOfVolume(first)) {
            expected.add(new Expected(piece.page(), LongStream.rangeClosed(next, piece.last())
                    .mapToObj(index -> volume.slot(index).position()).toList()));
            next = piece.last() + 1;
        }
        return expected;
    }

    public List<ObjectId> originals() {
        return List.copyOf(byObject.keySet());
    }

    /** Applies the reader to an object's editions, the newest first, and then to the original, until one is sound. */
    public <T> T fromSoundForm(ObjectId original, Function<ObjectId, T> reader) {
        StoreException first = null;
        for (ObjectId form : Stream.concat(objects.editions(original).stream(), Stream.of(original)).toList()) {
            try {
                return reader.apply(form);
            } catch (StoreException failure) {
                if (!failure.isDamage()) {
                    throw failure;
                }
                first = first == null ? failure : first;
            }
        }
        throw Objects.requireNonNull(first);
    }

    /** Fetches all of an original or an edition from the store. Each page is proved as it is taken, or throws {@link StoreException}. */
    public Stream<Page> read(ObjectId form, Coverage removals) {
        List<Expected> expected = Objects.requireNonNull(byObject.get(form.original()));
        Edition edition = form.edition() == 0 ? null : Edition.read(objects.shard(), objects, List.of(form)).getFirst();
        List<byte[]> fetched = objects.pages(expected.stream()
                .map(page -> edition == null ? page.place : edition.standingFor(objects.shard(), page.place)).toList());
        return IntStream.range(0, expected.size()).mapToObj(at -> {
            try {
                return new Page(expected.get(at).place.offset(), fetched.get(at),
                        proved(expected.get(at), fetched.get(at), removals));
            } catch (MalformedException e) {
                throw StoreException.wrong(objects.name(form), Objects.requireNonNull(e.getMessage()));
            }
        });
    }

    /** Throws unless the store has some form of the object that lacks only what has been removed. */
    void require(ObjectId original, Coverage removals) {
        fromSoundForm(original, form -> read(form, removals).map(Page::offset).toList());
    }

    private PurgedPage proved(Expected expected, byte[] bytes, Coverage removals) {
        if (!byTenant && expected.place.matches(bytes)) {
            Stretch stretch = LogOrderVolume.readStretch(objects.cluster(), new WireReader(bytes));
            SealedBatch batch = stretch instanceof Run run ? run.batch() : (SealedBatch) stretch;
            return new PurgedPage(batch.entries(), batch.seal());
        }
        PurgedPage page = PurgedPage.read(objects.cluster(), bytes);
        WireReader.require(page.entries().size() == expected.entries.size(),
                "a page has other entries than its chain says");
        List<Entry> inOrder = byTenant
                ? page.entries().stream().sorted(Comparator.comparingLong(Entry::index)).toList()
                : page.entries();
        for (int at = 0; at < expected.entries.size(); at++) {
            PurgedPage.prove(inOrder.get(at), expected.entries.get(at), removals);
        }
        Seal seal = page.seal();
        WireReader.require(byTenant || (seal != null && verifies.test(seal, expected.entries.getLast().hash())),
                "a seal in it does not verify");
        return page;
    }
}
