package dev.hawser.protocol.crypto;

import dev.hawser.api.KeyRank;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Verifies seals, paying for each enrolment and each flush's signature once. Thread-safe; one for each node. */
public final class SealChecker {
    private static final int REMEMBERED_SIGNATURES = 4096;

    private record Checked(Hash root, Enrolment signer, byte[] signature) {}

    /** A flush's statements arrive in order, so each shares most of its path with the one before. */
    private static final class RecentBranches implements Seal.Branches {
        private record Branch(Hash left, Hash right, Hash parent) {}

        private final @Nullable Branch[] byLevel = new Branch[Seal.MAX_DEPTH];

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

    private final ThreadLocal<RecentBranches> recent = ThreadLocal.withInitial(RecentBranches::new);
    private final Hash cluster;
    private final IntFunction<@Nullable VerifyingKey> authorities;
    private final Map<Enrolment, VerifyingKey.Verifier> enrolled = new ConcurrentHashMap<>();
    private final AtomicReferenceArray<@Nullable Checked> checked = new AtomicReferenceArray<>(REMEMBERED_SIGNATURES);

    /** {@code authorities} gives the key of each authority epoch, or null for one that is not known. */
    public SealChecker(Hash cluster, IntFunction<@Nullable VerifyingKey> authorities) {
        this.cluster = cluster;
        this.authorities = authorities;
    }

    /** Whether an enrolled key sealed the statement. Whether that key may still speak is for the caller to decide. */
    public boolean verifies(Seal seal, Hash statement) {
        Hash root = seal.root(statement, recent.get());
        int slot = (int) root.a() & (REMEMBERED_SIGNATURES - 1);
        Checked known = checked.get(slot);
        if (known != null && known.root.equals(root) && known.signer.equals(seal.signer())
                && Arrays.equals(known.signature, seal.signature())) {
            return true;
        }
        VerifyingKey.Verifier verifier = verifier(seal.signer());
        if (verifier == null || !verifier.signed(Seal.signedDigest(cluster, seal.signer(), root), seal.signature())) {
            return false;
        }
        checked.set(slot, new Checked(root, seal.signer(), seal.signature()));
        return true;
    }

    private VerifyingKey.@Nullable Verifier verifier(Enrolment enrolment) {
        VerifyingKey.Verifier verifier = enrolled.get(enrolment);
        if (verifier == null) {
            VerifyingKey authority = authorities.apply(KeyRank.authority(enrolment.rank()));
            if (authority != null && authority.signed(enrolment.digest(cluster), enrolment.signature())) {
                verifier = enrolment.key().verifier();
                enrolled.put(enrolment, verifier);
            }
        }
        return verifier;
    }
}
