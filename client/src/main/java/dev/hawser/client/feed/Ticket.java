package dev.hawser.client.feed;

import dev.hawser.api.Cursor;
import dev.hawser.protocol.group.Roster;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All that a worker knows, which an HTTP caller carries from one request to the next.
 *
 * <p>Nodes of earlier releases refuse a ticket with another field, and drop a watch on one who is no member. So
 * {@code wroteAt} travels as the worker's watch on itself, and {@code delay} as a watch on an even id, which no worker has.
 *
 * @param member the worker's id, or {@link Roster#NOBODY} for one that is not in the roster
 * @param wroteAt {@linkplain OwnSaves numbers its batch}
 * @param cursor with that batch taken as handled
 * @param events how many were handed out at {@code handedAt}
 * @param doubts a last field, which is left out if there are none
 */
record Ticket(long member, long wroteAt, long founded, String cursor, boolean unsaved, int batchSize, int events,
        long handedAt, Pace.@Nullable Delay delay, long lookedAt, List<Lookout.Watch> watches,
        List<Cursor.Place> doubts) {
    /** The ticket was written no earlier, by its writer's clock. */
    long latestTime() {
        return watches.stream().mapToLong(Lookout.Watch::since).filter(since -> since != Lookout.NOT_YET)
                .reduce(Math.max(handedAt, lookedAt), Math::max);
    }

    String text() {
        List<Lookout.Watch> all = new ArrayList<>(watches);
        all.replaceAll(
                watch -> watch.id() == member ? new Lookout.Watch(member, wroteAt, watch.since(), false) : watch);
        if (delay != null && all.size() < Roster.MOST_MEMBERS) {
            all.add(new Lookout.Watch(2L * delay.oldest().slot(), delay.oldest().index(), delay.neededMillis(),
                    delay.stuck()));
        }
        WireWriter text = new WireWriter().i64(member).number(founded)
                .string(cursor).bool(unsaved).number(batchSize).number(events).i64(handedAt).i64(lookedAt)
                .list(all,
                        (watch, out) -> out.i64(watch.id()).number(watch.wroteAt()).i64(watch.since())
                                .bool(watch.eventWaits()));
        return Base64.getUrlEncoder().withoutPadding()
                .encodeToString((doubts.isEmpty() ? text : text.list(doubts, Cursor.Place::write)).toBytes());
    }

    /** Throws {@code MalformedException} or {@link IllegalArgumentException} unless it is a ticket for so many shards. */
    static Ticket parse(String text, int width) {
        return WireReader.whole(Base64.getUrlDecoder().decode(text), in -> read(in, width));
    }

    private static Ticket read(WireReader in, int width) {
        long member = in.i64();
        long founded = in.number();
        String cursor = in.string();
        boolean unsaved = in.bool();
        int batchSize = in.smallNumber();
        int events = in.smallNumber();
        long handedAt = in.i64();
        long lookedAt = in.i64();
        long wroteAt = 0;
        Pace.Delay delay = null;
        List<Lookout.Watch> watches = new ArrayList<>();
        for (Lookout.Watch watch : in.list(Roster.MOST_MEMBERS,
                each -> new Lookout.Watch(each.i64(), each.number(), each.i64(), each.bool()))) {
            if ((watch.id() & 1) == 1) {
                wroteAt = watch.id() == member ? watch.wroteAt() : wroteAt;
                watches.add(watch);
            } else {
                WireReader.require(watch.id() >>> 1 < width, "no such shard");
                delay = new Pace.Delay(new Pace.Mark((int) (watch.id() >>> 1), watch.wroteAt()), watch.since(),
                        watch.eventWaits());
            }
        }
        List<Cursor.Place> doubts = in.hasMore() ? in.list(width, Cursor.Place::read) : List.of();
        WireReader.require(doubts.stream().allMatch(place -> place.slot() < width), "no such shard");
        return new Ticket(member, wroteAt, founded, cursor, unsaved, batchSize, events, handedAt, delay, lookedAt,
                watches, doubts);
    }
}
