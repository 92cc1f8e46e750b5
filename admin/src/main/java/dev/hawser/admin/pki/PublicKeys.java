package dev.hawser.admin.pki;

import dev.hawser.protocol.crypto.VerifyingKey;
import dev.hawser.transport.Der;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.security.PublicKey;

/** The public halves of a node's two keys: Ed25519 for seals, and P-256 for TLS. */
public record PublicKeys(VerifyingKey signing, PublicKey tls) {
    public PublicKeys {
        WireReader.require(!signing.isWeak(), "the signing key is one with which anyone can sign");
    }

    public byte[] encode() {
        return write(new WireWriter()).toBytes();
    }

    WireWriter write(WireWriter out) {
        return signing.write(out).bytes(tls.getEncoded());
    }

    public static PublicKeys decode(byte[] bytes) {
        return WireReader.whole(bytes, PublicKeys::read);
    }

    static PublicKeys read(WireReader in) {
        return new PublicKeys(VerifyingKey.read(in), Der.publicKey(in.bytes()));
    }
}
