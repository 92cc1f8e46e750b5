package dev.hawser.engine.requests;

import dev.hawser.api.Reply;
import dev.hawser.engine.loop.LoopView;
import dev.hawser.pools.Payer;
import dev.hawser.pools.Reservation;
import dev.hawser.pools.Resource;
import java.util.function.Consumer;

/** A read or a feed request, whose reservation grows with its page. */
final class PendingRead extends Pending {
    final Reservation reservation;
    private final long requestBytes;

    PendingRead(LoopView loop, Permit permit, Reservation reservation, Consumer<Reply> reply) {
        super(loop, permit, reply);
        this.reservation = reservation;
        requestBytes = reservation.amount(Resource.BYTES);
    }

    /** Whether the page may be this large. An entry's size is known only once it is read, so ask after each. */
    boolean mayKeep(long pageBytes) {
        return reservation.resize(Resource.BYTES, requestBytes + pageBytes);
    }

    /** Gives back what the page held, at once, for another page to use. */
    @Override
    Payer payer() {
        return reservation.payer();
    }

    Reply.Failure outOfMemory() {
        mayKeep(0);
        return reservation.refusal(Resource.BYTES);
    }
}
