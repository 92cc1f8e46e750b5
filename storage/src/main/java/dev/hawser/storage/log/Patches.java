package dev.hawser.storage.log;

import dev.hawser.storage.disk.Disk;
import dev.hawser.storage.disk.WholeFiles;
import dev.hawser.wire.WireWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Good copies of damaged records, a file each. A patch keeps its record's address, so the log's order and the indexes
 * stay as they are, and no synced block is written again.
 */
public final class Patches {
    private static final String PREFIX = "patch-";
    private static final Pattern NAME = Pattern.compile(PREFIX + "[0-7][0-9a-f]{15}");
    private static final byte[] SAVED = {};

    private final Disk disk;
    private final ConcurrentNavigableMap<Long, byte[]> byAddress = new ConcurrentSkipListMap<>();

    Patches(Disk disk, List<String> names) {
        this.disk = disk;
        for (String name : names) {
            if (NAME.matcher(name).matches()) {
                byAddress.put(Long.parseLong(name.substring(PREFIX.length()), 16), SAVED);
            }
        }
    }

    /** Takes effect at once, and lasts from {@link #saveOne} on. A scan must know how much of the log it stands for. */
    public void add(Log.Place place, WireWriter record) {
        byAddress.put(place.address(), record.i64(withCheck(place.bytes())).toBytes());
    }

    private static long withCheck(int length) {
        return (long) LogRecord.lengthCheck(length) << 32 | length;
    }

    /** Returns whether there was one to save. */
    public boolean saveOne() throws IOException {
        for (Map.Entry<Long, byte[]> patch : byAddress.entrySet()) {
            if (patch.getValue().length > 0) {
                WholeFiles.replace(disk, name(patch.getKey()), patch.getValue());
                byAddress.replace(patch.getKey(), patch.getValue(), SAVED);
                return true;
            }
        }
        return false;
    }

    /** Null if there is none, or it is damaged too. */
    @Nullable
    LogRecord find(long address) {
        byte[] bytes = byAddress.isEmpty() ? null : byAddress.get(address);
        if (bytes == null) {
            return null;
        }
        try {
            ByteBuffer patch = ByteBuffer.wrap(bytes.length > 0 ? bytes : WholeFiles.read(disk, name(address)));
            LogRecord record = LogRecord.parse(address, patch);
            if (record == null || patch.limit() != record.length() + Long.BYTES) {
                return null;
            }
            long stored = patch.getLong(record.length());
            return stored == withCheck((int) stored) ? record.storedIn((int) stored) : null;
        } catch (IOException e) {
            return null;
        }
    }

    /** An entry's record can be sound and still be patched, because its block's seal is not. */
    LogRecord over(LogRecord sound) {
        LogRecord patch = sound.kind() == LogRecord.Kind.ENTRY ? find(sound.address()) : null;
        return patch == null ? sound : patch;
    }

    void remove(long from, long to) throws IOException {
        for (long address : byAddress.subMap(from, to).keySet()) {
            byAddress.remove(address);
            disk.delete(name(address));
        }
    }

    private static String name(long address) {
        return PREFIX + HexFormat.of().toHexDigits(address);
    }
}
