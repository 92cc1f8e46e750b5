package dev.hawser.peer.gate;

import dev.hawser.peer.message.Message;
import dev.hawser.protocol.ids.Id128;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** A message that has passed the {@link Gate}, which alone can make one. The consensus core accepts nothing else. */
public final class Verified {
    private final Peer from;
    private final Message message;
    private final boolean costSignature;
    private final IntPredicate shared;
    private final @Nullable Id128 history;

    Verified(Peer from, Message message, @Nullable Id128 history, boolean costSignature, IntPredicate shared) {
        this.history = history;
        this.shared = shared;
        this.from = from;
        this.message = message;
        this.costSignature = costSignature;
    }

    public Peer from() {
        return from;
    }

    /** For a block's ack, whose shards the gate cannot know: whether the directory puts both nodes in this one. */
    public boolean isFromMemberOf(int shard) {
        return shared.test(shard);
    }

    public Message message() {
        return message;
    }

    /** The history that the sender's replica is in. Null for a block's entries, which their hashes bind to one. */
    public @Nullable Id128 history() {
        return history;
    }

    /** Whether the gate checked a signature for it that no earlier message had paid for. */
    public boolean costSignature() {
        return costSignature;
    }
}
