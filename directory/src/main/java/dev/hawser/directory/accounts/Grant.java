package dev.hawser.directory.accounts;

import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;

/**
 * Access that an order gave: it added a node or, if {@code node} is 0, issued a credential.
 *
 * @param index the order's, which unlike its time and actor cannot be forged
 */
public record Grant(long index, int node, long credential) {
    public void write(WireWriter out) {
        out.number(index).number(node).i64(credential);
    }

    public static Grant read(WireReader in) {
        return new Grant(in.number(), in.smallNumber(), in.i64());
    }
}
