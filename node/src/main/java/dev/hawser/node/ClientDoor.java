package dev.hawser.node;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Pass;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.directory.Directory;
import dev.hawser.node.proofs.ProofCalls;
import dev.hawser.transport.Identity;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One way into a node. It turns away a {@link Pass} that is for another; the directory says whether one is genuine. */
final class ClientDoor implements BiConsumer<Request, Consumer<Reply>> {
    private static final Reply NOT_FOR_HERE = Reply.Failure.of(ErrorCode.UNAUTHENTICATED,
            "that pass is for another node, certificate or port");

    private final Directory directory;
    private final BiConsumer<Request, Consumer<Reply>> inside;
    private final @Nullable String addressee;

    /** {@code shown} is the certificate that this node showed on a client's connection. Without one, it takes no pass. */
    ClientDoor(Directory directory, @Nullable Identity shown, BiConsumer<Request, Consumer<Reply>> inside) {
        this.directory = directory;
        this.inside = inside;
        addressee = shown == null ? null : Pass.addressee(shown.node(), shown.rank());
    }

    @Override
    public void accept(Request request, Consumer<Reply> reply) {
        String key = request.key();
        if (!Pass.isOne(key) || (addressee != null && (key.startsWith(addressee) || isRelayed(request)))) {
            inside.accept(request, reply);
        } else {
            reply.accept(NOT_FOR_HERE);
        }
    }

    /**
     * A node that makes a receipt asks the directory's members to attest, and has only the pass that it was shown. While
     * its key is in force, they tell it nothing that its own directory does not.
     */
    private boolean isRelayed(Request request) {
        if (!(request instanceof Request.Call call && call.operation().equals(ProofCalls.ATTEST))) {
            return false;
        }
        Pass pass = Pass.parse(call.key());
        return pass != null && pass.rank() >= directory.keyFloor(pass.node());
    }
}
