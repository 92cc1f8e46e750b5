package dev.hawser.peer.message;

import dev.hawser.protocol.crypto.Hash;
import dev.hawser.wire.WireWriter;
import java.util.List;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A message on its way out. A short one is encoded at once, while its parts are in the sender's cache: otherwise each
 * peer's network thread would fetch them one by one from another core. So is all of a block but its entries.
 */
public final class EncodedMessage {
    /** Longer messages are mostly payload, which copies quickly from anywhere. */
    private static final int SHORT_WEIGHT = 16 << 10;

    private final Message message;
    private final byte @Nullable [] encoded;

    private EncodedMessage(Message message, byte @Nullable [] encoded) {
        this.message = message;
        this.encoded = encoded;
    }

    public static EncodedMessage of(Message message, WireWriter scratch) {
        if (message instanceof Message.Entries entries) {
            Frame.writeBeforeEntries(entries, scratch.reset());
        } else if (message.entryWeight() > SHORT_WEIGHT) {
            return new EncodedMessage(message, null);
        } else {
            Frame.write(message, scratch.reset());
        }
        return new EncodedMessage(message, scratch.toBytes());
    }

    /**
     * Writes what {@link Frame#read} reads.
     *
     * @param splice puts the first bytes of a block's array after what has been written so far
     */
    public static void writeFrame(Hash cluster, List<EncodedMessage> encodedMessages, WireWriter out,
            ObjIntConsumer<byte[]> splice) {
        Frame.begin(cluster, out).number(encodedMessages.size());
        for (EncodedMessage encodedMessage : encodedMessages) {
            if (encodedMessage.encoded == null) {
                Frame.write(encodedMessage.message, out);
            } else {
                out.raw(encodedMessage.encoded);
            }
            if (encodedMessage.message instanceof Message.Entries entries) {
                splice.accept(entries.block().bytes(), entries.block().encodedBytes());
            }
        }
    }

    public Message message() {
        return message;
    }

    /** Whether it was made from this very object. */
    @SuppressWarnings("ReferenceEquality")
    public boolean holds(Message same) {
        return message == same;
    }
}
