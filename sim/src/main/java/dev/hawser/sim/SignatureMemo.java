package dev.hawser.sim;

import com.amazon.corretto.crypto.provider.AmazonCorrettoCryptoProvider;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.wire.WireWriter;
import java.lang.reflect.Method;
import java.nio.ByteBuffer;
import java.security.InvalidKeyException;
import java.security.NoSuchAlgorithmException;
import java.security.PrivateKey;
import java.security.Provider;
import java.security.PublicKey;
import java.security.Signature;
import java.security.SignatureException;
import java.security.SignatureSpi;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Makes long runs three times cheaper, with the same results. Every node verifies every signature, and on one thread
 * that is the same sum many times over. So a signature that this thread made, for that digest and under that key, is
 * taken as good; any other is verified. The tests do not install this.
 */
final class SignatureMemo extends SignatureSpi {
    private static final String ALGORITHM = "Ed25519";
    private static final int REMEMBERED = 20_000;

    private record Signed(ByteBuffer digest, ByteBuffer signature) {}

    private static final ThreadLocal<Map<Signed, SignatureMemo>> SIGNERS = ThreadLocal.withInitial(HashMap::new);

    private final Signature real;
    private final WireWriter message = new WireWriter(Hash.BYTES);
    /** A verifier's key; or a signer's, once one of its signatures has really been verified under it. */
    private byte @Nullable [] publicKey;

    private SignatureMemo(Signature real) {
        this.real = real;
    }

    /** Call before any key is made, in a JVM with {@code --add-opens java.base/java.security=ALL-UNNAMED}. */
    static void install() throws ReflectiveOperationException {
        Provider product = AmazonCorrettoCryptoProvider.INSTANCE;
        Provider.Service original = product.getService("Signature", ALGORITHM);
        Provider plain = new Provider("plain", "1", "the signature library as it ships") {
        };
        serve(plain, () -> original.newInstance(null));
        serve(product, () -> new SignatureMemo(Signature.getInstance(ALGORITHM, plain)));
    }

    private interface Factory {
        Object make() throws NoSuchAlgorithmException;
    }

    private static void serve(Provider provider, Factory factory) throws ReflectiveOperationException {
        Method put = Provider.class.getDeclaredMethod("putService", Provider.Service.class);
        put.setAccessible(true);
        put.invoke(provider, new Provider.Service(provider, "Signature", ALGORITHM, "memo", List.of(), Map.of()) {
            @Override
            public Object newInstance(@Nullable Object parameter) throws NoSuchAlgorithmException {
                return factory.make();
            }
        });
    }

    @Override
    protected void engineInitSign(PrivateKey key) throws InvalidKeyException {
        real.initSign(key);
    }

    @Override
    protected void engineInitVerify(PublicKey key) throws InvalidKeyException {
        real.initVerify(key);
        publicKey = key.getEncoded();
    }

    @Override
    protected void engineUpdate(byte next) {
        message.u8(next);
    }

    @Override
    protected void engineUpdate(byte[] bytes, int offset, int length) {
        message.raw(Arrays.copyOfRange(bytes, offset, offset + length));
    }

    @Override
    protected byte[] engineSign() throws SignatureException {
        byte[] digest = takeMessage();
        real.update(digest);
        byte[] signature = real.sign();
        Map<Signed, SignatureMemo> signers = SIGNERS.get();
        if (signers.size() == REMEMBERED) {
            signers.clear();
        }
        signers.put(new Signed(ByteBuffer.wrap(digest), ByteBuffer.wrap(signature.clone())), this);
        return signature;
    }

    @Override
    protected boolean engineVerify(byte[] signature) throws SignatureException {
        byte[] digest = takeMessage();
        SignatureMemo signer = SIGNERS.get().get(new Signed(ByteBuffer.wrap(digest), ByteBuffer.wrap(signature)));
        if (signer != null && Arrays.equals(signer.publicKey, publicKey)) {
            return true;
        }
        real.update(digest);
        boolean valid = real.verify(signature);
        if (valid && signer != null) {
            signer.publicKey = publicKey;
        }
        return valid;
    }

    private byte[] takeMessage() {
        byte[] bytes = message.toBytes();
        message.reset();
        return bytes;
    }

    @Override
    @Deprecated
    protected void engineSetParameter(String name, Object value) {
        throw new UnsupportedOperationException("Ed25519 has no parameters");
    }

    @Override
    @Deprecated
    protected Object engineGetParameter(String name) {
        throw new UnsupportedOperationException("Ed25519 has no parameters");
    }
}
