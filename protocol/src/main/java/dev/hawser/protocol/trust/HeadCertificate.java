package dev.hawser.protocol.trust;

import dev.hawser.protocol.Shards;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.List;

/** A head, sealed by a majority of one generation of the directory's members. */
public record HeadCertificate(DirectoryHead head, int generation, List<Seal> seals) {
    public void write(WireWriter out) {
        head.write(out).number(generation).list(seals, Seal::write);
    }

    public static HeadCertificate read(WireReader in) {
        return new HeadCertificate(DirectoryHead.read(in), in.smallNumber(), in.list(Shards.MAX_MEMBERS, Seal::read));
    }
}
