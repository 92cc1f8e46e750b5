package dev.hawser.sim.world;

import dev.hawser.api.Key;
import dev.hawser.api.KeyRank;
import dev.hawser.directory.accounts.BearerKey;
import dev.hawser.directory.topology.AuthorityKey;
import dev.hawser.directory.topology.Genesis;
import dev.hawser.directory.topology.NodeSpec;
import dev.hawser.peer.gate.Peer;
import dev.hawser.protocol.crypto.KeyCertificate;
import dev.hawser.protocol.crypto.Signer;
import dev.hawser.protocol.crypto.SigningKey;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.bouncycastle.math.ec.rfc8032.Ed25519;

/** The cluster's authorities, and every key that they have enrolled. */
public final class Keys {
    /** More than the default, so that replica sets overlap even in a small cluster. */
    private static final int SETS_PER_NODE = 2;

    /** Deriving a key costs more than a short simulation's signatures, so each thread keeps its own, in one order. */
    private static final ThreadLocal<List<SigningKey>> POOL = ThreadLocal.withInitial(ArrayList::new);

    private final List<SigningKey> authorities = new ArrayList<>();
    private final Map<Peer, Signer> signers = new HashMap<>();
    private final Genesis genesis;
    private final String adminKey;
    private int used;

    Keys(Shape shape, Dice dice) {
        BearerKey admin = credential(dice);
        authorities.add(fresh());
        adminKey = admin.text(0);
        genesis = Genesis.create(IntStream.rangeClosed(1, shape.nodes()).mapToObj(Keys::spec).toList(), shape.shards(),
                shape.replicas(), SETS_PER_NODE,
                AuthorityKey.first(authorities.getFirst().publicKey(), new byte[0]), admin.hash());
    }

    public static BearerKey credential(Dice dice) {
        byte[] secret = ByteBuffer.allocate(Key.SECRET_BYTES).putLong(dice.nextLong()).putLong(dice.nextLong())
                .putLong(dice.nextLong()).array();
        byte[] publicKey = new byte[Key.PUBLIC_BYTES];
        Ed25519.generatePublicKey(Key.seed(secret), 0, publicKey, 0);
        return new BearerKey(Key.signing(secret, publicKey));
    }

    public static NodeSpec spec(int node) {
        return new NodeSpec(node, "zone" + node, "n" + node + ":1", "n" + node + ":2", "n" + node + ":3");
    }

    public static String clientAddress(int node) {
        return spec(node).client();
    }

    public Genesis genesis() {
        return genesis;
    }

    public String adminKey() {
        return adminKey;
    }

    /** The same node and rank always give the same key. */
    public Signer signer(int node, long rank) {
        return signers.computeIfAbsent(new Peer(node, rank), _ -> {
            SigningKey key = fresh();
            return new Signer(genesis.cluster(),
                    KeyCertificate.issue(genesis.cluster(), authority(KeyRank.authority(rank)), node, rank,
                            key.publicKey()),
                    key);
        });
    }

    /** The same epoch always gives the same key, whether or not the directory has published it. */
    public SigningKey authority(int epoch) {
        while (authorities.size() <= epoch) {
            authorities.add(fresh());
        }
        return authorities.get(epoch);
    }

    /** A restore makes its own, in place of any that the lost cluster had. */
    public void replaceAuthority(int epoch, SigningKey key) {
        authority(epoch);
        authorities.set(epoch, key);
        signers.keySet().removeIf(peer -> KeyRank.authority(peer.keyRank()) == epoch);
    }

    /** A key that nobody has enrolled. */
    public SigningKey fresh() {
        List<SigningKey> pool = POOL.get();
        if (used == pool.size()) {
            pool.add(SigningKey.generate(new SplittableRandom(used)));
        }
        return pool.get(used++);
    }
}
