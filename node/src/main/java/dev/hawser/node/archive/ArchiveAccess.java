package dev.hawser.node.archive;

import dev.hawser.archive.store.ObjectStore;
import dev.hawser.directory.Directory;
import dev.hawser.protocol.archive.ArchiveLocation;
import dev.hawser.stores.Stores;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** The store that a node's directory names. Thread-safe, and it never waits. */
public final class ArchiveAccess implements AutoCloseable {
    private final Directory directory;
    private final Path credentials;
    private @Nullable ArchiveLocation openedAt;
    private @Nullable ObjectStore opened;
    private @Nullable ObjectStore former;

    public ArchiveAccess(Directory directory, Path credentials) {
        this.directory = directory;
        this.credentials = credentials;
    }

    /** A move closes the old store, so that no work goes on waiting for it. */
    public synchronized @Nullable ObjectStore store() {
        ArchiveLocation location = directory.archive();
        if (location != null && !location.equals(openedAt)) {
            close();
            // A node has one set of credentials, which must not be shown to a server that they are not for.
            boolean changesServer = openedAt != null && openedAt.isS3() && location.isS3()
                    && !openedAt.endpoint().equals(location.endpoint());
            former = openedAt == null || changesServer ? null : open(openedAt);
            openedAt = location;
            opened = open(location);
        }
        return opened;
    }

    /** The store that the last move left. */
    public synchronized @Nullable ObjectStore former() {
        return former;
    }

    private ObjectStore open(ArchiveLocation location) {
        return Stores.open(location, directory.cluster(), new ArchiveCredentials(credentials));
    }

    @Override
    public synchronized void close() {
        if (opened != null) {
            opened.close();
        }
        if (former != null) {
            former.close();
        }
    }
}
