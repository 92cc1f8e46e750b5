package dev.hawser.client;

import dev.hawser.api.Reply;
import dev.hawser.api.StreamHead;
import java.util.List;

/** The stream was not at the expected version, so nothing was written. */
public final class VersionConflictException extends HawserException {
    VersionConflictException(Reply.Failure failure) {
        super(failure);
    }

    public long currentVersion() {
        return failure().version();
    }

    /** Of an atomic append, each stream that was not at its expected version, with the version that it was at. Otherwise empty. */
    public List<StreamHead> conflicts() {
        return failure().conflicts();
    }
}
