package dev.hawser.client;

import dev.hawser.api.Reply;

/** The stream was not at the expected version, so nothing was written. */
public final class VersionConflictException extends HawserException {
    VersionConflictException(Reply.Failure failure) {
        super(failure);
    }

    public long currentVersion() {
        return failure().version();
    }
}
