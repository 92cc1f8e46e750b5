package dev.hawser.lab.bench;

import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import java.util.function.Consumer;

/** A way to reach the cluster. It answers every request exactly once, within the timeout, on any thread. */
interface Driver {
    void send(Request request, Consumer<Reply> onReply);
}
