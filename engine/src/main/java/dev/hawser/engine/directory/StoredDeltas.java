package dev.hawser.engine.directory;

import dev.hawser.directory.Directory;
import dev.hawser.engine.loop.Loop;
import dev.hawser.peer.message.Delta;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.log.ControlEntry;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.quorum.RecoveryRecord;
import dev.hawser.storage.Store;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/** Which of the store's notes holds each of the directory's deltas. The loop adds; any thread reads. */
final class StoredDeltas {
    /** A note's number, and the first index of its delta. */
    record Note(int number, long first) {}

    private final Loop loop;
    private final NoteRepairs repairs;
    /** By the delta's last index. */
    final NavigableMap<Long, Note> notes = new ConcurrentSkipListMap<>();

    private long newestControl;
    /** That of the newest control entry found. */
    private volatile RecoveryRecord history = RecoveryRecord.NONE;

    StoredDeltas(Loop loop, NoteRepairs repairs) {
        this.loop = loop;
        this.repairs = repairs;
    }

    void add(Delta delta) {
        if (delta.entries().stream().anyMatch(
                entry -> entry.body() instanceof ControlEntry control
                        && !control.history().equals(RecoveryRecord.NONE))) {
            loop.store.expectRecoveries();
        }
        WireWriter out = new WireWriter();
        delta.write(out);
        int note = loop.store.directoryRecordCount();
        // First, since other threads read a note as soon as they find its number.
        loop.store.addDirectoryRecord(out.toBytes());
        found(note, delta);
    }

    void found(int note, Delta delta) {
        notes.merge(delta.entries().getLast().index(), new Note(note, delta.entries().getFirst().index()),
                (old, found) -> found.first < old.first ? found : old);
        repairs.stored(note, delta);
        for (Entry entry : delta.entries()) {
            if (entry.body() instanceof ControlEntry control && entry.index() > newestControl) {
                newestControl = entry.index();
                history = control.history();
            }
        }
    }

    RecoveryRecord history() {
        return history;
    }

    NavigableSet<Long> ends() {
        return notes.navigableKeySet();
    }

    /** The encoding of the delta that ends there, or null if it is damaged. It may wait for the disk. */
    byte @Nullable [] encoded(long end) {
        return loop.store.directoryRecord(Objects.requireNonNull(notes.get(end)).number);
    }

    /** The entries from the first on, as far as there is no gap. It waits for the disk. */
    List<Entry> entries() {
        List<Entry> entries = new ArrayList<>();
        for (Note note : notes.values()) {
            Delta delta = read(note.number);
            for (Entry entry : delta == null ? List.<Entry>of() : delta.entries()) {
                if (entry.index() == entries.size() + 1
                        && loop.directory.hasApplied(Shards.DIRECTORY, entry.position())) {
                    entries.add(entry);
                }
            }
        }
        return entries;
    }

    /** Null if it is damaged. It may wait for the disk. */
    @Nullable
    Delta read(int note) {
        return read(loop.directory, loop.store, note);
    }

    static @Nullable Delta read(Directory directory, Store store, int note) {
        byte[] bytes = store.directoryRecord(note);
        return bytes == null ? null : WireReader.whole(bytes, in -> Delta.read(directory.cluster(), in));
    }
}
