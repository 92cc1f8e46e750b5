package dev.hawser.admin.pki;

import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.hawser.protocol.crypto.Hash;
import dev.hawser.wire.MalformedException;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class PublicKeysTest {
    @Test
    void aKeyOfSmallOrderCannotBeOfferedForEnrolment() {
        byte[] offer = SecretKeys.generate().publicKeys().encode();
        PublicKeys.decode(offer);
        Arrays.fill(offer, 0, Hash.BYTES, (byte) 0);
        assertThrows(MalformedException.class, () -> PublicKeys.decode(offer));
    }
}
