package dev.hawser.peer.gate;

import dev.hawser.peer.message.Message;
import java.util.function.IntPredicate;

/** A message that has passed the {@link Gate}, which alone can make one. The consensus core accepts nothing else. */
public final class Verified {
    private final Peer from;
    private final Message message;
    private final boolean costSignature;
    private final IntPredicate shared;

    Verified(Peer from, Message message, boolean costSignature, IntPredicate shared) {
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

    /** Whether the gate checked a signature for it that no earlier message had paid for. */
    public boolean costSignature() {
        return costSignature;
    }
}
