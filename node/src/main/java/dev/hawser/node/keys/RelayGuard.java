package dev.hawser.node.keys;

import dev.hawser.api.Reply;
import dev.hawser.directory.Directory;
import dev.hawser.transport.Envelopes;
import dev.hawser.transport.Framed;
import dev.hawser.transport.Identity;
import dev.hawser.transport.Sockets;
import dev.hawser.wire.WireWriter;
import io.netty.channel.Channel;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Holds the nodes that connect to the client port, to pass requests on, to the keys in force. One with a retired key has
 * no request read. It is sent the proof of the routes, which any client may have, and from which {@link FloorInquiry}
 * learns of a removal. Thread-safe.
 */
public final class RelayGuard {
    /** The request id under which the proof is sent, unasked. */
    static final long NOTICE_ID = 0;
    static final int NOTICE_MILLIS = 2000;

    private final KnownTrust trust;
    private final Directory directory;
    private final Map<Channel, Identity> relays = new ConcurrentHashMap<>();

    public RelayGuard(KnownTrust trust, Directory directory) {
        this.directory = directory;
        this.trust = trust;
    }

    /** Passes a connection to {@code serve}, unless it shows a retired key. Call it on its event loop. */
    public void admit(Sockets.Secured secured, Consumer<Sockets.Secured> serve) {
        Identity remote = secured.remote();
        Channel channel = secured.channel();
        if (remote.role() == Identity.Role.NODE) {
            // Listed before it is checked, so that a retirement at this moment is seen by one or the other.
            relays.put(channel, remote);
            channel.closeFuture().addListener(_ -> relays.remove(channel));
            if (isRetired(remote)) {
                relays.remove(channel);
                new Notice(channel).give(directory.prover().routes(0));
                return;
            }
        }
        serve.accept(secured);
    }

    /** Call it whenever floors have risen. */
    public void closeRetired() {
        relays.forEach((channel, remote) -> {
            if (isRetired(remote)) {
                var _ = channel.close();
            }
        });
    }

    private boolean isRetired(Identity remote) {
        return remote.rank() < trust.keyFloor(remote.node());
    }

    private static final class Notice extends Framed<Reply> {
        Notice(Channel channel) {
            super(channel);
        }

        /** Closing at once could reset the connection before the notice is read. */
        void give(Reply proof) {
            attach(0);
            enqueue(proof);
            var _ = loop().schedule(this::close, NOTICE_MILLIS, TimeUnit.MILLISECONDS);
        }

        @Override
        protected void encode(Reply proof, WireWriter out) {
            Envelopes.writeReply(NOTICE_ID, proof, out);
        }

        @Override
        protected void received(ByteBuffer ping) {}

        @Override
        protected boolean sharesFrames() {
            return false;
        }

        @Override
        protected void closed(@Nullable Throwable cause) {}
    }
}
