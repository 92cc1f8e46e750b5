package dev.hawser.protocol.trust;

import dev.hawser.protocol.Shards;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.Body;
import dev.hawser.protocol.log.ControlEntry;
import dev.hawser.protocol.log.Header;
import dev.hawser.protocol.quorum.Checkpoint;
import dev.hawser.protocol.quorum.CheckpointBody;
import dev.hawser.wire.MalformedException;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.List;

/**
 * An earlier generation of the directory's members naming a later one: the configuration entry that they committed, the
 * headers after it, and their checkpoint on the last. Members refuse a configuration that was never ordered, so a
 * committed one is a majority's word.
 */
public record MembershipProof(Header header, ControlEntry controlEntry, List<Header> following, Checkpoint checkpoint) {
    /** Checks that the checkpoint covers the configuration; who signed the checkpoint is for the caller to check. */
    void requireChained(Hash cluster) {
        boolean chained = header.shard() == Shards.DIRECTORY && header.bodyDigest().equals(controlEntry.digest());
        LogPosition last = header.position(cluster);
        for (Header next : following) {
            chained &= next.previous().equals(last.hash());
            last = next.position(cluster);
        }
        CheckpointBody body = checkpoint.body();
        if (!chained || body.shard() != Shards.DIRECTORY || !body.position().equals(last)) {
            throw ProofException.at(Shards.DIRECTORY, header.index(), "its checkpoint does not cover this roster");
        }
    }

    public void write(WireWriter out) {
        WireWriter body = new WireWriter();
        controlEntry.write(body);
        checkpoint.write(header.write(out).bytes(body.toBytes()).list(following, Header::write));
    }

    public static MembershipProof read(WireReader in) {
        Header header = Header.read(in);
        if (WireReader.whole(in.bytes(), Body::read) instanceof ControlEntry controlEntry) {
            return new MembershipProof(header, controlEntry, in.list(Integer.MAX_VALUE, Header::read),
                    Checkpoint.read(in));
        }
        throw new MalformedException("a handover without a roster");
    }
}
