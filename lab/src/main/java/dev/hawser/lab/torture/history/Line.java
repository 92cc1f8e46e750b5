package dev.hawser.lab.torture.history;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.ShardRange;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One line of a history: something that a client or an operator did, and what it saw. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "line")
public sealed interface Line {
    /** The token in every acknowledgement and page that a retired key invents. */
    String FORGED_TOKEN = "forged";

    /** A load process begins. */
    record Start(int source, long at, String cluster, long seed) implements Line {}

    /** It has finished its audit. A history without this line was cut short. */
    record End(int source, long at) implements Line {}

    record Tenant(String name, ShardRange shards) implements Line {}

    /**
     * One attempt to append.
     *
     * @param version that of the last event, or the stream's in a version conflict
     * @param skipped how many of the first events were already there, if the reply says that it wrote the others
     */
    record Append(Call call, StreamName stream, long expected, List<Item> items, long version, boolean duplicate,
            int skipped, @Nullable String token) implements Line {
        public boolean mayHaveWritten() {
            return call.ok() || call.failedWith(ErrorCode.OUTCOME_UNKNOWN);
        }

        public Append withUnknownOutcome() {
            return new Append(new Call(call.source(), call.start(), call.end(), call.via(), call.node(),
                    ErrorCode.OUTCOME_UNKNOWN.code(), null), stream, expected, items, 0, false, 0, null);
        }

        /** The events that an acknowledgement says were written by this attempt. They end at {@code version}. */
        public List<Item> written() {
            return duplicate ? List.of() : items.subList(Math.clamp(skipped, 0, items.size() - 1), items.size());
        }
    }

    /** One stream's event in a transfer: its version, the money that it adds, and the balance that its writer worked out. */
    record Leg(String stream, long version, long amount, long balance) {}

    /** One attempt at an atomic append of these events, which share an id. {@code versions} are those of its reply. */
    record Transfer(Call call, String bank, String id, List<Leg> legs, List<Long> versions, boolean duplicate,
            @Nullable String token) implements Line {}

    /** The next whole append that one reader of a bank's feed has found. */
    record Posted(String bank, String reader, String id, List<Leg> legs) implements Line {}

    /** That reader has reached the end of the feed, after the last transfer was answered. */
    record Closed(String bank, String reader) implements Line {}

    /** A read of one leg's stream, with the token of a page that showed the other leg. */
    record Counterpart(Call call, String stream, long version, long head) implements Line {}

    /** One step in the life of a stream that has one event, and may be removed. */
    record Removal(Call call, StreamName stream, Act act) implements Line {
        public enum Act {
            /** An erasure, its tenant's deletion, or the retention that it falls under */
            ORDER, HOLD, RELEASE,
            /** A fresh read, which is {@link Call#OK} only if it gave the event */
            READ,
            /** A file had the event's bytes after this call of {@code archive purge}. */
            FOUND
        }
    }

    record Query(long from, int limit, boolean backward, @Nullable String token) {}

    record Page(List<Seen> events, long head, long next, String token) {}

    record Read(Call call, StreamName stream, Query query, @Nullable Page page) implements Line {}

    /** An event that a batch has put after another of its stream, and that is sent in no other way. */
    record Follows(StreamName stream, String earlierId, String id) implements Line {}

    /**
     * An answered read by id.
     *
     * @param due whether the event was acknowledged before the call, which has its token or none
     */
    record Lookup(Call call, StreamName stream, String id, boolean due, @Nullable Seen event) implements Line {}

    /** The streams of the tenants whose names start so, or only those of this name. */
    record Scope(String tenants, @Nullable String stream) {
        public boolean contains(StreamName name) {
            return name.tenant().startsWith(tenants) && (stream == null || stream.equals(name.name()));
        }
    }

    /**
     * The next page for one reader, who began at the feed's start.
     *
     * @param complete whether the reply said that nothing more was committed
     */
    record Feed(Call call, String reader, Scope scope, List<Seen> events, boolean complete) implements Line {}

    /** A filtered feed gave other versions of a stream than its filter picks from the whole feed. Those that end an append are negated. */
    record WrongSelection(String feed, String stream, List<Long> expected, List<Long> got) implements Line {}

    /** A load or a save of a named position: the state that it gave, or that a failed save would have made. */
    record Position(Call call, String name, boolean saves, long version, @Nullable String cursor) implements Line {}

    /** A stale reader's save, with no version, of a cursor that the position is known to have passed. */
    record Rewind(Call call, String name, String cursor) implements Line {}

    /** A batch that one of a group's workers has handled, and has yet to save. */
    record Handled(Call call, String tenant, String group, List<Seen> events) implements Line {}

    /** A save by a worker whose batch another has saved meanwhile. */
    record LateSave(long at, String group, boolean taken) implements Line {}

    /** A stream in an export: its last version, and the digest of all its events. */
    record Exported(long through, long digest) {
        public static final Exported NOTHING = new Exported(0, 0);
    }

    /** An export, and why it did not verify offline, if it did not. */
    record Export(Call call, String tenant, Map<String, Exported> streams, @Nullable String problem) implements Line {}

    /** A receipt, and why it did not verify offline, if it did not. */
    record Receipt(Call call, StreamName stream, Seen event, @Nullable String problem) implements Line {}

    enum Trespass {
        OTHER_TENANT, GUESSED_TENANT, ALL_TENANTS, OTHER_TENANTS_TOKEN, EDITED_TOKEN, READ_ONLY_KEY, REVOKED_KEY
    }

    /**
     * A request that must be refused.
     *
     * @param request its kind, such as {@code read}
     * @param tenant the name in it
     * @param credential the id of its key
     */
    record Probe(Call call, Trespass trespass, String request, String tenant, String credential) implements Line {}

    /** A revocation has returned, and said that no node can honour the key. */
    record Revoked(int source, long at, String credential) implements Line {}

    /**
     * A tenant was frozen, and then unfrozen.
     *
     * @param start before the first command began
     * @param holds after it returned
     * @param lifting before the second began
     * @param end after that returned
     */
    record Freeze(String tenant, long start, long holds, long lifting, long end) implements Line {}

    /** A tenant's request that reached a node's old key after the command that retired it had returned. */
    record Overheard(long at, int node, Call.Via via, String request) implements Line {}

    /** A liar has ended: how many requests it passed on to the real node, and how many it answered falsely. */
    record Liar(int node, long relayed, long lies) implements Line {}

    /** Frames were forged with a stopped node's keys: how many were sent, and how many its peers counted as rejected. */
    record Forged(int node, long sent, long rejected) implements Line {}

    /** One step of the fault schedule: a fault, or several at once. */
    record Fault(long start, long end, List<String> kinds, String detail) implements Line {}

    /**
     * A time in which only planned work was under way, such as a move. The next fault waits for every call that began in it.
     *
     * @param https the nodes whose HTTPS callers it must not disturb either
     * @param deposed whether some leader may have lost its place without handing over
     * @param evicting whether a leader was being cut off, and not every member had heard
     */
    record Planned(long start, long end, String work, Set<Integer> https, boolean deposed,
            boolean evicting) implements Line {}

    /**
     * A time in which the machine had nothing to spare, by the rig's own measure.
     *
     * @param fromOutside other programs had taken much of its cores, or it or its disk stood still
     */
    record Crowded(long start, long end, boolean fromOutside) implements Line {}

    /** Some links between nodes held their frames back, each for up to {@code delayMillis}. */
    record Hold(long start, long end, long delayMillis) implements Line {}

    /** A time in which some answers cannot honestly be given. */
    record Fence(Kind kind, long start, long end, Set<Integer> nodes) implements Line {
        /** How long a node that is cut off may go on showing data. */
        public static final long ALONE_MICROS = 30_000_000;

        public enum Kind {
            /** The nodes are a minority of every shard, and cut off from the rest. */
            MINORITY,
            /** The nodes' removal has completed. */
            REMOVED,
            /** The nodes are a majority of every shard, and none of their syncs returns. */
            NO_SYNC
        }
    }

    /** One replica's own copy of a stream, read up to a version. */
    record Copy(int node, StreamName stream, long through, long digest) implements Line {}

    /** The hash that one replica's chain has at a committed index. */
    record Chain(int node, int shard, long index, String hash) implements Line {}

    /** A committed entry in one replica's log whose key that log had already retired. */
    record LateSeal(int node, int shard, long index, int signer, long rank, long floor) implements Line {}

    /** Something that a healed cluster must do, and did not do in time; or a node that ended by itself. */
    record Stuck(long at, String what) implements Line {}
}
