package dev.hawser.engine.archive;

import dev.hawser.archive.pages.ShardObjects;
import dev.hawser.archive.store.Content;
import dev.hawser.archive.store.ObjectStore;
import dev.hawser.engine.loop.Platform;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * A store for one job, which uploads nothing more once the process has been stopped for seconds. Meanwhile the node may have been
 * removed, and a purge have called gone what the job still holds. The job fails, and any that is still needed begins again.
 */
final class WakefulStore implements ObjectStore {
    private final ObjectStore store;
    private final LongSupplier longPauses;
    private final long pausesBefore;

    WakefulStore(ObjectStore store, LongSupplier longPauses) {
        this.store = store;
        this.longPauses = longPauses;
        pausesBefore = longPauses.getAsLong();
    }

    static ShardObjects around(ShardObjects objects, Platform platform) {
        return new ShardObjects(new WakefulStore(objects.store(), platform::longPauses), objects.cluster(),
                objects.shard());
    }

    @Override
    public void put(String name, Content content) {
        store.put(name, watched(content));
    }

    @Override
    public void putAll(Map<String, Content> objects) {
        Map<String, Content> watched = new LinkedHashMap<>();
        objects.forEach((name, content) -> watched.put(name, watched(content)));
        store.putAll(watched);
    }

    /** The pause may come in the middle of a call. */
    private Content watched(Content content) {
        return new Content(content.size(), () -> new FilterInputStream(content.open()) {
            @Override
            public int read(byte[] into, int from, int length) throws IOException {
                if (longPauses.getAsLong() != pausesBefore) {
                    throw new IOException("this node was paused during the upload");
                }
                return in.read(into, from, length);
            }
        });
    }

    @Override
    public byte[] get(String name, long offset, int length) {
        return store.get(name, offset, length);
    }

    @Override
    public List<byte[]> getAll(List<Part> parts) {
        return store.getAll(parts);
    }

    @Override
    public void getAll(List<Part> parts, byte[] into) {
        store.getAll(parts, into);
    }

    @Override
    public InputStream open(String name, long offset) {
        return store.open(name, offset);
    }

    @Override
    public List<Item> list(String folder, String after) {
        return store.list(folder, after);
    }

    @Override
    public List<List<Item>> listEach(List<String> folders) {
        return store.listEach(folders);
    }
}
