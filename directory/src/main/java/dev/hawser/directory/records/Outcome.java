package dev.hawser.directory.records;

import dev.hawser.protocol.ids.Id128;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * What became of one order: a line of the audit list.
 *
 * @param index where it stands in the directory's log
 * @param firstShard where the shards of the tenants that it created start; they follow one another from there
 * @param refusal why it changed nothing, or null if it was applied
 */
public record Outcome(Id128 order, long index, String actor, long timeMillis, int authority, String summary,
        int firstShard,
        @Nullable String refusal) {
    /** With this refusal, {@code timeMillis} is by the clock of the directory's leader. */
    public static final String EXPIRED = "the order reached the directory more than "
            + SignedCommand.GOOD_FOR.toMinutes() + " minutes after its date; check the clocks, and give a new one";
    /** The refusal of an order whose {@link Change.AsOf} is from before another order about the same thing. */
    public static final String OVERTAKEN = "another order about the same thing came while this one was under way, so this one is void;"
            + " see `hawser audit`, and give it again if it is still wanted";
    /** The same for a related order, or a recovery. A signer that is still waiting gives its order again. */
    public static final String OUTDATED = "the directory changed while this order was under way, so it is void; give it again if it is still wanted";

    public void write(WireWriter out) {
        order.write(out).number(index).string(actor).number(timeMillis).number(authority).string(summary)
                .number(firstShard)
                .optional(refusal, (text, to) -> to.string(text));
    }

    public static Outcome read(WireReader in) {
        return new Outcome(Id128.read(in), in.number(), in.string(), in.number(), in.smallNumber(), in.string(),
                in.smallNumber(), in.optional(WireReader::string));
    }
}
