package dev.hawser.admin;

import dev.hawser.directory.topology.LeaderZones;
import dev.hawser.directory.topology.NodeEntry;
import dev.hawser.directory.topology.Topology;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.List;
import java.util.stream.IntStream;

/** A copy of the directory, at {@code version} or a little later. */
public record DirectoryView(long version, int tenants, Topology topology, LeaderZones leaderZones) {
    public DirectoryView(long version, int tenants, Topology topology) {
        this(version, tenants, topology, LeaderZones.NONE);
    }

    public void write(WireWriter out) {
        topology.write(out.number(version).number(tenants));
        leaderZones.write(out);
    }

    public static DirectoryView read(WireReader in) {
        DirectoryView view = new DirectoryView(in.number(), in.smallNumber(), Topology.read(in), readZones(in));
        List<NodeEntry> nodes = view.topology.nodes();
        // Otherwise one node's keys could be signed under another's id.
        WireReader.require(IntStream.range(0, nodes.size()).allMatch(at -> nodes.get(at).id() == at + 1),
                "the directory's nodes are out of order");
        return view;
    }

    /** A release from before level 4 sends none. */
    static LeaderZones readZones(WireReader in) {
        return in.hasMore() ? LeaderZones.read(in) : LeaderZones.NONE;
    }
}
