package dev.hawser.admin.pki;

import java.util.Arrays;

import org.jspecify.annotations.Nullable;

import dev.hawser.protocol.crypto.Domain;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Sha256;
import dev.hawser.protocol.crypto.SigningKey;
import dev.hawser.protocol.crypto.VerifyingKey;

/**
 * Tells one running node from any other holder of its keys. It is the public half of a key that each of its processes
 * makes and never stores, and the operator reads it on the node's machine.
 */
public record Fingerprint(int node, VerifyingKey key) {
    /** Takes a challenge, and gives the signature alone. It changes nothing, and needs no quorum. */
    public static final String CALL = "fingerprint";

    /** Appends a signature to a node's encoded {@link KeyRequest}, in answer to the caller's random challenge. */
    public static byte[] sign(SigningKey key, byte[] challenge, byte[] request) {
        byte[] signed = Arrays.copyOf(request, request.length + SigningKey.SIGNATURE_BYTES);
        System.arraycopy(key.sign(digest(challenge, request)), 0, signed, request.length, SigningKey.SIGNATURE_BYTES);
        return signed;
    }

    /** The request, or null if this node did not sign it. */
    public byte @Nullable [] open(byte[] challenge, byte[] signed) {
        byte[] request = Arrays.copyOf(signed, Math.max(0, signed.length - SigningKey.SIGNATURE_BYTES));
        return key.signed(digest(challenge, request), Arrays.copyOfRange(signed, request.length, signed.length))
                ? request
                : null;
    }

    private static Hash digest(byte[] challenge, byte[] request) {
        return Sha256.of(Domain.KEY_OFFER.begin().bytes(challenge).bytes(request));
    }

    /** As {@link #parse} reads it. */
    public String line() {
        return node + " " + key.bits();
    }

    /** Throws {@link IllegalArgumentException} if it is no {@link #line}. */
    public static Fingerprint parse(String line) {
        if (!line.matches("\\d{1,9}\\s+\\p{XDigit}{64}")) {
            throw new IllegalArgumentException("is not a node's id and 64 hexadecimal digits");
        }
        String[] words = line.split("\\s+", 2);
        return new Fingerprint(Integer.parseInt(words[0]), new VerifyingKey(Hash.parse(words[1])));
    }
}
