package dev.hawser.directory.topology;

import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The zones in which the operator wants the shards' leaders, the best first. It steers elections, and no safety rule reads it. */
public record LeaderZones(List<String> names) {
    public static final LeaderZones NONE = new LeaderZones(List.of());
    private static final int MOST_NAMED = 12;

    /** 0 for the best. Zones that are not named share the last place. */
    public int rank(String zone) {
        int place = names.indexOf(zone);
        return place < 0 ? names.size() : place;
    }

    /** Why these cannot be ordered in that cluster, or null. */
    public @Nullable String problem(Topology topology) {
        Set<String> known = topology.members().stream().map(node -> node.spec().zone())
                .collect(Collectors.toCollection(TreeSet::new));
        Set<String> seen = new HashSet<>();
        for (String name : names) {
            if (!known.contains(name)) {
                return "no node is in zone '" + name + "'; the zones are "
                        + known.stream().limit(MOST_NAMED).collect(Collectors.joining(" "))
                        + (known.size() > MOST_NAMED ? " ..." : "");
            } else if (!seen.add(name)) {
                return "zone '" + name + "' is named twice";
            }
        }
        return null;
    }

    /** Such as "east, then west". */
    public String describe() {
        return names.isEmpty() ? "no zone" : String.join(", then ", names);
    }

    public void write(WireWriter out) {
        out.list(names, (name, to) -> to.string(name));
    }

    public static LeaderZones read(WireReader in) {
        return new LeaderZones(in.list(Integer.MAX_VALUE, WireReader::string));
    }
}
