package dev.hawser.engine.directory;

import dev.hawser.directory.Build;
import dev.hawser.directory.Directory;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.records.DirectoryRecord;
import dev.hawser.directory.records.SignedCommand;
import dev.hawser.directory.topology.AuthorityKey;
import dev.hawser.directory.topology.Era;
import dev.hawser.directory.topology.Genesis;
import dev.hawser.peer.message.Delta;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.Entry;
import dev.hawser.storage.Store;
import dev.hawser.wire.WireReader;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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

    /**
     * The authorities of the restores in a store, once it has been replayed into this copy. The replay may have stopped before
     * one, at the pin or at a damaged note. Only then are the notes read again.
     */
    public static Stream<AuthorityKey> eraAuthorities(Directory directory, Store store) {
        List<AuthorityKey> keys = directory.topology().authorities();
        Stream<AuthorityKey> replayed = IntStream.range(1, keys.size())
                .filter(epoch -> keys.get(epoch).isOfEraAfter(keys.get(epoch - 1).key())).mapToObj(keys::get);
        int notes = store.directoryRecordCount();
        Delta last = notes == 0 ? null : StoredDeltas.read(directory, store, notes - 1);
        if (directory.hasReachedPin() && last != null && directory.holds(last)) {
            return replayed;
        }
        return Stream.concat(replayed,
                IntStream.range(0, notes).boxed()
                        .flatMap(note -> Stream.ofNullable(StoredDeltas.read(directory, store, note)))
                        .flatMap(delta -> delta.entries().stream()).flatMap(DirectoryStart::eraAuthorities));
    }

    /** Before the copy is made: drops the first note that goes past an index, and all later ones. */
    public static void giveUpAfter(long kept, Hash cluster, Store store) {
        IntStream.range(0, store.directoryRecordCount()).filter(note -> {
            byte[] bytes = store.directoryRecord(note);
            return bytes == null
                    || WireReader.whole(bytes, in -> Delta.read(cluster, in)).entries().getLast().index() > kept;
        }).findFirst().ifPresent(store::dropDirectoryRecords);
    }

    /** An order that begins an era counts only in that era's first term. Anyone could have offered it in another. */
    private static Stream<AuthorityKey> eraAuthorities(Entry entry) {
        long term = entry.position().term();
        if (term >>> Era.TERM_BITS == 0) {
            return Stream.empty();
        }
        return PastEntries.records(entry).filter(DirectoryRecord.Ordered.class::isInstance)
                .flatMap(PastEntries::order).map(SignedCommand::changes)
                .filter(order -> order.stream()
                        .anyMatch(change -> change instanceof Change.BeginEra(Era era) && era.term() == term))
                .flatMap(List::stream).filter(Change.PublishAuthority.class::isInstance)
                .map(change -> ((Change.PublishAuthority) change).authority());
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
