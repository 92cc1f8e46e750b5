package dev.hawser.engine.directory;

import dev.hawser.archive.catalog.Catalog;
import dev.hawser.archive.catalog.DirectoryPacks;
import dev.hawser.archive.store.ObjectStore;
import dev.hawser.archive.store.StoreException;
import dev.hawser.engine.loop.Loop;
import dev.hawser.engine.replicas.HostedShard;
import dev.hawser.engine.replicas.ShardSet;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.quorum.ArchiveCertificate;
import org.jspecify.annotations.Nullable;

/** Puts in the archive what a restore starts from: the directory, and each shard's certificates. */
public final class Publisher {
    /**
     * How far the archive has the directory, as this node has read it back.
     *
     * @param trouble why it has no more; empty if the last try succeeded
     */
    public record Progress(long version, String trouble) {}

    private final Loop loop;
    private final ShardSet shards;
    private final DirectorySync sync;
    private final byte[] genesis;
    private @Nullable DirectoryPacks packs;
    private volatile @Nullable ObjectStore publishedTo;
    private volatile Progress progress = new Progress(0, "");
    private boolean busy;

    public Publisher(Loop loop, ShardSet shards, DirectorySync sync) {
        this.loop = loop;
        this.shards = shards;
        this.sync = sync;
        genesis = loop.directory.genesis().encode();
    }

    /** False while a node that started from the directory's base lacks older deltas. It must publish nothing until then. */
    public boolean isReady() {
        return sync.hasAllDeltas();
    }

    /**
     * Returns once the store has given back the certificate, and the directory as far as this node has it. It waits for
     * the store, and throws {@link StoreException}.
     */
    public void publish(ArchiveCertificate certificate) {
        publishDirectory().put(certificate, loop.platform.random());
    }

    private synchronized Catalog publishDirectory() {
        ObjectStore store = loop.platform.archive();
        if (store == null) {
            throw new StoreException(StoreException.Kind.UNAVAILABLE, "this node has yet to hear where the archive is");
        }
        Catalog catalog = new Catalog(store, loop.directory.eras().term());
        if (packs == null || !packs.catalog().equals(catalog)) {
            packs = new DirectoryPacks(catalog);
            progress = new Progress(0, "");
            publishedTo = store;
        }
        try {
            progress = new Progress(packs.publish(genesis, sync.stored().ends(), this::delta, loop.platform.random()),
                    "");
        } catch (StoreException failure) {
            progress = new Progress(progress.version, String.valueOf(failure.getMessage()));
            throw failure;
        }
        return catalog;
    }

    private byte[] delta(long end) {
        byte[] delta = sync.stored().encoded(end);
        if (delta == null) {
            throw new StoreException(StoreException.Kind.UNAVAILABLE,
                    "this node's copy of the directory is damaged, and is being repaired");
        }
        return delta;
    }

    /** From any thread. */
    public Progress progress() {
        ObjectStore store = publishedTo;
        return store != null && store.equals(loop.platform.archive()) ? progress : new Progress(0, "");
    }

    /** The directory's leader waits for no volume, since a restore would bring back a key whose revocation it lacks. */
    public void eachSecond() {
        HostedShard directory = shards.get(Shards.DIRECTORY);
        boolean leads = directory != null && directory.replica.leads();
        // Any node whose last try failed tries again, so that its trouble ends when the store's does.
        boolean due = (leads && progress().version < loop.directory.version()) || !progress().trouble.isEmpty();
        if (busy || !due || !isReady() || loop.platform.archive() == null) {
            return;
        }
        busy = true;
        loop.platform.offloadArchive(() -> {
            try {
                publishDirectory();
            } catch (StoreException failure) {
                // Its progress says so, and the next second tries again.
            } finally {
                loop.post(() -> busy = false);
            }
        });
    }
}
