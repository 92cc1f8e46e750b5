package dev.hawser.engine.requests;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.directory.Directory;
import dev.hawser.pools.Payer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A client's request that has passed {@link RequestHandler}, and is answered exactly once. One thread has it at a time. */
abstract class Pending {
    private final Directory directory;
    private final @Nullable String key;
    private final long checkedAtVersion;
    private final Consumer<Reply> reply;
    private boolean answered;

    /** {@code key} is null for the node's own requests; it was valid at {@code checkedAtVersion} or later. */
    Pending(Directory directory, @Nullable String key, long checkedAtVersion, Consumer<Reply> reply) {
        this.directory = directory;
        this.key = key;
        this.checkedAtVersion = checkedAtVersion;
        this.reply = reply;
    }

    /** Whose turn it takes at the archive. */
    abstract Payer payer();

    final void answer(Reply answer) {
        if (!answered) {
            answered = true;
            reply.accept(answer);
        }
    }

    final void refuse(ErrorCode code, String message) {
        answer(Reply.Failure.of(code, message));
    }

    final boolean hasDirectoryChanged() {
        return directory.version() != checkedAtVersion;
    }

    /** Refuses the request if its credential has been revoked while it waited, and returns whether it may go on. */
    final boolean isStillAllowed() {
        if (key != null && hasDirectoryChanged() && directory.authenticate(key) == null) {
            answer(RequestHandler.UNAUTHENTICATED);
        }
        return !answered;
    }
}
