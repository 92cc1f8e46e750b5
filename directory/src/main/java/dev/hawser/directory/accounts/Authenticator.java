package dev.hawser.directory.accounts;

import dev.hawser.api.Key;
import dev.hawser.api.Pass;
import dev.hawser.directory.records.Access;
import dev.hawser.directory.records.Credential;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.VerifyingKey;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.wire.Memo;
import dev.hawser.wire.WireReader;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Finds the credential that a key or a pass proves. A pass costs one signature check, not one for each request. */
public final class Authenticator {
    private final Hash cluster;
    private final Accounts accounts;
    private final Memo<String, Id128> verified = Memo.sizedByHeap();

    public Authenticator(Hash cluster, Accounts accounts) {
        this.cluster = cluster;
        this.accounts = accounts;
    }

    @Nullable
    public Credential authenticate(String shown) {
        if (Pass.isOne(shown)) {
            Id128 hash = verified.get(shown);
            return hash == null ? verify(shown) : inForce(hash);
        }
        BearerKey key = BearerKey.parse(shown);
        return key == null ? null : inForce(key.hash());
    }

    public static long notBefore(String shown) {
        Pass pass = Pass.parse(shown);
        Key key = Key.parse(shown);
        return pass != null ? pass.notBefore() : key != null ? key.notBefore() : 0;
    }

    private @Nullable Credential verify(String text) {
        Pass pass = Pass.parse(text);
        if (pass == null) {
            return null;
        }
        Credential credential = signer(pass.name(), WireReader.whole(pass.digest(cluster.toString()), Hash::read),
                pass.signature());
        if (credential != null) {
            verified.put(text, new Id128(credential.id(), credential.check()));
        }
        return credential;
    }

    /** The credential with this {@link Key#name()}, if it is in force and made the signature. */
    public @Nullable Credential signer(byte[] name, Hash digest, byte[] signature) {
        Credential credential = inForce(BearerKey.hash(name));
        return credential != null && WireReader
                .whole(Arrays.copyOfRange(name, Key.NAME_BYTES - Key.PUBLIC_BYTES, Key.NAME_BYTES), VerifyingKey::read)
                .signed(digest, signature) ? credential : null;
    }

    private @Nullable Credential inForce(Id128 hash) {
        Credential found = accounts.credentials.get(hash.high());
        return found != null && found.check() == hash.low() && found.access() != Access.REVOKED ? found : null;
    }
}
