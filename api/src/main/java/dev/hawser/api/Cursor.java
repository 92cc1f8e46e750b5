package dev.hawser.api;

import dev.hawser.wire.MalformedException;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * How far a reader is in each shard of a feed. It names only committed entries, which are the same on every replica, so
 * it survives failovers and moves. It grants nothing: its checksum is there to catch mistakes. Applications see only its
 * {@link #text()}.
 */
public final class Cursor {
    /** In a request for a feed, stands for the last committed entry. A node of an earlier release only echoes it. */
    public static final long END = WireReader.MAX_NUMBER - 1;

    /** Has no fingerprints, and keeps the stream's name out of the text. */
    private static final int FORMAT_1 = 1;
    /**
     * Has no list of histories, and is written unless one is needed, since earlier releases read no other. It says that a place
     * is in the original history by a mark that means nothing to them: a skip of 0, or failing that {@link #markIn}.
     */
    private static final int FORMAT_2 = 2;
    private static final int FORMAT = 3;
    /** A feed's filter, and then a cursor in one of the formats above. */
    private static final int FILTERED = 4;
    /** The same, if a place {@linkplain Place#isRanked is ranked}. An earlier release would skip the rest of its entry. */
    private static final int FILTERED_AND_RANKED = 5;
    private static final int CHECK_BYTES = 9;
    private static final int MOST_SHARDS = 1 << 16;
    private static final int HAS_SKIP = 1;
    private static final int HAS_FINGERPRINT = 2;
    private static final int FLAG_BITS = 2;
    private static final long INDEX_LIMIT = WireReader.MAX_NUMBER >> FLAG_BITS;
    private static final int LEAST_MARK = 1 << 23;

    /**
     * One feed of one cluster.
     *
     * @param tenant null for every tenant
     * @param stream null for every stream
     */
    public record Feed(String cluster, @Nullable String tenant, @Nullable String stream, FeedFilter filter) {
        public Feed(String cluster, @Nullable String tenant, @Nullable String stream) {
            this(cluster, tenant, stream, FeedFilter.NONE);
        }
    }

    /**
     * A place in one shard: past every entry up to {@code after}, and past {@code skip} of the feed's events in the next one.
     * That counts only the events that the feed's times admit, unless the place {@linkplain #isRanked is ranked}.
     *
     * @param slot the shard's rank among the feed's shards
     * @param fingerprint that of {@link #seen()}
     * @param history likewise
     */
    public record Place(int slot, long after, int skip, int fingerprint, int history) {
        /** Added to the {@code skip} of a ranked place. No entry has so many events. */
        private static final int RANKED = 1 << 20;

        /** The place just after an entry. */
        public static Place after(int slot, Anchor entry) {
            return new Place(slot, entry.index(), 0, entry.fingerprint(), entry.history());
        }

        /** The place after the first {@code events} of an entry that has more. */
        public static Place within(int slot, Anchor entry, int events) {
            return new Place(slot, entry.index() - 1, events, entry.fingerprint(), entry.history());
        }

        /** The place after the event that has this {@linkplain Reply.FeedPage#ranks rank} in an entry. */
        public static Place atRank(int slot, Anchor entry, int rank) {
            return within(slot, entry, RANKED + rank);
        }

        /** Whether it counts its entry's events whatever their times, and so means the same once some are removed. */
        public boolean isRanked() {
            return skip > RANKED;
        }

        /** The last entry that the reader has seen, whole or in part. */
        public Anchor seen() {
            return new Anchor(skip == 0 ? after : after + 1, fingerprint, history);
        }

        public boolean isBefore(Place other) {
            return after != other.after ? after < other.after : skip < other.skip;
        }

        /** By itself, as a partial save or a ticket has it. */
        public void write(WireWriter out) {
            seen().write(out.number(slot).number(skip));
            out.number(Integer.toUnsignedLong(history));
        }

        public static Place read(WireReader in) {
            int slot = in.smallNumber();
            int skip = in.smallNumber();
            Anchor seen = Anchor.read(in).in(Anchor.readBits(in));
            WireReader.require(seen.index() < INDEX_LIMIT && (skip == 0 || seen.index() > 0), "index out of range");
            return skip == 0 ? after(slot, seen) : within(slot, seen, skip);
        }
    }

    private final Feed feed;
    private final Place[] places;
    /** The slot that the next page starts with, so that a busy shard cannot starve the others. */
    private int turn;
    private int pagesInTurn;

    private Cursor(Feed feed, Place[] places) {
        this.feed = feed;
        this.places = places;
    }

    /** The start of a feed of so many shards. */
    public static Cursor start(Feed feed, int width) {
        Place[] places = new Place[width];
        Arrays.setAll(places, slot -> Place.after(slot, Anchor.START));
        return new Cursor(feed, places);
    }

    /**
     * Returns null unless the text is a cursor of that feed's cluster and tenant. It may be for another stream, as
     * {@link #feed()} then says.
     */
    public static @Nullable Cursor decode(String text, Feed expected) {
        try {
            byte[] bytes = Base64.getUrlDecoder().decode(text);
            WireReader.require(bytes.length > CHECK_BYTES, "too short");
            byte[] body = Arrays.copyOf(bytes, bytes.length - CHECK_BYTES);
            Cursor cursor = WireReader.whole(body, in -> read(in, expected));
            // Comparing the text also refuses other spellings of the same bytes.
            return cursor.withChecksum(body).equals(text) ? cursor : null;
        } catch (MalformedException | IllegalArgumentException e) {
            return null;
        }
    }

    /** As {@link #decode}, for a tenant's position, which may also be that of a reader of all tenants. */
    public static @Nullable Cursor decodePosition(String text, Feed likely) {
        Cursor cursor = decode(text, likely);
        if (cursor == null && likely.stream() != null) {
            cursor = decode(text, new Feed(likely.cluster(), likely.tenant(), null));
        }
        return cursor != null ? cursor : decode(text, new Feed(likely.cluster(), null, null));
    }

    private static Cursor read(WireReader in, Feed expected) {
        int format = in.u8();
        FeedFilter filter = format == FILTERED || format == FILTERED_AND_RANKED ? FeedFilter.read(in) : FeedFilter.NONE;
        WireReader.require(filter.problem() == null, "no feed has this filter");
        format = filter.isEmpty() ? format : in.u8();
        WireReader.require(format >= FORMAT_1 && format <= FORMAT, "unknown format");
        String stream = format != FORMAT_1 ? in.optional(WireReader::string) : expected.stream;
        int turns = in.smallNumber();
        List<Integer> histories = format == FORMAT ? in.list(MOST_SHARDS, Cursor::readInt) : List.of(Anchor.UNKNOWN);
        int flagBits = format != FORMAT_1 ? FLAG_BITS : 1;
        List<Place> places = new ArrayList<>();
        do {
            WireReader.require(places.size() < MOST_SHARDS, "too many shards");
            long packed = in.number();
            long flags = packed & ((1 << flagBits) - 1);
            WireReader.require(packed >> flagBits < INDEX_LIMIT, "index out of range");
            boolean known = (flags & HAS_FINGERPRINT) != 0;
            places.add(new Place(places.size(), packed >> flagBits, (flags & HAS_SKIP) == 0 ? 0 : in.smallNumber(),
                    known ? readInt(in) : Anchor.UNKNOWN, known ? readOneOf(histories, in) : Anchor.UNKNOWN));
            Place last = places.get(places.size() - 1);
            if ((flags & HAS_SKIP) != 0 && takesMark(last)) {
                places.set(last.slot, original(last));
            }
        } while (in.hasMore());
        boolean markedInTurn = turns / places.size() == markIn(places);
        if (format == FORMAT_2 && (markedInTurn || places.stream().filter(Cursor::takesMark).map(Place::history)
                .distinct().toList().equals(List.of(Anchor.ORIGINAL)))) {
            places.replaceAll(place -> place.fingerprint == Anchor.UNKNOWN ? place : original(place));
        }
        Cursor cursor = new Cursor(new Feed(expected.cluster, expected.tenant, stream, filter),
                places.toArray(Place[]::new));
        cursor.turnTo(turns % places.size(), markedInTurn ? 0 : turns / places.size());
        return cursor;
    }

    /** A count of pages that no turn reaches. An earlier release may keep it as it moves on, so it fits only these places. */
    private static int markIn(List<Place> places) {
        return LEAST_MARK + (places.stream().mapToInt(Place::fingerprint).sum() & (LEAST_MARK - 1));
    }

    private static boolean takesMark(Place place) {
        return place.skip == 0 && place.fingerprint != Anchor.UNKNOWN;
    }

    private static Place original(Place place) {
        return new Place(place.slot, place.after, place.skip, place.fingerprint, Anchor.ORIGINAL);
    }

    private static int readInt(WireReader in) {
        return ByteBuffer.wrap(in.raw(Integer.BYTES)).getInt();
    }

    private static void writeInt(int bits, WireWriter out) {
        out.raw(ByteBuffer.allocate(Integer.BYTES).putInt(bits).array());
    }

    private static int readOneOf(List<Integer> histories, WireReader in) {
        int rank = histories.size() == 1 ? 0 : in.smallNumber();
        WireReader.require(rank < histories.size(), "no such history");
        return histories.get(rank);
    }

    public Feed feed() {
        return feed;
    }

    public int width() {
        return places.length;
    }

    public boolean isOfSameFeed(Cursor other) {
        return feed.equals(other.feed) && places.length == other.places.length;
    }

    /** Whether a reader would get again, from this cursor, some of what another of the same feed has passed. */
    public boolean isBehind(Cursor other) {
        return Arrays.stream(places).anyMatch(place -> place.isBefore(other.places[place.slot]));
    }

    public Place place(int slot) {
        return places[slot];
    }

    public void moveTo(Place place) {
        places[place.slot] = place;
    }

    /** In the chosen slots, moves on to where another cursor of the same feed is, if that is further. */
    public void catchUp(Cursor other, IntPredicate slots) {
        Arrays.stream(other.places).filter(place -> places[place.slot].isBefore(place) && slots.test(place.slot))
                .forEach(this::moveTo);
    }

    public int turn() {
        return turn;
    }

    public int pagesInTurn() {
        return pagesInTurn;
    }

    public void turnTo(int slot, int pages) {
        turn = slot;
        pagesInTurn = pages;
    }

    public Cursor copy() {
        Cursor copy = new Cursor(feed, places.clone());
        copy.turnTo(turn, pagesInTurn);
        return copy;
    }

    public String text() {
        List<Integer> histories = Arrays.stream(places).filter(place -> place.fingerprint != Anchor.UNKNOWN)
                .map(Place::history).distinct().toList();
        boolean named = histories.stream().anyMatch(history -> history != Anchor.UNKNOWN && history != Anchor.ORIGINAL);
        // A place inside an entry has no mark of its own, and the others' would be taken for it.
        boolean marks = !named
                && Arrays.stream(places).allMatch(place -> place.skip == 0 || place.history == Anchor.ORIGINAL);
        boolean marksTurn = marks && Arrays.stream(places).anyMatch(place -> place.skip > 0)
                && Arrays.stream(places).noneMatch(Cursor::takesMark)
                && places.length <= Integer.MAX_VALUE / (2 * LEAST_MARK);
        WireWriter out = new WireWriter();
        if (!feed.filter.isEmpty()) {
            feed.filter.write(out.u8(Arrays.stream(places).anyMatch(Place::isRanked) ? FILTERED_AND_RANKED : FILTERED));
        }
        out.u8(named ? FORMAT : FORMAT_2)
                .optional(feed.stream, (name, to) -> to.string(name))
                .number(turn + (long) (marksTurn ? markIn(Arrays.asList(places)) : pagesInTurn) * places.length);
        if (named) {
            out.list(histories, Cursor::writeInt);
        }
        for (Place place : places) {
            boolean known = place.fingerprint != Anchor.UNKNOWN;
            boolean skips = place.skip > 0 || (marks && place.history == Anchor.ORIGINAL);
            out.number(place.after << FLAG_BITS | (skips ? HAS_SKIP : 0) | (known ? HAS_FINGERPRINT : 0));
            if (skips) {
                out.number(place.skip);
            }
            if (known) {
                writeInt(place.fingerprint, out);
            }
            if (named && known && histories.size() > 1) {
                out.number(histories.indexOf(place.history));
            }
        }
        return withChecksum(out.toBytes());
    }

    /** The cluster and the tenant go into the checksum, not into the text. */
    private String withChecksum(byte[] body) {
        byte[] checked = new WireWriter().string("hawser feed cursor").string(feed.cluster)
                .optional(feed.tenant, (name, out) -> out.string(name))
                .optional(feed.stream, (name, out) -> out.string(name)).raw(body).toBytes();
        try {
            byte[] checksum = MessageDigest.getInstance("SHA-256").digest(checked);
            return Base64.getUrlEncoder().withoutPadding()
                    .encodeToString(new WireWriter().raw(body).raw(checksum, 0, CHECK_BYTES).toBytes());
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }
}
