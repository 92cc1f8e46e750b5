package dev.hawser.lab.bench;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import java.util.BitSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the cluster has said about each stream, kept to judge what it says next. A stream takes a few numbers in one
 * array however many events it has, so that the collector has nothing to trace. Each check returns what is wrong, or
 * null. Thread-safe.
 */
final class Ledger {
    /** One append, over all its retries. */
    static final class Write {
        final int stream;
        final int sequence;
        final int bytes;
        final boolean conditional;
        /** The newest version that had been seen when it was first sent. */
        final int floor;
        private Reply.@Nullable Appended result;
        private boolean reportedNew;
        private boolean unknown;

        private Write(int stream, int sequence, int bytes, boolean conditional, int floor) {
            this.stream = stream;
            this.sequence = sequence;
            this.bytes = bytes;
            this.conditional = conditional;
            this.floor = floor;
        }
    }

    /** An acknowledged append. */
    record Receipt(int sequence, long version, String token) {}

    private static final int SENT = 0;
    private static final int ACKNOWLEDGED = 1;
    private static final int UNKNOWN = 2;
    private static final int NEWEST = 3;
    /** Sums that wrap: of the acknowledged versions, and of a hash of each (event, version) pair. */
    private static final int VERSION_SUM = 4;
    private static final int PAIR_SUM = 5;
    private static final int FIELDS = 6;
    static final int BYTES_A_STREAM = (FIELDS + 2) * Integer.BYTES;
    private static final int LOCKS = 1024;

    private final int[] state;
    private final @Nullable Write[] lastSent;
    private final @Nullable Receipt[] lastReceipt;
    private final Set<Long> unknown = ConcurrentHashMap.newKeySet();
    private final Object[] locks = Stream.generate(Object::new).limit(LOCKS).toArray();

    /** @param looksBack whether to remember each stream's last append */
    Ledger(int streams, boolean looksBack) {
        state = new int[streams * FIELDS];
        lastSent = new Write[looksBack ? streams : 0];
        lastReceipt = new Receipt[lastSent.length];
    }

    int streamCount() {
        return state.length / FIELDS;
    }

    Write begin(int stream, int bytes, boolean conditional) {
        synchronized (lock(stream)) {
            Write write = new Write(stream, ++state[stream * FIELDS + SENT], bytes, conditional, get(stream, NEWEST));
            if (lastSent.length > 0) {
                lastSent[stream] = write;
            }
            return write;
        }
    }

    @Nullable
    Write lastSent(int stream) {
        synchronized (lock(stream)) {
            return lastSent[stream];
        }
    }

    @Nullable
    Receipt lastReceipt(int stream) {
        synchronized (lock(stream)) {
            return lastReceipt[stream];
        }
    }

    /** The newest version known to be committed. */
    int newest(int stream) {
        synchronized (lock(stream)) {
            return get(stream, NEWEST);
        }
    }

    boolean touched(int stream) {
        synchronized (lock(stream)) {
            return get(stream, SENT) > 0;
        }
    }

    @Nullable
    String acknowledged(Write write, Reply.Appended reply) {
        int stream = write.stream;
        synchronized (lock(stream)) {
            if (write.reportedNew && !reply.duplicate()) {
                return "one event was reported as new twice";
            }
            write.reportedNew |= !reply.duplicate();
            if (write.result != null) {
                return write.result.version() == reply.version() && write.result.token().equals(reply.token())
                        ? null
                        : "a retry did not return the first result, version " + write.result.version();
            }
            write.result = reply;
            int at = stream * FIELDS;
            if (write.unknown) {
                state[at + UNKNOWN]--;
                unknown.remove(eventKey(stream, write.sequence));
            }
            state[at + ACKNOWLEDGED]++;
            state[at + VERSION_SUM] += (int) reply.version();
            state[at + PAIR_SUM] += pairHash(write.sequence, reply.version());
            if (lastReceipt.length > 0) {
                Receipt last = lastReceipt[stream];
                if (last == null || last.version() < reply.version()) {
                    lastReceipt[stream] = new Receipt(write.sequence, reply.version(), reply.token());
                }
            }
            return write.conditional && reply.version() != write.floor + 1L
                    ? "an append that expected version " + write.floor + " got version " + reply.version()
                    : saw(stream, write.floor + 1L, reply.version());
        }
    }

    @Nullable
    String failed(Write write, Reply.Failure failure) {
        synchronized (lock(write.stream)) {
            if (failure.code() == ErrorCode.OUTCOME_UNKNOWN && write.result == null && !write.unknown) {
                write.unknown = true;
                state[write.stream * FIELDS + UNKNOWN]++;
                unknown.add(eventKey(write.stream, write.sequence));
            }
            if (failure.code() == ErrorCode.VERSION_CONFLICT) {
                return write.conditional && write.result == null
                        ? saw(write.stream, write.floor + 1L, failure.version())
                        : "a version conflict for an append that had no expected version, or had succeeded";
            }
            return failure.code() == ErrorCode.ID_CONFLICT ? "an id conflict, though no id has two contents" : null;
        }
    }

    /** The cluster says that a stream has reached {@code version}, which has to be {@code least} or more. */
    @Nullable
    String saw(int stream, long least, long version) {
        synchronized (lock(stream)) {
            if (version < least) {
                return "version " + version + " where at least " + least + " was due";
            }
            if (version > get(stream, SENT)) {
                return "version " + version + " after only " + get(stream, SENT) + " appends";
            }
            state[stream * FIELDS + NEWEST] = Math.max(get(stream, NEWEST), (int) version);
            return null;
        }
    }

    /** With nothing in flight: the acknowledged versions must be 1, 2, 3..., but for gaps that unknown appends fill. */
    @Nullable
    String settle(int stream) {
        synchronized (lock(stream)) {
            long acknowledged = get(stream, ACKNOWLEDGED);
            long newest = get(stream, NEWEST);
            boolean whole = newest != acknowledged || get(stream, VERSION_SUM) == (int) (newest * (newest + 1) / 2);
            return whole && newest >= acknowledged && newest <= acknowledged + get(stream, UNKNOWN)
                    ? null
                    : "the versions of " + acknowledged + " acknowledged appends, up to " + newest + ", repeat or skip";
        }
    }

    /** Compares all of a stream's events, given in order, with what was acknowledged. */
    final class Recount {
        private final int stream;
        private final BitSet seen = new BitSet();
        private int count;
        private int pairSum;

        Recount(int stream) {
            this.stream = stream;
        }

        @Nullable
        String add(int sequence, long version) {
            if (seen.get(sequence)) {
                return "an event is there twice, the second time at version " + version;
            }
            seen.set(sequence);
            if (unknown.isEmpty() || !unknown.contains(eventKey(stream, sequence))) {
                count++;
                pairSum += pairHash(sequence, version);
            }
            return null;
        }

        @Nullable
        String finish() {
            synchronized (lock(stream)) {
                if (count != get(stream, ACKNOWLEDGED)) {
                    return count + " events are there, and " + get(stream, ACKNOWLEDGED) + " were acknowledged";
                }
                return pairSum == get(stream, PAIR_SUM) ? null : "events are not at their acknowledged versions";
            }
        }
    }

    private int get(int stream, int field) {
        return state[stream * FIELDS + field];
    }

    private Object lock(int stream) {
        return locks[stream % LOCKS];
    }

    private static long eventKey(int stream, int sequence) {
        return Payloads.mix((long) stream << 32 | sequence);
    }

    private static int pairHash(int sequence, long version) {
        return (int) Payloads.mix(version << 32 | sequence);
    }
}
