package dev.hawser.node.operations;

import static dev.hawser.directory.records.Access.MONITOR;
import static dev.hawser.directory.records.Access.PROVISIONER;

import dev.hawser.admin.RollCall;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import dev.hawser.directory.Directory;
import dev.hawser.directory.records.Credential;
import dev.hawser.engine.Engine;
import dev.hawser.engine.directory.RollCallTree;
import dev.hawser.node.runtime.NodeContext;
import dev.hawser.pools.Resource;
import dev.hawser.wire.MalformedException;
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
        operations.registerForAdmins(RollCall.CALL, (_, call) -> rollCalls.gather(call.body()), MONITOR, PROVISIONER);
        node.engine().rollCalls().answerWith(rollCalls::answer);
    }

    /** Returns once all have answered, or no more do. */
    private Reply gather(byte[] encoded) throws InterruptedException {
        RollCall.Signed question = RollCall.Signed.decode(encoded);
        if (question.asker(directory, System.currentTimeMillis()) == null) {
            return Reply.Failure.of(ErrorCode.BAD_REQUEST,
                    "a roll call needs a signature of the last minute");
        }
        Operations.reserve(Resource.BYTES, RollCallTree.MOST_ANSWER_BYTES);
        BlockingQueue<byte[]> arrivals = new LinkedBlockingQueue<>();
        engine.rollCalls().call(encoded, arrivals::add);
        List<byte[]> answers = new ArrayList<>();
        BitSet awaited = (BitSet) question.call().nodes().clone();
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
        RollCall.Signed question = questionFor(encoded);
        // A node that is left out is called directly, where the authority's holder can show itself.
        if (question != null && engine.mayHonourKeys()) {
            RollCall call = question.call();
            Thread.startVirtualThread(() -> {
                Credential asker = question.asker(directory, System.currentTimeMillis());
                if (asker != null) {
                    Reply reply = operations.callAs(asker, call.operation(), call.body());
                    back.accept(call.answer(engine.signer(), reply).encode());
                }
            });
        }
    }

    /** Null unless it is for this node. */
    private RollCall.@Nullable Signed questionFor(byte[] encoded) {
        try {
            RollCall.Signed question = RollCall.Signed.decode(encoded);
            return question.call().nodes().get(engine.signer().keyCertificate().node()) ? question : null;
        } catch (MalformedException garbled) {
            return null;
        }
    }
}
