package dev.hawser.node.operations;

import static dev.hawser.directory.records.Access.MONITOR;
import static dev.hawser.directory.records.Access.PROVISIONER;

import dev.hawser.admin.RollCall;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Pass;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.directory.Build;
import dev.hawser.directory.Directory;
import dev.hawser.engine.Engine;
import dev.hawser.engine.directory.RollCallTree;
import dev.hawser.node.runtime.NodeContext;
import dev.hawser.pools.Resource;
import dev.hawser.wire.MalformedException;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A node's two parts in a {@link RollCall}: gathering the answers for an operator, and giving its own. */
public final class RollCalls {
    private static final Duration LONGEST = Duration.ofSeconds(3);

    /** The pass is the one that the gathering node was shown. */
    private record Question(String pass, RollCall call) {}

    private final Engine engine;
    private final Directory directory;
    private final Operations operations;
    private final long silenceNanos;

    private RollCalls(NodeContext node, Operations operations) {
        this.operations = operations;
        engine = node.engine();
        directory = engine.directory();
        silenceNanos = Math.min(node.config().failureTimeout().toNanos(), LONGEST.toNanos());
    }

    public static void register(NodeContext node, Operations operations) {
        RollCalls rollCalls = new RollCalls(node, operations);
        operations.registerForAdmins(RollCall.CALL, (_, call) -> rollCalls.gather(call), MONITOR, PROVISIONER);
        node.engine().rollCalls().answerWith(rollCalls::answer);
    }

    /** Returns once all have answered, or no more do. */
    private Reply gather(Request.Call request) throws InterruptedException {
        RollCall call = WireReader.whole(request.body(), RollCall::read);
        // A key in place of a pass would be sent to every node.
        if (directory.level() < Build.SECOND_LEVEL || !Pass.isOne(request.key())) {
            return Reply.Failure.of(ErrorCode.BAD_REQUEST, "a roll call needs a pass, and the cluster's second level");
        }
        Operations.reserve(Resource.BYTES, RollCallTree.MOST_ANSWER_BYTES);
        BlockingQueue<byte[]> arrivals = new LinkedBlockingQueue<>();
        engine.rollCalls().call(call.write(new WireWriter().string(request.key())).toBytes(), arrivals::add);
        List<byte[]> answers = new ArrayList<>();
        BitSet awaited = (BitSet) call.nodes().clone();
        long deadline = System.nanoTime() + LONGEST.toNanos();
        while (!awaited.isEmpty()) {
            byte[] answer = arrivals.poll(Math.min(silenceNanos, deadline - System.nanoTime()), TimeUnit.NANOSECONDS);
            if (answer == null) {
                break;
            }
            try {
                awaited.clear(RollCall.Answer.decode(answer).seal().node());
                answers.add(answer);
            } catch (MalformedException garbled) {
                // The caller would refuse the whole list.
            }
        }
        return new Reply.Result(new WireWriter().list(answers, (answer, out) -> out.bytes(answer)).toBytes());
    }

    private void answer(byte[] encoded, Consumer<byte[]> back) {
        Question question = questionFor(encoded);
        if (question != null) {
            RollCall call = question.call;
            Thread.startVirtualThread(() -> {
                Reply reply = operations.callAs(new Request.Call(question.pass, call.operation(), call.body()));
                if (reply != null) {
                    back.accept(call.answer(engine.signer(), reply).encode());
                }
            });
        }
    }

    /** Null unless it is for this node, with a pass whose node's key is still in force. */
    private @Nullable Question questionFor(byte[] encoded) {
        try {
            Question question = WireReader.whole(encoded, in -> new Question(in.string(), RollCall.read(in)));
            Pass pass = Pass.parse(question.pass);
            return pass != null && pass.rank() >= directory.keyFloor(pass.node())
                    && question.call.nodes().get(engine.signer().keyCertificate().node()) ? question : null;
        } catch (MalformedException garbled) {
            return null;
        }
    }
}
