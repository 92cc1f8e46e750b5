package dev.hawser.node;

import dev.hawser.client.files.PrivateFiles;
import dev.hawser.node.config.SetAsideFolder;
import dev.hawser.node.http.EventJson;
import dev.hawser.protocol.log.Coverage;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.Removal;
import dev.hawser.protocol.log.RulingEntry;
import java.io.IOException;
import java.io.Writer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes the events that a recovery gave up to a file in the data folder, a line each, as {@code hawser read} prints them. */
final class SetAside {
    private static final String SEARCHED = "searched";
    /** The node's own log must not run out of room for this. */
    private static final long SPARE_BYTES = 1L << 30;
    /** So much is written whatever the room, and between two looks at it. */
    private static final int STEP_CHARS = 16 << 20;

    private SetAside() {}

    static String searched(Path data) throws IOException {
        Path file = data.resolve(SEARCHED);
        return Files.exists(file) ? Files.readString(file) : "";
    }

    static void noteSearched(Path data, String history) throws IOException {
        PrivateFiles.replace(data.resolve(SEARCHED), history);
    }

    /** Says where they are, or returns null if there is nothing to keep. Calls take turns, since two may have one name. */
    static synchronized @Nullable String write(Path data, String name, Stream<Entry> entries, Coverage removals)
            throws IOException {
        List<String> orders = new ArrayList<>();
        String events = write(data, name, ".jsonl", entries.flatMap(entry -> {
            if (entry.body() instanceof RulingEntry order && order.ruling() instanceof Removal removal) {
                describe(removal).ifPresent(orders::add);
            }
            return entry.events(removals).stream();
        }).map(EventJson::line).iterator());
        // It holds no event, so its name is not one that a purge stops at.
        String list = write(data, name.replace("shard-", "removals-"), ".txt", orders.iterator());
        return list == null
                ? events
                : (events == null ? "no file" : events) + ", less those of the removals in " + list;
    }

    /** An expiry follows from its retention, and needs no new order. */
    private static Optional<String> describe(Removal removal) {
        return switch (removal.scope()) {
            case STREAM -> Optional.of("erased: stream " + removal.name() + " of tenant " + removal.tenant());
            case TENANT -> Optional.of("deleted: tenant " + removal.tenant());
            case PREFIX -> Optional.empty();
        };
    }

    private static @Nullable String write(Path data, String name, String suffix, Iterator<String> lines)
            throws IOException {
        if (!lines.hasNext()) {
            return null;
        }
        Path folder = Files.createDirectories(SetAsideFolder.in(data),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        Path part = folder.resolve(name + ".part");
        try {
            fill(part, lines);
            sync(part);
            Path file = folder.resolve(name + suffix);
            // The log may have been trimmed since the earlier file was written.
            for (int copy = 2; Files.exists(file) && Files.mismatch(file, part) >= 0; copy++) {
                file = folder.resolve(name + "-" + copy + suffix);
            }
            Files.move(part, file, StandardCopyOption.ATOMIC_MOVE);
            sync(folder);
            sync(data);
            return file.toString();
        } finally {
            Files.deleteIfExists(part);
        }
    }

    private static void fill(Path file, Iterator<String> lines) throws IOException {
        try (Writer out = Files.newBufferedWriter(file)) {
            for (long written = 0; lines.hasNext();) {
                String line = lines.next();
                out.append(line).append('\n');
                written += line.length();
                if (written > STEP_CHARS) {
                    written = 0;
                    if (Files.getFileStore(file).getUsableSpace() < SPARE_BYTES) {
                        throw new IOException("there is too little room in " + file.getParent());
                    }
                }
            }
        }
    }

    private static void sync(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }
}
