package dev.hawser.engine.requests;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.engine.loop.LoopView;
import dev.hawser.pools.Payer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A client's request that has passed {@link RequestHandler}, and is answered exactly once. One thread has it at a time. */
abstract class Pending {
    final LoopView loop;
    private final @Nullable Permit permit;
    private final Consumer<Reply> reply;
    private boolean answered;

    /** {@code permit} is null for the node's own requests. */
    Pending(LoopView loop, @Nullable Permit permit, Consumer<Reply> reply) {
        this.loop = loop;
        this.permit = permit;
        this.reply = reply;
    }

    /** For a part of another's work, which has the same rights. */
    Pending(Pending whole, Consumer<Reply> reply) {
        this(whole.loop, whole.permit, reply);
    }

    /** Whose {@link Turns turns} it takes. */
    abstract Payer payer();

    final void answer(Reply answer) {
        if (!answered) {
            answered = true;
            reply.accept(answer);
        }
    }

    final boolean isAnswered() {
        return answered;
    }

    final void refuse(ErrorCode code, String message) {
        answer(Reply.Failure.of(code, message));
    }

    final boolean hasDirectoryChanged() {
        return permit == null || loop.directory.version() != permit.checkedAtVersion();
    }

    /** Refuses the request if its credential has been revoked or has expired while it waited, and returns whether it may go on. */
    final boolean isStillAllowed() {
        if (permit != null && hasDirectoryChanged() && loop.directory.unrevoked(permit.key()) == null) {
            answer(RequestHandler.UNAUTHENTICATED);
        } else if (permit != null && permit.credential().hasExpired(loop.platform.wallMillis())) {
            answer(RequestHandler.expired(permit.credential()));
        }
        return !answered;
    }
}
