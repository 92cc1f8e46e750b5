package dev.hawser.admin;

import dev.hawser.directory.topology.LeaderZones;
import dev.hawser.directory.topology.Topology;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Sha256;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * A node's copy of the directory in a few bytes, by which copies are compared without fetching them.
 *
 * @param outdated whether the node has had a later copy, as its bundle shows
 */
public record DirectoryMark(int node, long version, int tenants, Hash topology, LeaderZones leaderZones,
        boolean outdated) {
    private record Digested(Topology topology, Hash digest) {}

    /** A command that waits asks for the same mark again and again, and 600 nodes make half a megabyte. */
    private static volatile @Nullable Digested last;

    public static DirectoryMark of(int node, DirectoryView view) {
        return of(node, view, false);
    }

    public static DirectoryMark of(int node, DirectoryView view, boolean outdated) {
        return new DirectoryMark(node, view.version(), view.tenants(), digest(view.topology()), view.leaderZones(),
                outdated);
    }

    boolean describes(DirectoryView view) {
        return digest(view.topology()).equals(topology);
    }

    @SuppressWarnings("ReferenceEquality") // A topology is replaced when it changes, and is too large to compare.
    private static Hash digest(Topology topology) {
        Digested known = last;
        if (known == null || known.topology != topology) {
            WireWriter out = new WireWriter();
            topology.write(out);
            known = new Digested(topology, Sha256.of(out));
            last = known;
        }
        return known.digest;
    }

    public void write(WireWriter out) {
        topology.write(out.number(node).number(version).number(tenants));
        leaderZones.write(out);
        out.bool(outdated);
    }

    static DirectoryMark read(WireReader in) {
        return new DirectoryMark(in.smallNumber(), in.number(), in.smallNumber(), Hash.read(in),
                DirectoryView.readZones(in), in.hasMore() && in.bool());
    }
}
