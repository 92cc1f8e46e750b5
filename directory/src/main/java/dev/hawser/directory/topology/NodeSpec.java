package dev.hawser.directory.topology;

import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;

/** What a node is given when it joins. Addresses are {@code host:port}. */
public record NodeSpec(int id, String zone, String peer, String client, String http) {
    public NodeSpec withId(int other) {
        return new NodeSpec(other, zone, peer, client, http);
    }

    public void write(WireWriter out) {
        out.number(id).string(zone).string(peer).string(client).string(http);
    }

    public static NodeSpec read(WireReader in) {
        return new NodeSpec(in.smallNumber(), in.string(), in.string(), in.string(), in.string());
    }
}
