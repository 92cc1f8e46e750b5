package dev.hawser.node.admin;

import dev.hawser.directory.Topology;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;

/** One node's copy of the directory, at {@code version} or a little later. */
public record DirectoryView(int servedBy, long version, int tenants, Topology topology) {
    void write(WireWriter out) {
        topology.write(out.number(servedBy).number(version).number(tenants));
    }

    static DirectoryView read(WireReader in) {
        return new DirectoryView(in.smallNumber(), in.number(), in.smallNumber(), Topology.read(in));
    }
}
