package dev.hawser.node.archive;

import dev.hawser.archive.store.ObjectStore;
import dev.hawser.directory.Directory;
import dev.hawser.protocol.archive.ArchiveLocation;
import dev.hawser.stores.S3Keys;
import dev.hawser.stores.Stores;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** The store that a node's directory names. Thread-safe, and it never waits. */
public final class ArchiveAccess implements AutoCloseable {
    private final Directory directory;
    private final Path credentials;
    private ArchiveCredentials shown;
    private @Nullable ArchiveLocation openedAt;
    private @Nullable ObjectStore opened;
    private @Nullable ObjectStore former;

    public ArchiveAccess(Directory directory, Path credentials) {
        this.directory = directory;
        this.credentials = credentials;
        shown = new ArchiveCredentials(credentials);
    }

    /** A move closes the old store, so that no work goes on waiting for it. */
    public synchronized @Nullable ObjectStore store() {
        ArchiveLocation location = directory.archive();
        if (location != null && !location.equals(openedAt)) {
            close();
            ArchiveLocation left = openedAt == null ? directory.formerArchive() : openedAt;
            former = left == null ? null : reopen(left, location);
            openedAt = location;
            shown = new ArchiveCredentials(credentials);
            opened = Stores.open(location, directory.cluster(), shown);
        }
        return opened;
    }

    /** The store that the last move left. */
    public synchronized @Nullable ObjectStore former() {
        return former;
    }

    /** A node has one file of credentials, and the new server's must not be shown to the old. That gets what it was last shown. */
    private @Nullable ObjectStore reopen(ArchiveLocation left, ArchiveLocation next) {
        if (!left.isS3() || !next.isS3() || left.endpoint().equals(next.endpoint())) {
            return Stores.open(left, directory.cluster(), shown);
        }
        S3Keys keys = shown.lastGiven();
        return keys == null ? null : Stores.open(left, directory.cluster(), () -> keys);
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
