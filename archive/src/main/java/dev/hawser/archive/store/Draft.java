package dev.hawser.archive.store;

import java.io.InputStream;
import java.util.Arrays;
import java.util.List;

/**
 * Lies over a store, so that objects can be made and read back before any is uploaded. It holds those that it is told to keep,
 * and the last that was put. For one thread at a time.
 */
public final class Draft implements ObjectStore {
    private final ObjectStore store;
    private final MemoryStore kept = new MemoryStore();
    private final MemoryStore last = new MemoryStore();
    private boolean approved;

    public Draft(ObjectStore store) {
        this.store = store;
    }

    /** Where to put what it is to keep. */
    public MemoryStore kept() {
        return kept;
    }

    /** Uploads what it keeps, and sees it in the store. From now on, what is put goes there. */
    public void approve() {
        kept.objects().forEach((name, bytes) -> {
            store.put(name, Content.of(bytes));
            if (!Arrays.equals(store.get(name, 0, bytes.length), bytes)) {
                throw StoreException.wrong(name, "it is not what was to be stored");
            }
        });
        last.objects().clear();
        approved = true;
    }

    public boolean isApproved() {
        return approved;
    }

    @Override
    public void put(String name, Content content) {
        last.objects().clear();
        (approved ? store : last).put(name, content);
    }

    @Override
    public byte[] get(String name, long offset, int length) {
        return holder(name).get(name, offset, length);
    }

    @Override
    public InputStream open(String name, long offset) {
        return holder(name).open(name, offset);
    }

    private ObjectStore holder(String name) {
        return kept.objects().containsKey(name) ? kept : last.objects().containsKey(name) ? last : store;
    }

    @Override
    public List<Item> list(String folder, String after) {
        return store.list(folder, after);
    }
}
