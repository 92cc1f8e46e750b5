package dev.hawser.api;

import dev.hawser.wire.MalformedException;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;

/** A node's answer to a {@link Request}. */
public sealed interface Reply {
    void write(WireWriter out);

    /** Whether it answers an append, plain or atomic, whose events were all there already. */
    default boolean duplicate() {
        return false;
    }

    /**
     * All of the append's events are committed.
     *
     * @param version that of the last one
     * @param written how many of them this request added; those before them were already in the stream
     */
    record Appended(long version, String token, int written) implements Reply {
        @Override
        public boolean duplicate() {
            return written == 0;
        }

        @Override
        public void write(WireWriter out) {
            out.u8(0).number(version).string(token).number(written);
        }

        private static Appended read(WireReader in) {
            return new Appended(in.number(), in.string(), in.smallNumber());
        }
    }

    /**
     * All of an atomic append's events are committed, in one entry.
     *
     * @param versions for each stream in the request's order, that of its last event there, or the version that was checked
     * @param duplicate whether an earlier request wrote them
     */
    record Atomic(List<Long> versions, String token, boolean duplicate) implements Reply {
        @Override
        public void write(WireWriter out) {
            out.u8(17).bool(true).list(versions, (version, to) -> to.number(version)).string(token).bool(duplicate);
        }

        /** A conflict has the same kind: its streams, and then an ordinary failure. */
        private static Reply read(WireReader in, UnaryOperator<Failure> unknown) {
            if (in.bool()) {
                return new Atomic(in.list(Limits.APPEND_STREAMS, WireReader::number), in.string(), in.bool());
            }
            List<StreamHead> conflicts = in.list(Limits.APPEND_STREAMS, StreamHead::read);
            WireReader.require(!conflicts.isEmpty() && in.u8() == 6, "not a conflict");
            Failure failure = Failure.read(in, unknown);
            return new Failure(failure.code, failure.message, failure.tryNode, failure.version, conflicts);
        }
    }

    /**
     * A stream's removal has committed.
     *
     * @param token makes a later read find the stream erased
     * @param hadEvents false if the stream was empty, or already erased
     * @param duplicate whether it was already erased
     */
    record Erased(String token, boolean hadEvents, boolean duplicate) implements Reply {
        @Override
        public void write(WireWriter out) {
            out.u8(21).string(token).bool(hadEvents).bool(duplicate);
        }
    }

    /** For each append of a batch, in its order, an {@link Appended} or a {@link Failure}. */
    record Batch(List<Reply> results) implements Reply {
        /** Whether every append is committed. */
        public boolean succeeded() {
            return results.stream().allMatch(Appended.class::isInstance);
        }

        @Override
        public void write(WireWriter out) {
            out.u8(18).list(results, Reply::write);
        }

        private static Reply readResult(WireReader in, UnaryOperator<Failure> unknown) {
            return switch (in.u8()) {
                case 0 -> Appended.read(in);
                case 6 -> Failure.read(in, unknown);
                default -> throw new MalformedException("not the result of an append");
            };
        }
    }

    /**
     * Part of a stream.
     *
     * @param next the version that the next page starts at, or 0 at the end
     * @param head the stream's newest version as this replica saw it
     * @param token makes a later read see at least what this one saw
     * @param firstKept 0, unless the read would have had earlier events if they had not expired. Then it is the oldest version
     *     that is kept, which is one past {@code head} if none is.
     */
    record Page(List<StoredEvent> events, long next, long head, String token, int servedBy,
            long firstKept) implements Reply {
        public Page(List<StoredEvent> events, long next, long head, String token, int servedBy) {
            this(events, next, head, token, servedBy, 0);
        }

        @Override
        public void write(WireWriter out) {
            if (firstKept != 0) {
                Failure.OF_GAPS_TO_OLD_CLIENTS.write(out);
                out.bool(false).number(firstKept);
            }
            out.u8(1).list(events, StoredEvent::write).number(next).number(head).string(token).number(servedBy);
            EventTimes.write(events, out);
        }

        private static Page read(WireReader in, int most, long firstKept) {
            Page page = new Page(in.list(most, StoredEvent::read), in.number(), in.number(), in.string(),
                    in.smallNumber());
            return new Page(EventTimes.read(page.events, in), page.next, page.head, page.token, page.servedBy,
                    firstKept);
        }
    }

    /**
     * Part of one shard's feed. It holds whole appends, so it can exceed the limit by the rest of the last one.
     *
     * @param through the index to continue after
     * @param more whether committed entries follow it
     * @param anchors in log order, the entries at which a reader of this page may stop
     * @param history the {@linkplain Anchor#history history} of them all
     * @param breaks in order, the places in {@code events} at which another append begins within one entry.
     * @param gaps in log order, the removed events that it has passed
     * @param ranks for a feed by time, from level 5: each event's number among the feed's events in its entry, counting those that
     *     are removed or that the times leave out. Otherwise empty.
     */
    record FeedPage(List<StoredEvent> events, long through, boolean more, List<Anchor> anchors,
            int history, List<Integer> breaks, List<Gap> gaps, List<Integer> ranks) implements Reply {
        public FeedPage {
            for (Anchor anchor : anchors) {
                if (anchor.history() != Anchor.UNKNOWN) {
                    throw new IllegalArgumentException("a page names its anchors' history once");
                }
            }
        }

        public FeedPage(List<StoredEvent> events, long through, boolean more, List<Anchor> anchors, int history,
                List<Integer> breaks, List<Gap> gaps) {
            this(events, through, more, anchors, history, breaks, gaps, List.of());
        }

        public FeedPage(List<StoredEvent> events, long through, boolean more, List<Anchor> anchors, int history,
                List<Integer> breaks) {
            this(events, through, more, anchors, history, breaks, List.of());
        }

        public FeedPage(List<StoredEvent> events, long through, boolean more, List<Anchor> anchors, int history) {
            this(events, through, more, anchors, history, List.of());
        }

        public FeedPage(List<StoredEvent> events, long through, boolean more, List<Anchor> anchors) {
            this(events, through, more, anchors, Anchor.UNKNOWN);
        }

        public FeedPage(List<StoredEvent> events, long through, boolean more) {
            this(events, through, more, List.of());
        }

        public FeedPage in(int ofHistory) {
            return new FeedPage(events, through, more, anchors, ofHistory, breaks, gaps, ranks);
        }

        /** With only the events at some places. What lies outside {@code after} and {@code end} has no gap in it. */
        public FeedPage part(IntPredicate keeps, long after, long end, boolean goesOn) {
            List<StoredEvent> kept = new ArrayList<>();
            List<Integer> keptBreaks = new ArrayList<>();
            List<Integer> keptRanks = new ArrayList<>();
            boolean ended = false;
            for (int place = 0; place < events.size(); place++) {
                if (keeps.test(place)) {
                    if (ended && !kept.isEmpty() && kept.get(kept.size() - 1).index() == events.get(place).index()) {
                        keptBreaks.add(kept.size());
                    }
                    kept.add(events.get(place));
                    if (!ranks.isEmpty()) {
                        keptRanks.add(ranks.get(place));
                    }
                    ended = false;
                }
                ended |= !breaks.isEmpty() && endsAppend(place);
            }
            return new FeedPage(kept, end, goesOn, anchors, history, keptBreaks,
                    gaps.stream().filter(gap -> gap.index() > after && gap.index() <= end).toList(), keptRanks);
        }

        /** Whether the event at this place is the page's last of its entry. */
        public boolean endsEntry(int place) {
            return place + 1 == events.size() || events.get(place + 1).index() != events.get(place).index();
        }

        /** Whether it is the page's last of its append. */
        public boolean endsAppend(int place) {
            return endsEntry(place) || Collections.binarySearch(breaks, place + 1) >= 0;
        }

        /** The entry at an index. Its fingerprint is unknown unless it is one of the anchors. */
        public Anchor anchorAt(long index) {
            Anchor unknown = new Anchor(index, Anchor.UNKNOWN);
            int at = Collections.binarySearch(anchors, unknown, Comparator.comparingLong(Anchor::index));
            return at < 0 || index == 0 ? unknown : anchors.get(at).in(history);
        }

        @Override
        public void write(WireWriter out) {
            if (!gaps.isEmpty()) {
                Failure.OF_GAPS_TO_OLD_CLIENTS.write(out);
                out.bool(true).list(gaps, Gap::write);
            }
            out.u8(2).list(events, StoredEvent::write).number(through).bool(more).list(anchors, Anchor::write);
            if (!ranks.isEmpty()) {
                EventTimes.writeAll(events, out.number(Integer.toUnsignedLong(history)).numbers(breaks));
                out.numbers(ranks);
            } else if (EventTimes.anyStored(events)) {
                EventTimes.write(events, out.number(Integer.toUnsignedLong(history)).numbers(breaks));
            } else if (!breaks.isEmpty()) {
                out.number(Integer.toUnsignedLong(history)).numbers(breaks);
            } else {
                Anchor.writeHistory(history, out);
            }
        }

        private static FeedPage read(WireReader in, int most, List<Gap> gaps) {
            FeedPage page = new FeedPage(in.list(most, StoredEvent::read), in.number(), in.bool(),
                    in.list(most, Anchor::read), Anchor.readHistory(in), List.of(), gaps);
            if (!in.hasMore()) {
                return page;
            }
            List<Integer> breaks = in.numbers(most);
            WireReader.require(!breaks.isEmpty() || in.hasMore(), "an empty list of breaks is left out");
            List<StoredEvent> events = EventTimes.read(page.events, in);
            boolean ranked = in.hasMore();
            List<Integer> ranks = ranked ? in.numbers(most) : List.of();
            WireReader.require(!ranked || (!ranks.isEmpty() && ranks.size() == events.size()), "a rank for each event");
            return new FeedPage(events, page.through, page.more, page.anchors, page.history, breaks, gaps, ranks);
        }
    }

    /** Some of a tenant's streams on one shard, {@linkplain StreamHead#BY_NAME by name}, and whether others follow. */
    record Streams(List<StreamHead> streams, boolean more) implements Reply {
        @Override
        public void write(WireWriter out) {
            out.u8(9).list(streams, StreamHead::write).bool(more);
        }

        private static Streams read(WireReader in) {
            Streams page = new Streams(in.list(Limits.PAGE_EVENTS, StreamHead::read), in.bool());
            WireReader.require(!page.more || !page.streams.isEmpty(), "an empty page has more");
            return page;
        }
    }

    /** The events and bytes that a tenant has appended to one shard, and those of them that are still kept. */
    record Usage(long events, long bytes, long storedEvents, long storedBytes) implements Reply {
        @Override
        public void write(WireWriter out) {
            out.u8(22).number(events).number(bytes).number(storedEvents).number(storedBytes);
        }
    }

    /**
     * Which restores and recoveries a shard has been through, as {@link Anchor#history}, and which recoveries the directory has.
     *
     * @param guards whether the node knows that the cluster takes a {@link Guard}
     * @param parts of the committed log, oldest first. All its members were down between each and the next, and may have been put back.
     */
    record History(int name, int directory, boolean guards, List<Part> parts) implements Reply {
        private static final int MOST_PARTS = 64;

        /** Its {@code guard} is for {@link Guard#history}, while this is the last part. */
        public record Part(int guard, long through) {
            public void write(WireWriter out) {
                out.number(Integer.toUnsignedLong(guard)).number(through);
            }

            public static Part read(WireReader in) {
                return new Part(Anchor.readBits(in), in.number());
            }
        }

        /** Of a log that has one part, and no entry. */
        public History(int name, int directory, boolean guards) {
            this(name, directory, guards, List.of(new Part(name, 0)));
        }

        public Part last() {
            return parts.get(parts.size() - 1);
        }

        private static History read(WireReader in) {
            History history = new History(Anchor.readBits(in), Anchor.readBits(in), in.bool(),
                    in.list(MOST_PARTS, Part::read));
            WireReader.require(!history.parts.isEmpty(), "a log has a part");
            return history;
        }

        @Override
        public void write(WireWriter out) {
            out.u8(24).number(Integer.toUnsignedLong(name)).number(Integer.toUnsignedLong(directory)).bool(guards)
                    .list(parts, Part::write);
        }
    }

    /**
     * Where a tenant lives. This never changes.
     *
     * @param proof empty unless one was asked for, and the node can give it
     */
    record Located(ShardRange shards, byte[] proof) implements Reply {
        /**
        * Takes the place of the kind if the tenant has a key delimiter. A client from before format 4 ignores what follows
        * it, and so gives its caller this in place of a wrong shard. It is part of the protocol, and cannot be reworded.
        */
        private static final Failure TO_OLD_CLIENTS = Failure.of(ErrorCode.BAD_REQUEST,
                "the tenant has a key delimiter, which this client is too old to know of; upgrade the client, or use HTTPS");

        public Located(ShardRange shards) {
            this(shards, new byte[0]);
        }

        @Override
        public void write(WireWriter out) {
            if (shards.keyDelimiter().isEmpty()) {
                out.u8(3);
            } else {
                TO_OLD_CLIENTS.write(out);
            }
            shards.write(out);
            out.bytes(proof);
        }

        private static Located read(WireReader in, boolean delimited) {
            Located located = new Located(ShardRange.read(in), in.bytes());
            WireReader.require(located.shards.keyDelimiter().isEmpty() != delimited, "the wrong kind for this range");
            return located;
        }
    }

    /** The encoded proof of the cluster's map, from its id on. */
    record RoutesProof(byte[] proof) implements Reply {
        @Override
        public void write(WireWriter out) {
            out.u8(7).bytes(proof);
        }
    }

    /** The lowest key rank of a node, or the lowest generation of a shard, that is still in force. */
    record Floor(int subject, long lowest) {
        void write(WireWriter out) {
            out.number(subject).number(lowest);
        }

        static Floor read(WireReader in) {
            return new Floor(in.smallNumber(), in.number());
        }
    }

    /**
     * A node's word that it knows of no retirement beyond those in the client's map and those listed here.
     *
     * @param provableMap the version of the newest map that the node can prove
     * @param keys by node
     * @param generations by shard, counting the directory as 0 and shard 0 as 1
     */
    record Confirmation(long provableMap, List<Floor> keys, List<Floor> generations) implements Reply {
        @Override
        public void write(WireWriter out) {
            out.u8(8).number(provableMap).list(keys, Floor::write).list(generations, Floor::write);
        }
    }

    /** A node. Its certificates with a key rank below {@code keyFloor} are retired. */
    record NodeRoute(int id, String address, long keyFloor) {
        /** False once the node has been removed. */
        public boolean isMember() {
            return keyFloor < KeyRank.NONE_VALID;
        }

        public void write(WireWriter out) {
            out.number(id).string(address).number(keyFloor);
        }

        public static NodeRoute read(WireReader in) {
            return new NodeRoute(in.smallNumber(), in.string(), in.number());
        }
    }

    /** The nodes, and each shard's members, with the likely leader first. */
    record Routes(long version, List<NodeRoute> nodes, List<List<Integer>> shards) implements Reply {
        @Override
        public void write(WireWriter out) {
            out.u8(4).number(version).list(nodes, NodeRoute::write)
                    .list(shards, (members, to) -> to.numbers(members));
        }
    }

    /** The outcome of a {@link Request.Call}. */
    record Result(byte[] body) implements Reply {
        @Override
        public void write(WireWriter out) {
            out.u8(5).bytes(body);
        }
    }

    /**
     * A refusal.
     *
     * @param tryNode a node more likely to serve the request, or 0
     * @param version the stream's version for {@code VERSION_CONFLICT}; the node's routing version for
     *     {@code MISROUTED}; for {@code OVERLOADED}, 1 if it is only {@linkplain #isBurst a burst}; for
     *     {@code UNAVAILABLE}, 1 if it is {@linkplain #isOfTheArchive of the archive}; for {@code ERASED}, the stream's oldest kept
     *     version if only earlier ones have expired
     * @param conflicts for the {@code VERSION_CONFLICT} of an atomic append, each stream that was at another version than
     *     expected, with that version. {@code version} is then the first one's.
     */
    record Failure(ErrorCode code, String message, int tryNode, long version,
            List<StreamHead> conflicts) implements Reply {
        /** Clients know it by these words. They try the other nodes, which in the middle of an upgrade may be newer. */
        public static final Failure UNKNOWN_REQUEST = of(ErrorCode.UNAVAILABLE,
                "the request is newer than this node's release of Hawser, so nothing was done; upgrade the nodes");
        /** Clients know it by these words from the erasure of one stream. */
        public static final Failure TENANT_DELETED = of(ErrorCode.ERASED, "the tenant has been deleted");
        public static final Failure SKIPPED = of(ErrorCode.SKIPPED,
                "not written, because an earlier append to its stream in this batch did not succeed");

        /**
         * Comes before a page that lacks removed events. A client from before format 4 ignores what follows it, and so gives its
         * caller this in place of a silent gap. It is part of the protocol, and cannot be reworded.
         */
        private static final Failure OF_GAPS_TO_OLD_CLIENTS = of(ErrorCode.BAD_REQUEST,
                "events here are erased or have expired, which this client is too old to report; upgrade the client, or use HTTPS");

        public Failure(ErrorCode code, String message, int tryNode, long version) {
            this(code, message, tryNode, version, List.of());
        }

        public static Failure ofConflicts(String message, List<StreamHead> conflicts) {
            return new Failure(ErrorCode.VERSION_CONFLICT, message, 0, conflicts.get(0).version(), conflicts);
        }

        public static Failure of(ErrorCode code, String message) {
            return new Failure(code, message, 0, 0);
        }

        /** For a writer that holds a {@link Guard}. */
        public static Failure ofAnotherDirectory() {
            return of(ErrorCode.LOST_IN_RESTORE,
                    "the directory has been recovered since this writer began, which may have lost a tenant and its events");
        }

        /** The same for a shard. */
        public static Failure ofAnotherHistory(int shard) {
            return of(ErrorCode.LOST_IN_RESTORE, "shard " + shard
                    + " has been through a restore or a recovery, which may have lost what this writer stored before");
        }

        /** For {@link Guard#ofName}. Its version is the name that the shard's history has. */
        public static Failure ofHistory(int name) {
            return new Failure(ErrorCode.LOST_IN_RESTORE,
                    "the shard is not in the history that the request names, so nothing was written", 0,
                    Integer.toUnsignedLong(name));
        }

        public boolean namesHistory() {
            return equals(ofHistory((int) version));
        }

        public static Failure burst(String message) {
            return new Failure(ErrorCode.OVERLOADED, message, 0, 1);
        }

        public static Failure ofTheArchive(String message) {
            return new Failure(ErrorCode.UNAVAILABLE, message, 0, 1);
        }

        /** Whether this request needs an archive that fails, so that the shard may well serve others. */
        public boolean isOfTheArchive() {
            return code == ErrorCode.UNAVAILABLE && version > 0;
        }

        /** Whether the node expects to have room soon, so that a client asks it again instead of telling its caller. */
        public boolean isBurst() {
            return code == ErrorCode.OVERLOADED && version > 0;
        }

        @Override
        public void write(WireWriter out) {
            if (!conflicts.isEmpty()) {
                out.u8(17).bool(false).list(conflicts, StreamHead::write);
            }
            out.u8(6).u8(code.ordinal()).u8(code.fallback().ordinal()).string(message).number(tryNode).number(version);
        }

        private static Failure read(WireReader in, UnaryOperator<Failure> unknown) {
            int code = in.u8();
            int fallback = in.u8();
            if (code < ErrorCode.ALL.size()) {
                WireReader.require(fallback == ErrorCode.ALL.get(code).fallback().ordinal(), "wrong fallback code");
                return new Failure(ErrorCode.ALL.get(code), in.string(), in.smallNumber(), in.number());
            }
            ErrorCode taken = fallback == ErrorCode.BAD_REQUEST.ordinal() || fallback == ErrorCode.UNAVAILABLE.ordinal()
                    ? ErrorCode.ALL.get(fallback)
                    : ErrorCode.OUTCOME_UNKNOWN;
            return unknown.apply(of(taken, in.string() + " (error " + code + ", which is newer than this client)"));
        }
    }

    private static Reply readWithGaps(WireReader in, int most) {
        if (in.bool()) {
            List<Gap> gaps = in.list(most, Gap::read);
            WireReader.require(!gaps.isEmpty() && in.u8() == 2, "not a feed's page with gaps");
            return FeedPage.read(in, most, gaps);
        }
        long firstKept = in.number();
        WireReader.require(firstKept != 0 && in.u8() == 1, "not a page that follows expired events");
        return Page.read(in, most, firstKept);
    }

    /** Refuses a kind or an error code that this release does not know. */
    static Reply read(WireReader in) {
        return read(in, standIn -> {
            throw new MalformedException(standIn.message());
        });
    }

    /** For a kind or an error code of a later release, {@code unknown} is given a failure that is safe to take it for. */
    static Reply read(WireReader in, UnaryOperator<Failure> unknown) {
        int many = 1 << 20;
        return switch (in.u8()) {
            case 0 -> Appended.read(in);
            case 1 -> Page.read(in, many, 0);
            case 2 -> FeedPage.read(in, many, List.of());
            case 3 -> Located.read(in, false);
            case 4 ->
                new Routes(in.number(), in.list(many, NodeRoute::read), in.list(many, from -> from.numbers(many)));
            case 5 -> new Result(in.bytes());
            case 6 -> {
                Failure failure = Failure.read(in, unknown);
                if (failure.equals(Failure.OF_GAPS_TO_OLD_CLIENTS)) {
                    yield readWithGaps(in, many);
                }
                yield failure.equals(Located.TO_OLD_CLIENTS) ? Located.read(in, true) : failure;
            }
            case 7 -> new RoutesProof(in.bytes());
            case 8 -> new Confirmation(in.number(), in.list(many, Floor::read), in.list(many, Floor::read));
            case 9 -> Streams.read(in);
            case 17 -> Atomic.read(in, unknown);
            case 18 -> new Batch(in.list(Limits.BATCH_APPENDS, from -> Batch.readResult(from, unknown)));
            case 21 -> new Erased(in.string(), in.bool(), in.bool());
            case 22 -> new Usage(in.number(), in.number(), in.number(), in.number());
            case 24 -> History.read(in);
            default -> unknown.apply(Failure.of(ErrorCode.OUTCOME_UNKNOWN,
                    "the node sent a kind of reply that is newer than this client"));
        };
    }
}
