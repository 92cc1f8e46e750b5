package dev.hawser.storage.log;

import dev.hawser.storage.disk.Disk;
import dev.hawser.storage.disk.WholeFiles;
import dev.hawser.wire.WireWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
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
    private final Queue<Long> unsaved = new ConcurrentLinkedQueue<>();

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
        unsaved.add(place.address());
    }

    private static long withCheck(int length) {
        return (long) LogRecord.lengthCheck(length) << 32 | length;
    }

    /** Returns whether there was one to save. */
    public boolean saveOne() throws IOException {
        Long address = unsaved.peek();
        if (address == null) {
            return false;
        }
        byte[] patch = byAddress.getOrDefault(address, SAVED);
        if (patch.length > 0) {
            WholeFiles.replace(disk, name(address), patch);
            byAddress.replace(address, patch, SAVED);
        }
        unsaved.remove();
        return true;
    }

    public boolean hasUnsaved() {
        return !unsaved.isEmpty();
    }

    /** Of the patches from one address up to another, in order. */
    public List<Long> addresses(long from, long to) {
        return List.copyOf(byAddress.subMap(from, to).keySet());
    }

    public boolean has(long address) {
        return find(address) != null;
    }

    /** Null if there is none, or it is damaged too. */
    public @Nullable LogRecord find(long address) {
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

    void remove(long from, long to) throws IOException {
        List<Long> addresses = addresses(from, to);
        for (long address : addresses) {
            byAddress.remove(address);
            disk.delete(name(address));
        }
        if (!addresses.isEmpty()) {
            disk.syncFolder(); // A patch that came back would pass for new damage.
        }
    }

    private static String name(long address) {
        return PREFIX + HexFormat.of().toHexDigits(address);
    }
}
