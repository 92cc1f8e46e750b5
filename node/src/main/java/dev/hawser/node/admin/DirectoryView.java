package dev.hawser.node.admin;

import dev.hawser.directory.NodeEntry;
import dev.hawser.directory.Topology;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.List;
import java.util.stream.IntStream;

/** One node's copy of the directory, at {@code version} or a little later. */
public record DirectoryView(int servedBy, long version, int tenants, Topology topology) {
    public void write(WireWriter out) {
        topology.write(out.number(servedBy).number(version).number(tenants));
    }

    public static DirectoryView read(WireReader in) {
        DirectoryView view = new DirectoryView(in.smallNumber(), in.number(), in.smallNumber(), Topology.read(in));
        List<NodeEntry> nodes = view.topology.nodes();
        // Otherwise one node's keys could be signed under another's id.
        WireReader.require(IntStream.range(0, nodes.size()).allMatch(at -> nodes.get(at).id() == at + 1),
                "the directory's nodes are out of order");
        return view;
    }
}
