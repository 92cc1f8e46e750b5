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
    private final FormerCredentials kept;
    private ArchiveCredentials shown;
    private @Nullable ArchiveLocation openedAt;
    private @Nullable ObjectStore opened;
    private @Nullable ObjectStore former;
    private boolean mayKeepKeys = true;

    public ArchiveAccess(Directory directory, Path credentials, Path formerCredentials) {
        this.directory = directory;
        this.credentials = credentials;
        kept = new FormerCredentials(formerCredentials, directory::isArchiveMoving);
        shown = new ArchiveCredentials(credentials);
    }

    /** A move closes the old store, so that no work goes on waiting for it. */
    public synchronized @Nullable ObjectStore store() {
        ArchiveLocation location = directory.archive();
        if (location != null && !location.equals(openedAt)) {
            close(opened);
            ArchiveLocation left = openedAt == null ? directory.formerArchive() : openedAt;
            if (left != null && !left.isSamePlaceAs(location)) {
                close(former);
                former = reopen(left, location);
            }
            openedAt = location;
            shown = new ArchiveCredentials(credentials);
            opened = Stores.open(location, directory.cluster(), shown);
        }
        if (directory.isArchiveMoving()) {
            mayKeepKeys = true;
        } else if (mayKeepKeys && location != null && directory.hasReachedPin()) {
            mayKeepKeys = false;
            Thread.startVirtualThread(kept::forgetUnlessMoving);
        }
        return opened;
    }

    /** The store that the last move left. */
    public synchronized @Nullable ObjectStore former() {
        return former;
    }

    /** A node has one file of credentials, and the new server's must not be shown to the old. That gets what it was last shown. */
    private ObjectStore reopen(ArchiveLocation left, ArchiveLocation next) {
        return Stores.open(left, directory.cluster(),
                !left.isS3() || !next.isS3() || left.endpoint().equals(next.endpoint())
                        ? shown
                        : kept.of(left.endpoint(), shown.lastGiven()));
    }

    @Override
    public synchronized void close() {
        close(opened);
        close(former);
    }

    private static void close(@Nullable ObjectStore store) {
        if (store != null) {
            store.close();
        }
    }
}
