package dev.hawser.protocol.trust;

import dev.hawser.protocol.Shards;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.Position;
import dev.hawser.protocol.log.Body;
import dev.hawser.protocol.log.Control;
import dev.hawser.protocol.log.Header;
import dev.hawser.protocol.quorum.Checkpoint;
import dev.hawser.protocol.quorum.Claim;
import dev.hawser.wire.MalformedException;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.List;

/**
 * An earlier generation of the directory's members naming a later one: the roster entry that they committed, the
 * headers after it, and their checkpoint on the last. Members refuse a roster that was never ordered, so a committed
 * one is a majority's word.
 */
public record Handover(Header header, Control control, List<Header> following, Checkpoint checkpoint) {
    /** Checks that the checkpoint covers the roster; who signed the checkpoint is for the caller to check. */
    void requireChained(Hash cluster) {
        boolean chained = header.shard() == Shards.DIRECTORY && header.bodyDigest().equals(control.digest());
        Position last = header.position(cluster);
        for (Header next : following) {
            chained &= next.previous().equals(last.hash());
            last = next.position(cluster);
        }
        Claim claim = checkpoint.claim();
        if (!chained || claim.shard() != Shards.DIRECTORY || !claim.position().equals(last)) {
            throw ProofException.at(Shards.DIRECTORY, header.index(), "its checkpoint does not cover this roster");
        }
    }

    public void write(WireWriter out) {
        WireWriter body = new WireWriter();
        control.write(body);
        checkpoint.write(header.write(out).bytes(body.toBytes()).list(following, Header::write));
    }

    public static Handover read(WireReader in) {
        Header header = Header.read(in);
        if (WireReader.whole(in.bytes(), Body::read) instanceof Control control) {
            return new Handover(header, control, in.list(Integer.MAX_VALUE, Header::read), Checkpoint.read(in));
        }
        throw new MalformedException("a handover without a roster");
    }
}
