package dev.hawser.node.runtime;

import com.amazon.corretto.crypto.provider.AmazonCorrettoCryptoProvider;
import java.security.NoSuchAlgorithmException;
import java.security.Provider;
import java.security.Security;
import org.jspecify.annotations.Nullable;

/**
 * Has native code check the signatures of certificates. The JDK takes 5 ms for one until it has compiled some very long
 * methods, and a node meets all other nodes' new certificates within seconds of a rotation. The library's whole provider is not
 * put first, since the JDK's hashes are quicker on short input.
 */
public final class NativeEcdsa extends Provider {
    private static final long serialVersionUID = 1;
    private static final String TYPE = "Signature";
    private static final String ALGORITHM = "SHA256withECDSA";

    private NativeEcdsa() {
        super("NativeEcdsa", "1", ALGORITHM + " by AWS-LC");
        Service theirs = AmazonCorrettoCryptoProvider.INSTANCE.getService(TYPE, ALGORITHM);
        putService(new Service(this, TYPE, ALGORITHM, theirs.getClassName(), null, null) {
            @Override
            public Object newInstance(@Nullable Object parameter) throws NoSuchAlgorithmException {
                return theirs.newInstance(parameter);
            }
        });
    }

    /** For the whole process. */
    public static void install() {
        Security.insertProviderAt(new NativeEcdsa(), 1);
    }
}
