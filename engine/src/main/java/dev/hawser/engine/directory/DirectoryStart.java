package dev.hawser.engine.directory;

import dev.hawser.directory.Build;
import dev.hawser.directory.Directory;
import dev.hawser.directory.topology.Genesis;
import dev.hawser.peer.message.Delta;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.storage.Store;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Chooses what a node's copy of the directory starts from: the base in its bundle, or the genesis. */
public final class DirectoryStart {
    private DirectoryStart() {}

    /**
     * A base is used with an empty store, or with one that goes on from it. An older store may be one of a whole cluster's
     * that were put back, and then the base's history is gone.
     *
     * @param unused hears why the base was not used, and should delete it
     */
    public static Directory of(Genesis genesis, Build build, @Nullable LogPosition pin, byte @Nullable [] base,
            Store store, Consumer<String> unused) {
        Directory directory = Directory.start(genesis, build, pin, base, unused);
        if (directory.version() == 0 || store.directoryRecordCount() == 0 || noteAfter(directory, store) >= 0) {
            return directory;
        }
        unused.accept("the directory's base is not used, since the data folder does not go on from it");
        return Directory.start(genesis, build, pin, null, unused);
    }

    /** The last note that has the copy's next entry, or -1. All that follow are in later notes, among the backfill's. */
    static int noteAfter(Directory directory, Store store) {
        for (int note = store.directoryRecordCount() - 1; note >= 0; note--) {
            Delta delta = StoredDeltas.read(directory, store, note);
            if (delta != null && delta.entries().stream().anyMatch(entry -> entry.follows(directory.position()))) {
                return note;
            }
        }
        return -1;
    }
}
