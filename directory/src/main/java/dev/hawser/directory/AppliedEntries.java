package dev.hawser.directory;

import dev.hawser.directory.accounts.WordRows;
import dev.hawser.peer.gate.Rejection;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.quorum.CheckpointBody;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The chain of entries that a copy of the directory has applied, and which may follow it. One thread adds; any thread reads. */
final class AppliedEntries {
    /** Each entry's position, from index 0. */
    private final WordRows rows = new WordRows(5);
    private volatile LogPosition last;
    private volatile LogPosition pinned;

    AppliedEntries(LogPosition origin) {
        last = origin;
        pinned = origin;
        add(origin);
    }

    void add(LogPosition next) {
        Hash hash = next.hash();
        rows.add(next.term(), hash.a(), hash.b(), hash.c(), hash.d());
        last = next;
    }

    LogPosition last() {
        return last;
    }

    @Nullable
    LogPosition at(long index) {
        return index > last.index() ? null : get((int) index);
    }

    private LogPosition get(int index) {
        return new LogPosition(rows.get(index, 0), index,
                new Hash(rows.get(index, 1), rows.get(index, 2), rows.get(index, 3), rows.get(index, 4)));
    }

    void pin(LogPosition known) {
        pinned = known;
    }

    LogPosition pinned() {
        return pinned;
    }

    boolean hasReachedPin() {
        // In this order, since the pin may move up behind the copy.
        return pinned.index() <= last.index();
    }

    /** Whether the entries are consecutive, and have all been applied. */
    boolean holds(List<Entry> entries) {
        long first = entries.getFirst().index();
        return IntStream.range(0, entries.size())
                .allMatch(step -> first > 0 && entries.get(step).position().equals(at(first + step)));
    }

    /** Why the entries cannot come next and end at that checkpoint, or null. */
    @Nullable
    Rejection check(List<Entry> entries, CheckpointBody end) {
        LogPosition before = last;
        for (Entry entry : entries) {
            if (entry.shard() != Shards.DIRECTORY) {
                return Rejection.WRONG_SHARD;
            }
            if (!entry.follows(before) || (entry.index() == pinned.index() && !entry.position().equals(pinned))) {
                return Rejection.BROKEN_CHAIN;
            }
            before = entry.position();
        }
        if (end.shard() != Shards.DIRECTORY) {
            return Rejection.WRONG_SHARD;
        }
        return end.position().equals(before) ? null : Rejection.BROKEN_CHAIN;
    }

    /** Returns a writer of these as they are now, for a base. */
    Consumer<WireWriter> capture() {
        long count = last.index();
        return out -> {
            out.number(count);
            LongStream.rangeClosed(1, count).forEach(index -> get((int) index).write(out));
        };
    }

    void load(WireReader in) {
        for (int left = in.smallNumber(); left > 0; left--) {
            add(LogPosition.read(in));
        }
        WireReader.require(!hasReachedPin() || pinned.equals(at(pinned.index())), "it is of another history");
    }
}
