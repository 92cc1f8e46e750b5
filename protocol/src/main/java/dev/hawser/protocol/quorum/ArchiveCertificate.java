package dev.hawser.protocol.quorum;

import dev.hawser.protocol.Shards;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.Arrays;
import java.util.List;

/** A majority's seals on a statement. Once it is committed in the shard's log, replicas may trim what it covers. */
public record ArchiveCertificate(ArchiveStatement statement, List<Seal> seals) {
    /** The last index that it covers. */
    public long through() {
        return statement.end().index();
    }

    /** Seals have no equality of their own. */
    public boolean isSame(ArchiveCertificate other) {
        return Arrays.equals(write(new WireWriter()).toBytes(), other.write(new WireWriter()).toBytes());
    }

    public WireWriter write(WireWriter out) {
        return statement.write(out).list(seals, Seal::write);
    }

    public static ArchiveCertificate read(WireReader in) {
        return new ArchiveCertificate(ArchiveStatement.read(in), in.list(Shards.MAX_MEMBERS, Seal::read));
    }
}
