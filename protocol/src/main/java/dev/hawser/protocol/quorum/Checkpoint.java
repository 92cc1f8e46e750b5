package dev.hawser.protocol.quorum;

import dev.hawser.protocol.Shards;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.List;

/** A place in a log, sealed by a majority of the generation that it names: the only portable proof of a commit. */
public record Checkpoint(CheckpointBody body, List<Seal> seals) {
    public void write(WireWriter out) {
        body.write(out).list(seals, Seal::write);
    }

    public static Checkpoint read(WireReader in) {
        return new Checkpoint(CheckpointBody.read(in), in.list(Shards.MAX_MEMBERS, Seal::read));
    }
}
