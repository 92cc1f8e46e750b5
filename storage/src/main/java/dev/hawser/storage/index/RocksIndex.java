package dev.hawser.storage.index;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.HashLinkedListMemTableConfig;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/** The rival index, for the benchmark only: it is not tied to snapshots, so it does not survive a restart. */
final class RocksIndex {
    private static final int KEY_BYTES = 25;

    private final RocksDB db;
    private final WriteOptions withoutWal = new WriteOptions().setDisableWAL(true);
    private final WriteBatch batch = new WriteBatch();

    private RocksIndex(Path parent, boolean hashed) throws IOException, RocksDBException {
        Options options = new Options().setCreateIfMissing(true).setCompressionType(CompressionType.NO_COMPRESSION)
                .setCompactionStyle(CompactionStyle.UNIVERSAL).setWriteBufferSize(32 << 20).setMaxWriteBufferNumber(3)
                .setAllowConcurrentMemtableWrite(false).setMemtablePrefixBloomSizeRatio(0.05)
                .setMemtableWholeKeyFiltering(true).setTableFormatConfig(new BlockBasedTableConfig()
                        .setFilterPolicy(new BloomFilter(20)).setBlockCache(new LRUCache(128 << 20)));
        if (hashed) {
            options.useFixedLengthPrefixExtractor(KEY_BYTES)
                    .setMemTableConfig(new HashLinkedListMemTableConfig().setBucketCount(500_000));
        }
        db = RocksDB.open(options, Files.createTempDirectory(Files.createDirectories(parent), "rocks").toString());
    }

    /** Chosen by -Dhawser.rocks=FOLDER, and -Dhawser.rocksHashed=true for a hashed memtable. */
    static @Nullable RocksIndex ifChosen() {
        String folder = System.getProperty("hawser.rocks");
        RocksDB.loadLibrary();
        try {
            return folder == null ? null : new RocksIndex(Path.of(folder), Boolean.getBoolean("hawser.rocksHashed"));
        } catch (IOException | RocksDBException e) {
            throw new IllegalStateException(e);
        }
    }

    void add(int incarnation, RunSummary run) {
        long[] words = run.words();
        int keyAt = run.entries() * RunSummary.ENTRY_WORDS;
        try {
            for (int entry = 0; entry < run.entries(); entry++) {
                int at = entry * RunSummary.ENTRY_WORDS;
                long index = run.firstIndex() + entry;
                batch.put(key(Section.SLOTS, Section.firstSlotWord(incarnation, index),
                        Section.secondSlotWord(incarnation, index), 0),
                        value(Arrays.copyOfRange(words, at, at + Location.WORDS)));
                long high = words[at + RunSummary.STREAM_AT];
                long low = Section.secondWord(words[at + RunSummary.STREAM_AT + 1], incarnation);
                long version = words[at + RunSummary.VERSION_AT];
                for (long event = 0; event < words[at + RunSummary.EVENTS_AT]; event++, keyAt += 2, version++) {
                    batch.put(key(Section.VERSIONS, high, low, version), value(version, index));
                    batch.put(key(Section.EVENTS, words[keyAt], Section.secondWord(words[keyAt + 1], incarnation), 0),
                            value(index));
                }
                batch.put(key(Section.VERSIONS, high, low, Long.MAX_VALUE), value(version - 1, index));
            }
            db.write(withoutWal, batch);
            batch.clear();
        } catch (RocksDBException e) {
            throw new IllegalStateException(e);
        }
    }

    boolean find(Section section, long first, long second, long version, long[] row) {
        try {
            byte[] value = db.get(key(section, first, second, version));
            if (value != null) {
                ByteBuffer.wrap(value).asLongBuffer().get(row, 2, section.words - 2);
            }
            return value != null;
        } catch (RocksDBException e) {
            throw new IllegalStateException(e);
        }
    }

    private static byte[] key(Section section, long first, long second, long version) {
        return ByteBuffer.allocate(KEY_BYTES).put((byte) section.ordinal()).putLong(first).putLong(second)
                .putLong(version).array();
    }

    private static byte[] value(long... words) {
        ByteBuffer bytes = ByteBuffer.allocate(words.length * Long.BYTES);
        bytes.asLongBuffer().put(words);
        return bytes.array();
    }
}
