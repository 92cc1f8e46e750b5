package dev.hawser.storage.index;

import dev.hawser.storage.disk.Checksums;

/**
 * The first words of rows. A tenant can compute its streams' and events' whole keys, so the folder's secret is stirred in:
 * nobody can aim at a short key, a bucket or a memtable's cell.
 *
 * @param shortMask all ones, but in tests, where it makes short keys collide
 */
record Keys(long secret, long shortMask) {
    /** So many entries of a replica have neighbouring keys. */
    static final int STRETCH_MASK = 63;
    /** A place holds the incarnation, and the index's low bits. */
    private static final int INDEX_BITS = 40;
    static final int INCARNATIONS = 1 << (Long.SIZE - INDEX_BITS);
    /** So many versions of a stream have neighbouring keys. More would crowd their bucket's filter. */
    private static final int VERSION_MASK = 7;
    private static final long SPREAD = 0x9e3779b97f4a7c15L;
    private static final long UNSPREAD = 0xf1de83e19937733dL;

    /** With {@code low}, it stands for all 128 bits. */
    long first(int incarnation, long high, long low) {
        return Checksums.mix(Checksums.mix(Checksums.mix(low ^ secret) + incarnation) + (high ^ secret));
    }

    long id(int incarnation, long high, long low) {
        return (first(incarnation, high, low) & shortMask) * SPREAD;
    }

    /** {@code stream} is the stream's {@link #first}. */
    long version(long stream, long version) {
        return ((Checksums.mix(stream + (version & ~VERSION_MASK)) & shortMask) * SPREAD & ~VERSION_MASK)
                | (version & VERSION_MASK);
    }

    static long place(int incarnation, long index) {
        return (long) incarnation << INDEX_BITS | (index & ((1L << INDEX_BITS) - 1));
    }

    static int incarnation(long place) {
        return (int) (place >>> INDEX_BITS);
    }

    /** Of the indexes with the place's low bits, the nearest to this one. No disk holds a log so long that two could be meant. */
    static long index(long place, long near) {
        return near + ((place - near) << (Long.SIZE - INDEX_BITS) >> (Long.SIZE - INDEX_BITS));
    }

    static boolean isLater(long place, long other) {
        return index(place - other, 0) > 0;
    }

    static long position(long place) {
        return (place & ~STRETCH_MASK) * SPREAD | (place & STRETCH_MASK);
    }

    static long placeOf(long position) {
        return (position & ~STRETCH_MASK) * UNSPREAD | (position & STRETCH_MASK);
    }

    /** A second word that has half of {@code low}, and the incarnation. */
    static long second(long low, int incarnation) {
        return (low & 0xffffffff00000000L) | incarnation;
    }
}
