package dev.hawser.admin.pki;

import dev.hawser.directory.topology.IssuedKey;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * A node's next public keys.
 *
 * @param inUse its present key, if that has {@link HttpsNames} for the next to inherit
 */
public record KeyRequest(PublicKeys keys, @Nullable IssuedKey inUse) {
    /** Without names it is the keys alone, which is all that an earlier release reads. */
    public byte[] encode() {
        WireWriter out = keys.write(new WireWriter());
        if (inUse != null) {
            inUse.write(out);
        }
        return out.toBytes();
    }

    public static KeyRequest decode(byte[] bytes) {
        return WireReader.whole(bytes,
                in -> new KeyRequest(PublicKeys.read(in), in.hasMore() ? IssuedKey.read(in) : null));
    }
}
