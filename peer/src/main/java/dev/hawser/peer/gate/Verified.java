package dev.hawser.peer.gate;

import dev.hawser.peer.message.Message;

/** A message that has passed the {@link Gate}, which alone can make one. The consensus core accepts nothing else. */
public final class Verified {
    private final Peer from;
    private final Message message;
    private final boolean costSignature;

    Verified(Peer from, Message message, boolean costSignature) {
        this.from = from;
        this.message = message;
        this.costSignature = costSignature;
    }

    public Peer from() {
        return from;
    }

    public Message message() {
        return message;
    }

    /** Whether the gate checked a signature for it that no earlier message had paid for. */
    public boolean costSignature() {
        return costSignature;
    }
}
