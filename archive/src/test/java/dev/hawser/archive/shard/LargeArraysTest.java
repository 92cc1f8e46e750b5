package dev.hawser.archive.shard;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.archive.pages.ShardObjects;
import dev.hawser.archive.store.Content;
import dev.hawser.archive.store.ObjectStore;
import dev.hawser.archive.volume.VolumeBuffer;
import dev.hawser.protocol.archive.Base;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A one-core node frees arrays of 256 KiB only in a full collection, which stops it. */
class LargeArraysTest {
    private final SampleShard shard = new SampleShard();
    private final Set<byte[]> large = Collections.newSetFromMap(new IdentityHashMap<>());

    @Test
    void checkingVolumesAndMergingTheirTablesFetchesIntoNoNewLargeArray() {
        List<Base> bases = new ArrayList<>();
        for (int volume = 0; volume < 9; volume++) {
            shard.archive(shard.volume(true, 100, () -> shard.anyEvents(2000)));
            bases.add(shard.base);
        }
        assertTrue(shard.base.index().size() < bases.size(), "tables were merged");
        VolumeBuffer buffer = new VolumeBuffer();
        check(bases, buffer);
        int warm = large.size();
        assertTrue(warm > 0);
        check(bases, buffer);
        assertEquals(warm, large.size());
    }

    private void check(List<Base> bases, VolumeBuffer buffer) {
        ShardObjects objects = new ShardObjects(new Watched(), SampleShard.CLUSTER, SampleShard.SHARD);
        Base before = null;
        for (Base base : bases) {
            assertEquals(base.digest(),
                    BaseBuilder.checking(objects, before, base, (_, _) -> true, buffer).build().digest());
            before = base;
        }
    }

    private final class Watched implements ObjectStore {
        private byte[] seen(byte[] array) {
            if (array.length >= 256 << 10) {
                large.add(array);
            }
            return array;
        }

        @Override
        public byte[] get(String name, long offset, int length) {
            return seen(shard.memory.get(name, offset, length));
        }

        @Override
        public void get(Part part, byte[] into, int from) {
            shard.memory.get(part, seen(into), from);
        }

        @Override
        public void put(String name, Content content) {
            shard.memory.put(name, content);
        }

        @Override
        public InputStream open(String name, long offset) {
            return shard.memory.open(name, offset);
        }

        @Override
        public List<Item> list(String folder, String after) {
            return shard.memory.list(folder, after);
        }
    }
}
