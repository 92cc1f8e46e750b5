package dev.hawser.protocol.crypto;

/** Where signature checks come from. Nodes use {@link VerifyingKey#verifier}, whose native code a client does not have. */
public interface Ed25519Library {
    VerifyingKey.Verifier verifier(VerifyingKey key);
}
