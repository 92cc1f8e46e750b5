package dev.hawser.client.feed;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.client.HawserException;
import dev.hawser.wire.MalformedException;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/**
 * How far a reader is in each shard of a feed. It names only committed log indexes, which are the same on every replica
 * for ever, so it survives failovers and moves. It grants nothing: its checksum is there to catch mistakes.
 */
final class Cursor {
    private static final int FORMAT = 1;
    private static final int CHECK_BYTES = 9;

    /**
     * A place in one shard: past every entry up to {@code after}, and past {@code skip} events of the next one.
     *
     * @param slot the shard's rank among the feed's shards
     */
    record Place(int slot, long after, int skip) {}

    /** Names the cluster and the scope. It goes into the checksum, not into the text. */
    private final byte[] binding;
    private final Place[] places;
    /** The slot that the next page starts with, so that a busy shard cannot starve the others. */
    private int turn;
    private int pagesInTurn;

    private Cursor(byte[] binding, Place[] places) {
        this.binding = binding;
        this.places = places;

    }

    /** Null text is the start of the feed. */
    static Cursor parse(@Nullable String text, String cluster, FeedScope scope, int width) {
        byte[] binding = new WireWriter().string("hawser feed cursor").string(cluster)
                .optional(scope.tenant(), (name, out) -> out.string(name))
                .optional(scope.stream(), (name, out) -> out.string(name)).toBytes();
        Cursor cursor = new Cursor(binding, new Place[width]);
        if (text == null) {
            Arrays.setAll(cursor.places, slot -> new Place(slot, 0, 0));
            return cursor;
        }
        try {
            WireReader in = new WireReader(Base64.getUrlDecoder().decode(text));
            WireReader.require(in.u8() == FORMAT, "unknown format");
            int turns = in.smallNumber();
            cursor.turnTo(turns % width, turns / width);
            for (int slot = 0; slot < width; slot++) {
                long packed = in.number();
                cursor.places[slot] = new Place(slot, packed >> 1, (packed & 1) == 0 ? 0 : in.smallNumber());
            }
            WireReader.require(cursor.text().equals(text), "wrong checksum");
            return cursor;
        } catch (MalformedException | IllegalArgumentException e) {
            throw HawserException.of(Reply.Failure.of(ErrorCode.BAD_TOKEN, "the cursor is damaged, or comes from"
                    + " another feed or cluster; pass one that this feed returned, or none to start at the beginning"));
        }
    }

    Place place(int slot) {
        return places[slot];
    }

    void moveTo(Place place) {
        places[place.slot] = place;
    }

    int turn() {
        return turn;
    }

    int pagesInTurn() {
        return pagesInTurn;
    }

    void turnTo(int slot, int pages) {
        turn = slot;
        pagesInTurn = pages;
    }

    Cursor copy() {
        Cursor copy = new Cursor(binding, places.clone());
        copy.turnTo(turn, pagesInTurn);
        return copy;
    }

    String text() {
        WireWriter out = new WireWriter().u8(FORMAT).number(turn + (long) pagesInTurn * places.length);
        for (Place place : places) {
            out.number(place.after << 1 | (place.skip > 0 ? 1 : 0));
            if (place.skip > 0) {
                out.number(place.skip);
            }
        }
        try {
            MessageDigest sha256 = MessageDigest.getInstance("SHA-256");
            sha256.update(binding);
            out.raw(Arrays.copyOf(sha256.digest(out.toBytes()), CHECK_BYTES));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
        return Base64.getUrlEncoder().withoutPadding().encodeToString(out.toBytes());
    }
}
