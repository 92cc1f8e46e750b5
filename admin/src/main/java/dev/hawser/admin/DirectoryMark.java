package dev.hawser.admin;

import dev.hawser.directory.topology.Topology;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Sha256;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;

/** A node's copy of the directory in a few bytes, by which copies are compared without fetching them. */
public record DirectoryMark(int node, long version, int tenants, Hash topology) {
    public static DirectoryMark of(int node, DirectoryView view) {
        return new DirectoryMark(node, view.version(), view.tenants(), digest(view.topology()));
    }

    boolean describes(DirectoryView view) {
        return digest(view.topology()).equals(topology);
    }

    private static Hash digest(Topology topology) {
        WireWriter out = new WireWriter();
        topology.write(out);
        return Sha256.of(out);
    }

    public void write(WireWriter out) {
        topology.write(out.number(node).number(version).number(tenants));
    }

    static DirectoryMark read(WireReader in) {
        return new DirectoryMark(in.smallNumber(), in.number(), in.smallNumber(), Hash.read(in));
    }
}
