package dev.hawser.protocol.crypto;

import dev.hawser.api.KeyRank;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Verifies seals, paying for each key certificate and each flush's signature once. Thread-safe; one for each node. */
public final class SealChecker {
    public static final int FEW_SIGNATURES = 512;

    private record Checked(Hash root, KeyCertificate signer, byte[] signature) {}

    /** Each rotation brings a key of every node, and most are never seen again. */
    private static final int MOST_KEYS = 2048;

    /** A flush's statements arrive in order, so each shares its signature and most of its path with the one before. */
    private static final class Recent implements Seal.Branches {
        private record Branch(Hash left, Hash right, Hash parent) {}

        private final @Nullable Branch[] byLevel = new Branch[Seal.MAX_DEPTH];
        private @Nullable Checked last;
        private long signaturesChecked;

        @Override
        public Hash of(int level, Hash left, Hash right) {
            Branch known = byLevel[level];
            if (known == null || !known.left.equals(left) || !known.right.equals(right)) {
                known = new Branch(left, right, Seal.branch(left, right));
                byLevel[level] = known;
            }
            return known.parent;
        }
    }

    private final ThreadLocal<Recent> recent = ThreadLocal.withInitial(Recent::new);
    private final Hash cluster;
    private final IntFunction<@Nullable VerifyingKey> authorities;
    private final Map<KeyCertificate, VerifyingKey.Verifier> enrolled = new ConcurrentHashMap<>();
    private final CheckedSeals checked;
    private final Ed25519Library library;

    /** {@code authorities} gives the key of each authority epoch, or null for one that is not known. */
    public SealChecker(Hash cluster, IntFunction<@Nullable VerifyingKey> authorities) {
        this(cluster, authorities, FEW_SIGNATURES);
    }

    public SealChecker(Hash cluster, IntFunction<@Nullable VerifyingKey> authorities, int rememberedSignatures) {
        this(cluster, authorities, rememberedSignatures, VerifyingKey::verifier);
    }

    public SealChecker(Hash cluster, IntFunction<@Nullable VerifyingKey> authorities, int rememberedSignatures,
            Ed25519Library library) {
        this.library = library;
        checked = new CheckedSeals(rememberedSignatures);
        this.cluster = cluster;
        this.authorities = authorities;
    }

    /** Whether an enrolled key sealed the statement. Whether that key may still speak is for the caller to decide. */
    public boolean verifies(Seal seal, Hash statement) {
        Recent seen = recent.get();
        Hash root = seal.root(statement, seen);
        Checked last = seen.last;
        if (last != null && last.root.equals(root) && last.signer.equals(seal.signer())
                && Arrays.equals(last.signature, seal.signature())) {
            return true;
        }
        Hash digest = CheckedSeals.digest(root, seal);
        if (!checked.contains(digest)) {
            seen.signaturesChecked++;
            VerifyingKey.Verifier verifier = verifier(seal.signer());
            if (verifier == null
                    || !verifier.signed(Seal.signedDigest(cluster, seal.signer(), root), seal.signature())) {
                return false;
            }
            checked.add(digest);
        }
        seen.last = new Checked(root, seal.signer(), seal.signature());
        return true;
    }

    /** How many signatures the calling thread has had to check, because they were not remembered. */
    public long signaturesChecked() {
        return recent.get().signaturesChecked;
    }

    private VerifyingKey.@Nullable Verifier verifier(KeyCertificate keyCertificate) {
        VerifyingKey.Verifier verifier = enrolled.get(keyCertificate);
        if (verifier == null) {
            VerifyingKey authority = authorities.apply(KeyRank.authority(keyCertificate.rank()));
            if (authority != null
                    && library.verifier(authority).signed(keyCertificate.digest(cluster), keyCertificate.signature())) {
                verifier = library.verifier(keyCertificate.key());
                if (enrolled.size() >= MOST_KEYS) {
                    enrolled.clear();
                }
                enrolled.put(keyCertificate, verifier);
            }
        }
        return verifier;
    }
}
