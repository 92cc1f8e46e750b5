package dev.hawser.protocol.quorum;

import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;

/** The generations of members whose majorities are needed: one, or two during a joint change. */
public record Electorate(int generation, int next) {
    public WireWriter write(WireWriter out) {
        return out.number(generation).number(next);
    }

    public static Electorate read(WireReader in) {
        Electorate electorate = new Electorate(in.smallNumber(), in.smallNumber());
        WireReader.require(electorate.next >= electorate.generation, "generations out of order");
        return electorate;
    }
}
