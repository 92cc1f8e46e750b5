package dev.hawser.transport;

import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * How a request or a reply stands in a frame of the client port: its id, its length and its bytes. The length lets either
 * end pass over what a later release has added. The caller reads the id.
 */
public final class Envelopes {
    /**
     * No request has this id. A reply with it asks the client to connect again, as the node has a new key. A client that
     * does not know that ignores it, like any reply that it is not waiting for.
     */
    static final long RENEW_ID = WireReader.MAX_NUMBER;

    private Envelopes() {}

    public static void writeRequest(long id, Request request, String shown, WireWriter out) {
        int start = out.number(id).beginSized();
        request.write(out, shown);
        out.endSized(start);
    }

    /** Returns null for a kind or a field that this release does not know: a request is never served in part. */
    public static @Nullable Request readRequest(WireReader in) {
        int outer = in.beginSized();
        Request request = Request.readIfKnown(in);
        boolean whole = !in.hasMore();
        in.endSized(outer);
        return whole ? request : null;
    }

    public static void writeReply(long id, Reply reply, WireWriter out) {
        int start = out.number(id).beginSized();
        reply.write(out);
        out.endSized(start);
    }

    /** Ignores added fields, and gives a failure in place of an unknown kind or error code. */
    public static Reply readReply(WireReader in) {
        int outer = in.beginSized();
        Reply reply = Reply.read(in, UnaryOperator.identity());
        in.endSized(outer);
        return reply;
    }

    /** A {@code bad_request} as release 0.1.0 reads one. It is all that a client with no protocol in common is sent. */
    static void writeUnversionedRefusal(long id, String message, WireWriter out) {
        out.number(id).u8(6).u8(0).string(message).number(0).number(0);
    }
}
