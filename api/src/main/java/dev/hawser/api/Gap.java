package dev.hawser.api;

import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * A place where a feed has passed over removed events.
 *
 * @param stream null if they may be of several streams
 * @param index where it ends in its shard's log
 * @param after how many of the page's events in that entry come before it
 * @param events how many of that entry's it stands for, whatever their times. A place within the entry still counts them.
 */
public record Gap(String tenant, @Nullable String stream, Reason reason, long index, int after, int events) {
    /** Ordinals are on the wire. */
    public enum Reason {
        EXPIRED, ERASED, DELETED;

        /** The stable name, such as {@code expired}. */
        public String code() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** What is missing, in words. */
    public String describe() {
        return switch (reason) {
            case EXPIRED ->
                "expired events of " + (stream == null ? tenant : "the stream '" + stream + "' of " + tenant);
            case ERASED -> "events of the erased stream '" + stream + "' of " + tenant;
            case DELETED -> "events of the deleted tenant " + tenant;
        };
    }

    void write(WireWriter out) {
        out.string(tenant).optional(stream, (text, to) -> to.string(text)).u8(reason.ordinal()).number(index)
                .number(after).number(events);
    }

    static Gap read(WireReader in) {
        return new Gap(in.string(), in.optional(WireReader::string), in.choice(List.of(Reason.values())), in.number(),
                in.smallNumber(), in.smallNumber());
    }
}
