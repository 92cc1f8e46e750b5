package dev.hawser.lab.torture.liar;

import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.lab.torture.history.Call;
import dev.hawser.lab.torture.history.Line;
import dev.hawser.lab.torture.history.Recorder;
import dev.hawser.node.keys.NodeKeys;
import dev.hawser.transport.Acceptor;
import dev.hawser.transport.Envelopes;
import dev.hawser.transport.Framed;
import dev.hawser.transport.NodeConnection;
import dev.hawser.transport.Sockets;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A client port that shows a node's key. It passes requests on to that node, then holds them, and then lies. */
final class LyingClientPort implements AutoCloseable {
    private static final int MOST_CONNECTIONS = 10_000;

    private record Answer(long id, Reply reply) {}

    final LongAdder relayed = new LongAdder();
    final LongAdder lied = new LongAdder();
    private final EventLoopGroup loops = Sockets.loops("liar", 1);
    private final CompletableFuture<Void> lying = new CompletableFuture<>();
    private final int node;
    private final Lies lies;
    private final Function<Request, Reply> realNode;
    private final Recorder recorder;
    private final Acceptor acceptor;
    private volatile boolean holding;

    /** {@code realNode} may block. */
    LyingClientPort(int node, NodeKeys keys, Function<Request, Reply> realNode, Recorder recorder) throws IOException {
        this.node = node;
        this.realNode = realNode;
        this.recorder = recorder;
        lies = new Lies(node);
        acceptor = new Acceptor(loops, "clients", "127.0.0.1:0", keys::acceptClient, MOST_CONNECTIONS, Session::new,
                _ -> {});
    }

    int port() {
        return acceptor.port();
    }

    void hold() {
        holding = true;
    }

    /** Also answers all that was held. */
    void lie() {
        lying.complete(null);
    }

    private CompletableFuture<Reply> answer(Request request) {
        boolean data = request instanceof Request.Write || request instanceof Request.Read
                || request instanceof Request.Feed;
        if (lying.isDone() && (data || namesATenant(request))) {
            recorder.add(new Line.Overheard(recorder.now(), node, Call.Via.CLIENT, Lies.kindOf(request)));
        }
        if (lying.isDone() || (holding && data)) {
            return lying.thenApply(_ -> {
                lied.increment();
                return lies.answer(request);
            });
        }
        if (holding && request instanceof Request.Confirm) {
            // One member's word alone must not keep a lease alive.
            return CompletableFuture.completedFuture(lies.answer(request));
        }
        if (holding && (request instanceof Request.Routes || request instanceof Request.ProveRoutes)) {
            return CompletableFuture.completedFuture(lies.replay(request));
        }
        relayed.increment();
        return CompletableFuture.supplyAsync(() -> {
            Reply truth = realNode.apply(request);
            lies.remember(request, truth);
            return truth;
        }, Thread::startVirtualThread);
    }

    private static boolean namesATenant(Request request) {
        return request instanceof Request.Locate || (request instanceof Request.Call call
                && (call.operation().equals(Request.Call.RECEIPT) || call.operation().startsWith("proof-")));
    }

    @Override
    public void close() {
        acceptor.close();
        loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    }

    /** It answers every ping, so that no client gives the connection up. */
    private final class Session extends Framed<Answer> {
        Session(Sockets.Secured secured) {
            super(secured.channel());
            attach(NodeConnection.MAX_REQUEST_FRAME_BYTES);
        }

        @Override
        protected void received(ByteBuffer frame) {
            if (!frame.hasRemaining()) {
                sendEmptyFrame();
            }
            for (WireReader in = new WireReader(frame); in.hasMore();) {
                long id = in.number();
                answer(Objects.requireNonNull(Envelopes.readRequest(in)))
                        .thenAccept(reply -> enqueue(new Answer(id, reply)));
            }
        }

        @Override
        protected void encode(Answer answer, WireWriter out) {
            Envelopes.writeReply(answer.id(), answer.reply(), out);
        }

        @Override
        protected boolean sharesFrames() {
            return true;
        }

        @Override
        protected void closed(@Nullable Throwable cause) {}
    }
}
