package dev.hawser.engine.directory;

import dev.hawser.archive.catalog.Catalog;
import dev.hawser.archive.catalog.DirectoryPacks;
import dev.hawser.archive.catalog.StoreGate;
import dev.hawser.archive.store.ObjectStore;
import dev.hawser.archive.store.StoreException;
import dev.hawser.engine.loop.Loop;
import dev.hawser.peer.gate.Proofs;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.quorum.ArchiveCertificate;
import dev.hawser.protocol.quorum.RecoveryRecord;
import java.util.NavigableSet;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Puts in the archive what a restore starts from: the directory, and each shard's certificates. */
public final class Publisher {
    /** Reads all of the directory's objects back once more, and writes again any that is lost or damaged. */
    public final class Rereading {
        private final DirectoryPacks again = new DirectoryPacks(catalog());
        private final NavigableSet<Long> ends = sync.stored().ends().headSet(loop.directory.version(), true);

        /** Returns whether it is over. It waits for the store, and throws {@link StoreException}. */
        public boolean step() {
            boolean over = again.publishSome(genesis, ends, Publisher.this::delta, loop.platform.random());
            if (over) {
                again.catalog().requireListed();
            }
            return over;
        }
    }

    private record Progress(ObjectStore store, long version) {}

    private final Loop loop;
    private final DirectorySync sync;
    private final byte[] genesis;
    private @Nullable DirectoryPacks packs;
    private boolean listed;
    private volatile @Nullable Progress progress;
    private final AtomicReference<@Nullable Farewell> farewell = new AtomicReference<>();

    public Publisher(Loop loop, DirectorySync sync) {
        this.loop = loop;
        this.sync = sync;
        genesis = loop.directory.genesis().encode();
    }

    /**
     * False while a node that started from the directory's base lacks older deltas, or while damage has cut its copy short, which
     * may then name an earlier era or store. It must publish nothing until then.
     */
    public boolean isReady() {
        return sync.hasAllDeltas() && loop.directory.hasReachedPin();
    }

    /**
     * Returns once the store has given back the certificate, and the directory as far as this node has it. It waits for
     * the store, and throws {@link StoreException}.
     */
    public void publish(ArchiveCertificate certificate) {
        publishDirectory().put(certificate, loop.platform.random());
    }

    /** The same for the directory alone. */
    public synchronized Catalog publishDirectory() {
        Catalog catalog = catalog();
        if (packs == null || !packs.catalog().equals(catalog)) {
            new StoreGate(catalog, loop.directory, new Proofs(loop.directory), _ -> {}).requireSameStart();
            // What counted here first would be missed by old bundles, if all nodes were lost at that moment.
            Farewell owed = farewell();
            if (owed != null) {
                owed.tryOnce();
            }
            packs = new DirectoryPacks(catalog);
            listed = false;
            progress = null;
        }
        long version = packs.publish(genesis, sync.stored().ends(), this::delta, loop.platform.random());
        if (!listed) {
            catalog.requireListed();
            listed = true;
        }
        progress = new Progress(catalog.store(), version);
        return catalog;
    }

    /** For the place that the archive last left, or null if this node knows of none. From any thread, and it never waits. */
    public @Nullable Farewell farewell() {
        ObjectStore former = loop.platform.archive() == null ? null : loop.platform.formerArchive();
        return former == null
                ? null
                : farewell.updateAndGet(last -> last != null && last.former.equals(former) ? last : farewellTo(former));
    }

    private @Nullable Farewell farewellTo(ObjectStore former) {
        Id128 order = loop.directory.archiveOrder();
        long version = loop.directory.version();
        return order == null ? null : new Farewell(former, order, () -> publishFarewell(former, order, version));
    }

    /** Gives the old place the directory through a version that has the move. */
    private void publishFarewell(ObjectStore former, Id128 order, long version) {
        if (former.list("", "").isEmpty()) {
            throw new StoreException(StoreException.Kind.UNAVAILABLE, "it holds nothing of this cluster");
        }
        Catalog left = new Catalog(former, loop.directory.eras().term());
        // First, so that no part of the later directory is ever there without it.
        left.putFarewell(version, order, loop.platform.random());
        if (new DirectoryPacks(left).publish(genesis, sync.stored().ends().headSet(version, true), this::delta,
                loop.platform.random()) < version) {
            throw new StoreException(StoreException.Kind.UNAVAILABLE, "this node has yet to store the order");
        }
    }

    /** Whether the store lists a certificate of a shard past an index. It waits for the store. */
    public boolean listsPast(int shard, long index) {
        return catalog().certificates(shard).limit(1).anyMatch(newest -> Catalog.through(newest) > index);
    }

    /** See {@link DirectorySync#history}. */
    public RecoveryRecord history() {
        return sync.history();
    }

    /** The archive must have been set. */
    public Rereading reread() {
        return new Rereading();
    }

    /** Throws {@link StoreException} if there is no archive. */
    public Catalog catalog() {
        ObjectStore store = loop.platform.archive();
        if (store == null) {
            throw new StoreException(StoreException.Kind.UNAVAILABLE, "this node has yet to hear where the archive is");
        }
        return new Catalog(store, loop.directory.eras().term());
    }

    private byte[] delta(long end) {
        byte[] delta = sync.stored().encoded(end);
        if (delta == null) {
            throw new StoreException(StoreException.Kind.UNAVAILABLE,
                    "this node's copy of the directory is damaged, and is being repaired");
        }
        return delta;
    }

    /** How far the archive has the directory, as this node has read it back. From any thread. */
    public long version() {
        Progress last = progress;
        return last != null && last.store.equals(loop.platform.archive()) ? last.version : 0;
    }
}
