package dev.hawser.node;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Pass;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.directory.Directory;
import dev.hawser.node.runtime.PayerRules;
import dev.hawser.pools.Payer;
import dev.hawser.pools.Pools;
import dev.hawser.pools.Reservation;
import dev.hawser.transport.ClientPort;
import dev.hawser.transport.Identity;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Filters one entry point's requests. It refuses a {@link Pass} that is for another; the directory says whether one is
 * genuine.
 */
final class PassFilter implements ClientPort.Handler {
    private static final Reply NOT_FOR_HERE = Reply.Failure.of(ErrorCode.UNAUTHENTICATED,
            "that pass is for another node, certificate or port");

    interface Inside {
        void handle(Request request, Reservation reservation, Consumer<Reply> reply);
    }

    private final PayerRules payers;
    private final Inside inside;
    private final @Nullable String addressee;

    /** {@code shown} is the certificate that this node showed on a client's connection. Without one, it takes no pass. */
    PassFilter(Directory directory, @Nullable Identity shown, Inside inside) {
        this.inside = inside;
        payers = new PayerRules(directory);
        addressee = shown == null ? null : Pass.addressee(shown.node(), shown.rank());
    }

    @Override
    public void handle(Request request, Reservation reservation, Consumer<Reply> reply) {
        if (isForHere(request)) {
            inside.handle(request, reservation, reply);
        } else {
            reply.accept(NOT_FOR_HERE);
        }
    }

    @Override
    public Payer requestPayer(Request request) {
        return isForHere(request) ? payers.of(request) : Payer.STRANGERS;
    }

    @Override
    public Payer connectionPayer(Request request) {
        return isForHere(request) ? payers.of(request.key(), null) : Payer.STRANGERS;
    }

    /** For a request that did not come by the client port. Its memory is the caller's to reserve once it is answered. */
    void handle(Request request, Pools pools, Consumer<Reply> reply) {
        Reservation reservation = pools.open(requestPayer(request));
        Reply refusal = reservation.admit(request);
        if (refusal != null) {
            reply.accept(refusal);
            return;
        }
        handle(request, reservation, answer -> {
            reservation.close();
            reply.accept(answer);
        });
    }

    private boolean isForHere(Request request) {
        String key = request.key();
        return !Pass.isOne(key) || (addressee != null && key.startsWith(addressee));
    }
}
