package dev.hawser.engine.directory;

import dev.hawser.engine.liveness.FailureDetector;
import dev.hawser.engine.loop.Flusher;
import dev.hawser.engine.loop.Loop;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.ids.Id128;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Carries an operator's question to every node over the links that exist, and each answer back by the way that the question
 * came. It reads neither. Answers are sealed, and the operator calls a node whose answer is missing, so a member that
 * drops or invents some costs only time.
 */
public final class RollCallTree {
    /** Enough for the reports of about 14,000 shards. */
    public static final int MOST_ANSWER_BYTES = 8 << 20;
    public static final int MOST_QUESTION_BYTES = 16 << 10;
    /** So each source may cause about two roll calls a second. */
    private static final int MOST_OPEN_FROM_EACH = 10;

    private static final class Open {
        final int source;
        final Consumer<byte[]> back;
        final long since;
        long bytes;

        Open(int source, Consumer<byte[]> back, long since) {
            this.source = source;
            this.back = back;
            this.since = since;
        }
    }

    private final Loop loop;
    private final Flusher flusher;
    private final FailureDetector failureDetector;
    private final Map<Id128, Open> open = new HashMap<>();
    private volatile BiConsumer<byte[], Consumer<byte[]>> answerer = (_, _) -> {};

    public RollCallTree(Loop loop, Flusher flusher, FailureDetector failureDetector) {
        this.loop = loop;
        this.flusher = flusher;
        this.failureDetector = failureDetector;
    }

    /** It is given each question on the loop, and may answer once, from any thread. */
    public void answerWith(BiConsumer<byte[], Consumer<byte[]>> nodesOwn) {
        answerer = nodesOwn;
    }

    /** From any thread. The answers come on the loop, this node's among them. */
    public void call(byte[] question, Consumer<byte[]> answers) {
        Message.RollCall call = new Message.RollCall(Id128.random(loop.platform.random()), question);
        loop.post(() -> spread(loop.self(), call, answers));
    }

    public void onCall(int from, Message.RollCall call) {
        spread(from, call, answer -> {
            if (loop.platform.hasRoom(from)) {
                flusher.send(from, new Message.RollAnswer(call.id(), answer));
            }
        });
    }

    private void spread(int source, Message.RollCall call, Consumer<byte[]> back) {
        if (call.question().length > MOST_QUESTION_BYTES
                || open.containsKey(call.id())
                || open.values().stream().filter(each -> each.source == source).count() >= MOST_OPEN_FROM_EACH) {
            return;
        }
        open.put(call.id(), new Open(source, back, loop.now()));
        failureDetector.peers(_ -> true).stream().filter(peer -> peer != source)
                .forEach(peer -> flusher.send(peer, call));
        answerer.accept(call.question(), own -> loop.post(() -> onAnswer(new Message.RollAnswer(call.id(), own))));
    }

    public void onAnswer(Message.RollAnswer answer) {
        Open call = open.get(answer.id());
        if (call != null) {
            call.bytes += answer.weight();
            if (call.bytes <= MOST_ANSWER_BYTES) {
                call.back.accept(answer.answer());
            }
        }
    }

    public void eachSecond() {
        open.values().removeIf(call -> loop.now() - call.since > loop.timeouts.stragglers());
    }
}
