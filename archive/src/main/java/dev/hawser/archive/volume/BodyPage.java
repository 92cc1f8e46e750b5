package dev.hawser.archive.volume;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdException;
import dev.hawser.archive.pages.PageReader;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.archive.ObjectId;
import dev.hawser.protocol.archive.PageRef;
import dev.hawser.protocol.crypto.Domain;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Sha256;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.wire.MalformedException;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Whole entries of one tenant. It is hashed and compressed by itself, so it can be fetched or removed without its neighbours. */
public final class BodyPage implements PageReader.Decoded {
    public static final PageReader.Kind<BodyPage> KIND = new PageReader.Kind<>(BodyPage.class,
            page -> read(page, new WireReader(page)));

    private static final int PLAIN = 0;
    private static final int ZSTD = 1;

    private final byte[] bytes;
    private long[] indexes = new long[8];
    /** Where each entry starts, and where it ends. */
    private int[] bounds = new int[16];
    private int size;

    private BodyPage(byte[] bytes, int from, int length) {
        this.bytes = bytes;
        for (WireReader in = new WireReader(ByteBuffer.wrap(bytes, from, length)); in.hasMore(); size++) {
            if (size == indexes.length) {
                indexes = Arrays.copyOf(indexes, 2 * size);
                bounds = Arrays.copyOf(bounds, 4 * size);
            }
            int entryBytes = in.smallNumber();
            bounds[2 * size] = in.position();
            in.skip(entryBytes);
            bounds[2 * size + 1] = in.position();
            WireReader link = reader(size);
            Shards.read(link);
            link.number(); // the term
            indexes[size] = link.number();
        }
        WireReader.require(size > 0, "a page has no entry");
    }

    /** Finds and hashes the pages of an object, and decodes none. */
    public static List<PageRef> pagesOf(ObjectId id, byte[] array, int start, int length) {
        List<PageRef> pages = new ArrayList<>();
        for (WireReader in = new WireReader(ByteBuffer.wrap(array, start, length)); in.hasMore();) {
            int from = in.position();
            if (in.u8() != PLAIN) {
                in.number(); // its size before compression
            }
            in.skipBytes();
            pages.add(new PageRef(id, from - start, in.position() - from,
                    PageRef.digest(array, from, in.position() - from)));
        }
        return pages;
    }

    /** An object of bodies is known by its pages' hashes, so that no byte is hashed twice. */
    public static Hash digestOfObject(List<PageRef> pages) {
        return Sha256.of(Domain.BODY_OBJECT.begin().list(pages, PageRef::write));
    }

    /** Takes the next page of an object, whose bytes it may go on using. */
    public static BodyPage read(byte[] object, WireReader in) {
        int codec = in.u8();
        WireReader.require(codec == PLAIN || codec == ZSTD, "a page has an unknown codec");
        int plainBytes = in.smallNumber();
        int storedBytes = codec == PLAIN ? plainBytes : in.smallNumber();
        int from = in.position();
        in.skip(storedBytes);
        if (codec == PLAIN) {
            return new BodyPage(object, from, plainBytes);
        }
        WireReader.require(plainBytes <= 2 * SealedBatch.MAX_WEIGHT, "a page is too large");
        byte[] plain = new byte[plainBytes];
        try {
            WireReader.require(Zstd.decompressByteArray(plain, 0, plainBytes, object, from, storedBytes) == plainBytes,
                    "a page is not of its length");
        } catch (ZstdException e) {
            throw new MalformedException("a page cannot be decompressed: " + e.getMessage());
        }
        return new BodyPage(plain, 0, plainBytes);
    }

    public int size() {
        return size;
    }

    public long index(int place) {
        return indexes[place];
    }

    /** The array that a {@link #reader}'s positions count in. The caller must not change it. */
    public byte[] array() {
        return bytes;
    }

    /** Over an entry's encoding, which {@link Entry#read} reads. */
    public WireReader reader(int place) {
        return new WireReader(ByteBuffer.wrap(bytes, bounds[2 * place], length(place)));
    }

    public int length(int place) {
        return bounds[2 * place + 1] - bounds[2 * place];
    }

    /** A copy of the encoding of an entry that it has. */
    public byte[] encoding(long index) {
        int place = 0;
        while (place < size && indexes[place] != index) {
            place++;
        }
        WireReader.require(place < size, "a page lacks an entry");
        return Arrays.copyOfRange(bytes, bounds[2 * place], bounds[2 * place + 1]);
    }

    @Override
    public int heapBytes() {
        return bytes.length + 2 * Long.BYTES * indexes.length;
    }

    /**
     * Writes page after page. A lost object can be written again only if the same entries give the same bytes, so the library's version
     * is part of the format.
     */
    static final class Writer implements AutoCloseable {
        /** After a page that does not shrink, so many of its tenant's are not tried. */
        private static final int PAGES_UNTRIED = 7;

        private final ZstdCompressCtx zstd = new ZstdCompressCtx().setLevel(1);
        private final WireWriter plain = new WireWriter();
        private byte[] packed = {};
        private Id128 lastTenant = Id128.ZERO;
        private int untried;

        void add(byte[] entries, int from, int length) {
            plain.number(length).raw(entries, from, length);
        }

        int size() {
            return plain.size();
        }

        void end(Id128 tenant, WireWriter out) {
            int length = plain.size();
            boolean tries = untried == 0 || !tenant.equals(lastTenant);
            int packedBytes = tries ? pack() : length;
            boolean shrinks = packedBytes < length - length / 8;
            if (shrinks) {
                out.u8(ZSTD).number(length).number(packedBytes).raw(packed, 0, packedBytes);
            } else {
                out.u8(PLAIN).number(length).raw(plain.array(), 0, length);
            }
            untried = shrinks ? 0 : tries ? PAGES_UNTRIED : untried - 1;
            lastTenant = tenant;
            plain.reset();
        }

        private int pack() {
            int most = (int) Zstd.compressBound(plain.size());
            packed = packed.length < most ? new byte[2 * most] : packed;
            return zstd.compressByteArray(packed, 0, packed.length, plain.array(), 0, plain.size());
        }

        @Override
        public void close() {
            zstd.close();
        }
    }
}
