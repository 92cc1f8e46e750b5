package dev.hawser.directory.topology;

import dev.hawser.protocol.crypto.KeyCertificate;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.List;

/**
 * The public side of a node's next key. The node made the private halves and never sent them.
 *
 * @param certificates its TLS chain in DER, leaf first
 */
public record IssuedKey(KeyCertificate keyCertificate, List<byte[]> certificates) {
    public long rank() {
        return keyCertificate.rank();
    }

    public byte[] encode() {
        WireWriter out = new WireWriter();
        write(out);
        return out.toBytes();
    }

    public static IssuedKey decode(byte[] bytes) {
        return WireReader.whole(bytes, IssuedKey::read);
    }

    public void write(WireWriter out) {
        keyCertificate.write(out);
        out.list(certificates, (certificate, to) -> to.bytes(certificate));
    }

    public static IssuedKey read(WireReader in) {
        return new IssuedKey(KeyCertificate.read(in), in.list(1024, WireReader::bytes));
    }
}
