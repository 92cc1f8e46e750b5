package dev.hawser.client;

import dev.hawser.api.EraseOrder;
import dev.hawser.api.Key;
import dev.hawser.api.Pass;
import dev.hawser.api.Request;
import dev.hawser.transport.Identity;
import dev.hawser.wire.Memo;
import java.security.SecureRandom;
import org.bouncycastle.math.ec.rfc8032.Ed25519;

/**
 * Makes keys, and a {@link Pass} once for each key and node. Thread-safe. The JDK's Ed25519 takes twenty times as
 * long, which a service with thousands of keys would feel.
 */
public final class Passes {
    private record Wanted(String key, int node, long rank) {}

    private final Memo<Wanted, String> made = Memo.sizedByHeap();

    public static Key newKey(SecureRandom random) {
        byte[] secret = new byte[Key.SECRET_BYTES];
        random.nextBytes(secret);
        byte[] publicKey = new byte[Key.PUBLIC_BYTES];
        Ed25519.generatePublicKey(Key.seed(secret), 0, publicKey, 0);
        return Key.signing(secret, publicKey);
    }

    /** What to show a node in place of the key, which is never sent. Nor is a pass that is for another node. */
    public String toShow(String key, Identity node) {
        if (key.isEmpty()) {
            return key;
        }
        if (Pass.isOne(key)) {
            return key.startsWith(Pass.addressee(node.node(), node.rank())) ? key : "misaddressed";
        }
        Wanted wanted = new Wanted(key, node.node(), node.rank());
        String pass = made.get(wanted);
        if (pass == null) {
            Key parsed = Key.parse(key);
            if (parsed == null) {
                // With one letter mistyped or missing it is still a secret, and no node would take it.
                return "damaged";
            }
            pass = sign(parsed, node).text();
            made.put(wanted, pass);
        }
        return pass;
    }

    /** The request with its key's order. It is left as it is if it has one, or if its key cannot sign. */
    public static Request.Erase sign(Request.Erase erase, String cluster, long nowMillis) {
        Key key = Key.parse(erase.key());
        if (key == null || erase.order() != null) {
            return erase;
        }
        EraseOrder order = EraseOrder.blank(key, nowMillis);
        byte[] digest = order.digest(cluster, erase.tenant(), erase.stream());
        Ed25519.sign(key.seed(), 0, digest, 0, digest.length, order.signature(), 0);
        return new Request.Erase(erase.key(), erase.tenant(), erase.stream(), order);
    }

    private static Pass sign(Key key, Identity node) {
        Pass pass = new Pass(node.node(), node.rank(), key.name(), key.notBefore(), new byte[Pass.SIGNATURE_BYTES]);
        byte[] digest = pass.digest(node.cluster());
        Ed25519.sign(key.seed(), 0, pass.publicKey(), 0, digest, 0, digest.length, pass.signature(), 0);
        return pass;
    }
}
