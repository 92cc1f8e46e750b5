package dev.hawser.protocol.gate;

import dev.hawser.protocol.message.Message;

/** A message that has passed the {@link Gate}, which alone can make one. The consensus core accepts nothing else. */
public final class Verified {
    private final Peer from;
    private final Message message;

    Verified(Peer from, Message message) {
        this.from = from;
        this.message = message;
    }

    public Peer from() {
        return from;
    }

    public Message message() {
        return message;
    }
}
