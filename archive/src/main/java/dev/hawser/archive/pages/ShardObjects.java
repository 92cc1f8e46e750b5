package dev.hawser.archive.pages;

import dev.hawser.archive.store.Content;
import dev.hawser.archive.store.ObjectStore;
import dev.hawser.archive.store.StoreException;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.archive.ObjectId;
import dev.hawser.protocol.archive.PageRef;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.wire.WireReader;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One shard's objects in a store. Every call may wait for it, and throw {@link StoreException}. */
public record ShardObjects(ObjectStore store, Hash cluster, int shard) implements Source {
    private static final int MAX_BASE_BYTES = 4 << 20;
    private static final HexFormat HEX = HexFormat.of();
    private static final Pattern OBJECT = Pattern.compile("shards/[0-9]+/([0-9a-f]{16})-([0-9]{1,9})");
    private static final Pattern BASE = Pattern.compile("shards/[0-9]+/base-([0-9a-f]{64})");

    /** Shards and attempts are spread over many prefixes, since a store limits the requests for each. */
    public String name(ObjectId object) {
        return name(shard, object);
    }

    static String name(int shard, ObjectId object) {
        return object.edition() == 0
                ? "shards/" + shard + "/" + object
                : purgedFolder(shard) + object + "/" + HEX.toHexDigits(object.edition());
    }

    /** Of all that nodes write. */
    public String folder() {
        return "shards/" + shard + "/";
    }

    /** Of all that purges write. */
    public static String purgedFolder(int shard) {
        return "purged/" + shard + "/";
    }

    public String editionsFolder(ObjectId object) {
        return purgedFolder(shard) + object + "/";
    }

    @Override
    public List<ObjectId> editions(List<ObjectId> originals) {
        Iterator<List<ObjectStore.Item>> listed = store.listEach(originals.stream().map(this::editionsFolder).toList())
                .iterator();
        List<ObjectId> editions = new ArrayList<>();
        for (ObjectId original : originals) {
            listed.next().reversed().stream().map(item -> item.name().substring(editionsFolder(original).length()))
                    .filter(name -> name.matches("[0-7][0-9a-f]{15}"))
                    .forEach(name -> editions.add(original.inEdition(HexFormat.fromHexDigitsToLong(name))));
        }
        return editions;
    }

    public List<ObjectId> editions(ObjectId original) {
        return editions(List.of(original));
    }

    /** The original that has this name, if it is the name of one. */
    public @Nullable ObjectId parse(String name) {
        Matcher parts = OBJECT.matcher(name);
        return parts.matches()
                ? new ObjectId(HexFormat.fromHexDigitsToLong(parts.group(1)), Integer.parseInt(parts.group(2)))
                : null;
    }

    /** The same for a base. */
    public @Nullable Hash parseBase(String name) {
        Matcher parts = BASE.matcher(name);
        return parts.matches() ? Hash.parse(parts.group(1)) : null;
    }

    /** Whether that is the name of the attempt's volume, or of an object with its tables. */
    public boolean isBesideVolume(String name, long attempt) {
        return name.replaceFirst("-[0-9]+$", "-0").equals(name(new ObjectId(attempt, 0)));
    }

    public String baseName(Hash digest) {
        return folder() + "base-" + digest;
    }

    /** The digest of each base that the store lists, certified or not. */
    public Stream<Hash> bases() {
        return store.stream(folder(), folder() + "base-").takeWhile(item -> item.name().startsWith(folder() + "base-"))
                .flatMap(item -> Stream.ofNullable(parseBase(item.name())));
    }

    /** The base that has this digest. */
    public Base base(Hash digest) {
        byte[] bytes = read(baseName(digest), 0, MAX_BASE_BYTES);
        if (!Base.digest(bytes).equals(digest)) {
            throw StoreException.wrong(baseName(digest), "it has another hash");
        }
        return WireReader.whole(bytes, in -> Base.read(cluster, in));
    }

    /** A page, checked. */
    public byte[] page(PageRef page) {
        return PageReader.checked(page, store.get(name(page.object()), page.offset(), page.length()), shard);
    }

    /** The same for several, which are fetched together. */
    public List<byte[]> pages(List<PageRef> pages) {
        return new PageReader(shard, this, new PageCache(0)).bytes(pages);
    }

    @Override
    public List<byte[]> readAll(List<Extent> extents) {
        return store.getAll(extents.stream()
                .map(extent -> new ObjectStore.Part(name(extent.object()), extent.offset(), extent.length())).toList());
    }

    /** Checks pages that follow one another in one object, with one request. */
    public void requirePages(List<PageRef> pages) {
        String name = name(pages.getFirst().object());
        try (InputStream in = store.open(name, pages.getFirst().offset())) {
            InputStream buffered = new BufferedInputStream(in, PageReader.LEAST_WINDOW_BYTES);
            for (PageRef page : pages) {
                byte[] bytes = new byte[page.length()];
                if (buffered.readNBytes(bytes, 0, bytes.length) < bytes.length) {
                    throw StoreException.tooShort(name);
                }
                PageReader.checked(page, bytes, shard);
            }
        } catch (IOException e) {
            throw stopped(name, e);
        }
    }

    @Override
    public byte[] read(ObjectId object, int offset, int length) {
        // Only a reader that fetches ahead can ask for more than there is, and it asks for much.
        return length < PageReader.LEAST_WINDOW_BYTES
                ? store.get(name(object), offset, length)
                : read(name(object), offset, length);
    }

    private byte[] read(String name, int offset, int most) {
        try (InputStream in = store.open(name, offset)) {
            return in.readNBytes(most);
        } catch (IOException e) {
            throw stopped(name, e);
        }
    }

    private static StoreException stopped(String name, IOException cause) {
        return new StoreException(StoreException.Kind.UNAVAILABLE, "the archive stopped sending " + name, cause);
    }

    /** An upload that failed may have been stored, and one that succeeded may not. Only reading it settles that. */
    public void put(String name, byte[] bytes, int length) {
        store.put(name, Content.of(bytes, 0, length));
    }

    /** Throws unless the object begins with these bytes. Nothing can ever refer to what may follow them. */
    void require(String name, byte[] bytes, int length, byte[] scratch) {
        store.getAll(List.of(new ObjectStore.Part(name, 0, length)), scratch);
        if (!Arrays.equals(scratch, 0, length, bytes, 0, length)) {
            throw StoreException.wrong(name, "it is not what was to be stored");
        }
    }
}
