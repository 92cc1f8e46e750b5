package dev.hawser.client;

import dev.hawser.api.Anchor;
import dev.hawser.api.Reply.History.Part;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A part of a shard's log that a writer relies on, in the history of that name. */
public record Reliance(int shard, int history, Part part) {
    private record Names(int history, int guard) {}

    /** The shards that one node led share their names, which are written once. Kafka stores this, so the form can never change. */
    public static WireWriter write(List<Reliance> all, WireWriter out) {
        Map<Names, List<Reliance>> byNames = new LinkedHashMap<>();
        all.forEach(each -> byNames
                .computeIfAbsent(new Names(each.history, each.part.guard()), names -> new ArrayList<>()).add(each));
        byNames.forEach((names, some) -> out.number(Integer.toUnsignedLong(names.history))
                .number(Integer.toUnsignedLong(names.guard))
                .list(some, (each, to) -> to.number(each.shard).number(each.part.through())));
        return out;
    }

    /** Reads to the end. */
    public static List<Reliance> read(WireReader in) {
        List<Reliance> all = new ArrayList<>();
        while (in.hasMore()) {
            Names names = new Names((int) in.number(), (int) in.number());
            WireReader.require(names.history != Anchor.UNKNOWN && names.guard != Anchor.UNKNOWN,
                    "a writer has a guard");
            for (int left = in.smallNumber(); left > 0; left--) {
                all.add(new Reliance(in.smallNumber(), names.history, new Part(names.guard, in.number())));
            }
        }
        return all;
    }
}
