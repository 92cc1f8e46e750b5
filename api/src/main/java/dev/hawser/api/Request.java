package dev.hawser.api;

import dev.hawser.wire.MalformedException;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a client asks of a node. Each request carries its own credential, so one connection can serve many. */
public sealed interface Request {
    String key();

    /** Writes the request with {@code shown} in place of its key. */
    void write(WireWriter out, String shown);

    default void write(WireWriter out) {
        write(out, key());
    }

    /** Changes one shard of a tenant, at that shard's leader. It is safe to send again, since events have ids. */
    sealed interface Write extends Request {
        String tenant();

        /** One of its streams, which gives the shard. */
        String stream();

        List<StreamAppend> appends();

        default Guard guard() {
            return Guard.NONE;
        }

        /** Whether an event has a time of its own, which a cluster takes from level 4. */
        default boolean hasTimes() {
            return appends().stream().anyMatch(append -> EventTimes.any(append.events()));
        }
    }

    /** Answered by {@link Reply.Appended}. */
    record Append(String key, String tenant, String stream, long expectedVersion, List<Event> events, Guard guard)
            implements
                Write {
        public static final long ANY_VERSION = -1;

        public Append(String key, String tenant, String stream, long expectedVersion, List<Event> events) {
            this(key, tenant, stream, expectedVersion, events, Guard.NONE);
        }

        public Append guarded(Guard by) {
            return new Append(key, tenant, stream, expectedVersion, events, by);
        }

        @Override
        public List<StreamAppend> appends() {
            return List.of(new StreamAppend(stream, expectedVersion, events));
        }

        @Override
        public boolean hasTimes() {
            return EventTimes.any(events);
        }

        @Override
        public void write(WireWriter out, String shown) {
            guard.write(out).u8(hasTimes() ? 16 : 0).string(shown).string(tenant).string(stream)
                    .number(expectedVersion + 1)
                    .list(events, Event::writeWithTime);
        }

        private static Append read(WireReader in, boolean timed) {
            String key = in.string();
            int namesAt = in.position();
            String tenant = in.string();
            String stream = in.string();
            int nameBytes = in.position() - namesAt;
            Append append = new Append(key, tenant, stream, in.number() - 1, new EncodedEvents(in, nameBytes));
            WireReader.require(append.hasTimes() == timed, "an append's kind must say whether it has times");
            return append;
        }
    }

    /**
     * Answered by {@link Reply.Atomic}: appends to several streams of one shard, which are written all or none. One
     * without events only checks its stream's version.
     */
    record Atomic(String key, String tenant, List<StreamAppend> appends) implements Write {
        @Override
        public String stream() {
            return appends.get(0).stream();
        }

        @Override
        public void write(WireWriter out, String shown) {
            out.u8(17).string(shown).string(tenant).list(appends, StreamAppend::write);
        }
    }

    /**
     * Answered by {@link Reply.Batch}: appends that each succeed or fail alone, except that one is written only after
     * those before it on its stream. A client takes them for any of the tenant's shards, and a node for one.
     */
    record Batch(String key, String tenant, List<StreamAppend> appends, Guard guard) implements Write {
        public Batch(String key, String tenant, List<StreamAppend> appends) {
            this(key, tenant, appends, Guard.NONE);
        }

        public Batch guarded(Guard by) {
            return new Batch(key, tenant, appends, by);
        }

        @Override
        public String stream() {
            return appends.get(0).stream();
        }

        /** One of the appends, as a request of its own. */
        public Append item(int place) {
            StreamAppend item = appends.get(place);
            return new Append(key, tenant, item.stream(), item.expectedVersion(), item.events(), guard);
        }

        @Override
        public void write(WireWriter out, String shown) {
            guard.write(out).u8(18).string(shown).string(tenant).list(appends, StreamAppend::write);
        }
    }

    /**
     * Answered by {@link Reply.Erased}: removes every event of a stream, and closes it for good.
     *
     * @param order null until the client signs the request, as it sends it
     */
    record Erase(String key, String tenant, String stream, @Nullable EraseOrder order) implements Write {
        public Erase(String key, String tenant, String stream) {
            this(key, tenant, stream, null);
        }

        @Override
        public List<StreamAppend> appends() {
            return List.of();
        }

        @Override
        public void write(WireWriter out, String shown) {
            out.u8(21).string(shown).string(tenant).string(stream).optional(order, EraseOrder::write);
        }
    }

    /**
     * Answered by {@link Reply.Page}, at any replica. Without a token the read is linearizable.
     *
     * @param from the first version to return; 0 is the start, or the newest event when reading backward
     * @param id unless null, the page holds the event with this id, or none
     */
    record Read(String key, String tenant, String stream, long from, int limit, boolean backward,
            @Nullable String token, @Nullable String id) implements Request {
        /** No stream reaches this version, so a forward read from it gives an empty page. */
        public static final long PAST_THE_END = WireReader.MAX_NUMBER - 1;

        public Read {
            if (id != null && (from != 0 || limit != 1 || backward)) {
                throw new IllegalArgumentException("a read by id has no range");
            }
        }

        public Read(String key, String tenant, String stream, long from, int limit, boolean backward,
                @Nullable String token) {
            this(key, tenant, stream, from, limit, backward, token, null);
        }

        public static Read byId(String key, String tenant, String stream, String id, @Nullable String token) {
            return new Read(key, tenant, stream, 0, 1, false, token, id);
        }

        @Override
        public void write(WireWriter out, String shown) {
            out.u8(id == null ? 1 : 19).string(shown).string(tenant).string(stream);
            if (id == null) {
                out.number(from).number(limit).bool(backward);
            } else {
                out.string(id);
            }
            out.optional(token, (text, to) -> to.string(text));
        }
    }

    /**
     * Answered by {@link Reply.FeedPage}, at any replica: a shard's events after an index.
     *
     * @param tenant null for every tenant, which takes a credential for all of them
     * @param stream null for every stream
     * @param waitMillis how long to wait for new events when there are none. With 0 the read is linearizable, and so is
     *     any that ends with no events and no more.
     * @param seen the last entry that the reader has seen. A log that does not hold it is another history: the request
     *     is refused.
     * @param token a commit token of this shard, whose entry the log must hold
     * @param mostBytes unless it is 0, the page ends before the entry that would take it past about this size
     */
    record Feed(String key, @Nullable String tenant, @Nullable String stream, int shard, long after, int limit,
            int waitMillis, Anchor seen, FeedFilter filter, @Nullable String token, int mostBytes) implements Request {
        /** A wait that finds nothing proves that there was nothing until this long before its end. */
        public static final int PROOF_AGE_MILLIS = 1000;

        /** For a reader that has only an index. */
        public Feed(String key, @Nullable String tenant, @Nullable String stream, int shard, long after, int limit,
                int waitMillis) {
            this(key, tenant, stream, shard, after, limit, waitMillis, new Anchor(after, Anchor.UNKNOWN));
        }

        public Feed(String key, @Nullable String tenant, @Nullable String stream, int shard, long after, int limit,
                int waitMillis, Anchor seen) {
            this(key, tenant, stream, shard, after, limit, waitMillis, seen, FeedFilter.NONE, null);
        }

        public Feed(String key, @Nullable String tenant, @Nullable String stream, int shard, long after, int limit,
                int waitMillis, Anchor seen, FeedFilter filter, @Nullable String token) {
            this(key, tenant, stream, shard, after, limit, waitMillis, seen, filter, token, 0);
        }

        /** Whether it passes over no event of its shard. */
        public boolean wantsEveryEntry() {
            return tenant == null && filter.isEmpty();
        }

        public Feed withLimit(int events) {
            return new Feed(key, tenant, stream, shard, after, events, waitMillis, seen, filter, token, mostBytes);
        }

        @Override
        public void write(WireWriter out, String shown) {
            // Nodes of earlier releases know only the plain kind.
            boolean plain = filter.isEmpty() && token == null && mostBytes == 0;
            out.u8(plain ? 2 : 20).string(shown).optional(tenant, (text, to) -> to.string(text))
                    .optional(stream, (text, to) -> to.string(text))
                    .number(shard).number(after).number(limit).number(waitMillis);
            seen.write(out);
            if (!plain) {
                filter.write(out).optional(token, (text, to) -> to.string(text)).number(mostBytes);
            }
            Anchor.writeHistory(seen.history(), out);
        }

        private static Feed read(WireReader in, boolean plain) {
            Feed feed = new Feed(in.string(), in.optional(WireReader::string), in.optional(WireReader::string),
                    in.smallNumber(), in.number(), in.smallNumber(), in.smallNumber(), Anchor.read(in));
            FeedFilter filter = plain ? FeedFilter.NONE : FeedFilter.read(in);
            String token = plain ? null : in.optional(WireReader::string);
            int mostBytes = plain ? 0 : in.smallNumber();
            WireReader.require(plain || !filter.isEmpty() || token != null || mostBytes != 0,
                    "a plain feed has its own kind");
            return new Feed(feed.key, feed.tenant, feed.stream, feed.shard, feed.after, feed.limit, feed.waitMillis,
                    feed.seen.in(Anchor.readHistory(in)), filter, token, mostBytes);
        }
    }

    /** A question about one of a tenant's shards, for a credential that may read the tenant. */
    sealed interface OfShard extends Request {
        String tenant();

        int shard();
    }

    /**
     * Answered by {@link Reply.Streams}, at any replica: a tenant's streams on one shard. It is linearizable.
     *
     * @param after only names above this one; empty for the first page
     */
    record Streams(String key, String tenant, int shard, String prefix, String after, int limit) implements OfShard {
        @Override
        public void write(WireWriter out, String shown) {
            out.u8(8).string(shown).string(tenant).number(shard).string(prefix).string(after).number(limit);
        }
    }

    /** Answered by {@link Reply.Usage}, at any replica: a tenant's part of one shard. It is linearizable. */
    record Usage(String key, String tenant, int shard) implements OfShard {
        @Override
        public void write(WireWriter out, String shown) {
            out.u8(22).string(shown).string(tenant).number(shard);
        }
    }

    /** Answered by {@link Reply.History}, at any replica, for any credential. It is linearizable. */
    record History(String key, int shard) implements Request {
        @Override
        public void write(WireWriter out, String shown) {
            out.u8(24).string(shown).number(shard);
        }
    }

    /**
     * Answered by {@link Reply.Located}, at any node.
     *
     * @param provenTenants the size of the tree of tenants in which the client wants a proof; 0 for none
     */
    record Locate(String key, String tenant, int provenTenants) implements Request {
        public Locate(String key, String tenant) {
            this(key, tenant, 0);
        }

        @Override
        public void write(WireWriter out, String shown) {
            out.u8(3).string(shown).string(tenant).number(provenTenants);
        }
    }

    /** Answered by {@link Reply.Routes}: by a node on its own word, and by a client from what has been proved to it. */
    record Routes(String key) implements Request {
        /** Needs only the client certificate: routes name nodes and shards, and no tenant. */
        public static final Routes KEYLESS = new Routes("");

        @Override
        public void write(WireWriter out, String shown) {
            out.u8(4).string(shown);
        }
    }

    /** How a client learns whom to trust, before it shows anyone a credential or a tenant's name. */
    sealed interface Keyless extends Request {
        @Override
        default String key() {
            return "";
        }
    }

    /**
     * Answered by {@link Reply.RoutesProof}, at any node, even one that is cut off.
     *
     * @param knownMap the version of the map that the client has, or {@link #NOTHING}, when it needs the genesis too
     */
    record ProveRoutes(long knownMap) implements Keyless {
        public static final long NOTHING = -1;

        @Override
        public void write(WireWriter out, String shown) {
            out.u8(6).number(knownMap + 1);
        }
    }

    /** Answered by {@link Reply.Confirmation}, at any node whose directory is current. See {@link Lease}. */
    record Confirm(long knownMap) implements Keyless {
        @Override
        public void write(WireWriter out, String shown) {
            out.u8(7).number(knownMap);
        }
    }

    /** Answered by {@link Reply.Result} if the node can carry this client's bytes to another node's client port. */
    record AskTunnel(int node) implements Keyless {
        @Override
        public void write(WireWriter out, String shown) {
            out.u8(9).number(node);
        }
    }

    /** The same, and the rest of the connection after that reply is the tunnel. The key's payer pays for it. */
    record OpenTunnel(String key, int node) implements Request {
        @Override
        public void write(WireWriter out, String shown) {
            out.u8(10).string(shown).number(node);
        }
    }

    /** A named operation off the hot path, such as {@code status}. Answered by {@link Reply.Result}. */
    record Call(String key, String operation, byte[] body) implements Request {
        public static final String RECEIPT = "receipt";
        private static final List<String> QUERIES = List.of("status", "directory", "directory-version",
                "directory-mark", "roll-call", "genesis", "outcome", "tenants", "tenant-states", "key-delimiters",
                "rules", "rules-of-tenant", "rules-in-force", "directory-present",
                "removals", "access",
                "credentials",
                "audit", "next-keys", "fingerprint", "level-consent", "peer-hints", "bundle-memory", "old-removal",
                "recovery-copies",
                "recovery-directory", "recovery-directory-lacks", "recovery-node-orders", "wipe", "gone-through",
                "drop-caches", RECEIPT);
        private static final List<String> RECOVERY = List.of("status", "directory", "directory-version",
                "directory-mark", "roll-call", "genesis", "archived-recoveries", "archive-recoveries", "announce",
                "vouch", "fingerprint", "lost-disks", "peer-hints", "bundle-memory",
                "directory-present", "directory-position", "directory-fall-back", "recovery-copies",
                "recovery-directory",
                "recovery-directory-lacks", "recovery-node-orders", "recovery-accept-loss", "recovery-halt",
                "recovery-archived-orders",
                "recovery-archived-ends", "recovery-archived-purges", "recovery-found", "recovery-without-archive");

        /** Whether asking twice is the same as asking once, so that it may be sent again. */
        public boolean isQuery() {
            return QUERIES.contains(operation);
        }

        /**
         * Whether it is how an operator looks at, or mends, a cluster in which no majority can confirm anything. Such a
         * call carries no tenant's name or data.
         */
        public boolean isForRecovery() {
            return RECOVERY.contains(operation);
        }

        /** Whether it is a step in giving a node a new key. */
        public boolean isForEnrolling() {
            return operation.equals("next-keys") || operation.equals("install-keys") || operation.equals("warrant");
        }

        /** Asks for the receipt of the event with an id or, if that is null, with a version. */
        public static Call receipt(String key, String tenant, String stream, long version, @Nullable String id) {
            return new Call(key, RECEIPT, new WireWriter().string(tenant).string(stream).number(version)
                    .optional(id, (text, out) -> out.string(text)).toBytes());
        }

        @Override
        public void write(WireWriter out, String shown) {
            out.u8(5).string(shown).string(operation).bytes(body);
        }
    }

    static Request read(WireReader in) {
        Request request = readIfKnown(in);
        if (request == null) {
            throw new MalformedException("unknown request");
        }
        return request;
    }

    private static Write readSeveral(WireReader in, boolean atomic) {
        String key = in.string();
        int tenantAt = in.position();
        String tenant = in.string();
        int tenantBytes = in.position() - tenantAt;
        List<StreamAppend> appends = in.list(atomic ? Limits.APPEND_STREAMS : Limits.BATCH_APPENDS,
                item -> StreamAppend.read(item, tenantBytes));
        return atomic ? new Atomic(key, tenant, appends) : new Batch(key, tenant, appends);
    }

    private static Write readGuarded(WireReader in) {
        Guard guard = Guard.read(in);
        return switch (in.u8()) {
            case 0 -> Append.read(in, false).guarded(guard);
            case 16 -> Append.read(in, true).guarded(guard);
            case 18 -> ((Batch) readSeveral(in, false)).guarded(guard);
            default -> throw new MalformedException("only an append or a batch has a guard");
        };
    }

    /** Returns null for a kind that this release does not know. */
    static @Nullable Request readIfKnown(WireReader in) {
        return switch (in.u8()) {
            case 0 -> Append.read(in, false);
            case 1 -> new Read(in.string(), in.string(), in.string(), in.number(), in.smallNumber(), in.bool(),
                    in.optional(WireReader::string));
            case 2 -> Feed.read(in, true);
            case 3 -> new Locate(in.string(), in.string(), in.smallNumber());
            case 4 -> new Routes(in.string());
            case 5 -> new Call(in.string(), in.string(), in.bytes());
            case 6 -> new ProveRoutes(in.number() - 1);
            case 7 -> new Confirm(in.number());
            case 8 ->
                new Streams(in.string(), in.string(), in.smallNumber(), in.string(), in.string(), in.smallNumber());
            case 9 -> new AskTunnel(in.smallNumber());
            case 10 -> new OpenTunnel(in.string(), in.smallNumber());
            case 16 -> Append.read(in, true);
            case 17 -> readSeveral(in, true);
            case 18 -> readSeveral(in, false);
            case 19 -> Read.byId(in.string(), in.string(), in.string(), in.string(), in.optional(WireReader::string));
            case 20 -> Feed.read(in, false);
            case 21 -> new Erase(in.string(), in.string(), in.string(), in.optional(EraseOrder::read));
            case 22 -> new Usage(in.string(), in.string(), in.smallNumber());
            case Guard.KIND -> readGuarded(in);
            case 24 -> new History(in.string(), in.smallNumber());
            default -> null;
        };
    }
}
