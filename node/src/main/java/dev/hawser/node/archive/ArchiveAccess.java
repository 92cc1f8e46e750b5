package dev.hawser.node.archive;

import dev.hawser.archive.store.ObjectStore;
import dev.hawser.directory.Directory;
import dev.hawser.protocol.archive.ArchiveLocation;
import dev.hawser.stores.Stores;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The store that a node's directory names. Thread-safe, and it never waits. */
public final class ArchiveAccess implements AutoCloseable {
    private final Directory directory;
    private final Path credentials;
    /** One that has been replaced stays open, for the calls that are still under way. */
    private final Map<ArchiveLocation, ObjectStore> opened = new ConcurrentHashMap<>();

    public ArchiveAccess(Directory directory, Path credentials) {
        this.directory = directory;
        this.credentials = credentials;
    }

    public @Nullable ObjectStore store() {
        ArchiveLocation location = directory.archive();
        return location == null
                ? null
                : opened.computeIfAbsent(location,
                        at -> Stores.open(at, directory.cluster(), new ArchiveCredentials(credentials)));
    }

    @Override
    public void close() {
        opened.values().forEach(ObjectStore::close);
    }
}
