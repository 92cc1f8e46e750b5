package dev.hawser.node.config;

import dev.hawser.admin.pki.Authority;
import dev.hawser.admin.pki.AuthorityFile;
import dev.hawser.admin.pki.RosterFile;
import dev.hawser.client.Passes;
import dev.hawser.client.Profile;
import dev.hawser.client.files.PrivateFiles;
import dev.hawser.directory.Build;
import dev.hawser.directory.accounts.BearerKey;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.records.SignedCommand;
import dev.hawser.directory.topology.AuthorityKey;
import dev.hawser.directory.topology.Genesis;
import dev.hawser.directory.topology.NodeOrders;
import dev.hawser.directory.topology.NodeSpec;
import dev.hawser.directory.topology.Roster;
import dev.hawser.files.OwnerOnly;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.archive.ArchiveLocation;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.crypto.Signer;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.transport.Der;
import dev.hawser.wire.WireWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Makes a new cluster's files: a bundle for each node, {@code admin.profile}, {@code admin.authority}, the roster and those of {@link TrustFolder}. */
public final class ClusterFounder {
    private static final int PROFILE_SEEDS = 16;

    /** {@code bundles} are in the order of the nodes. */
    public record Founded(Genesis genesis, Profile admin, Authority authority, List<Bundle> bundles) {}

    private ClusterFounder() {}

    public static Founded found(Path out, List<NodeSpec> nodes, int shards) throws IOException {
        return found(out, nodes, shards, Genesis.DEFAULT_REPLICAS, Genesis.DEFAULT_SETS_PER_NODE, _ -> Map.of());
    }

    /** {@code settings} gives a node's own configuration lines; see {@link Bundle#create}. */
    public static Founded found(Path out, List<NodeSpec> nodes, int shards, int replicas, int setsPerNode,
            Function<NodeSpec, Map<String, String>> settings) throws IOException {
        return found(out, nodes, shards, replicas, setsPerNode, settings, null);
    }

    public static Founded found(Path out, List<NodeSpec> nodes, int shards, int replicas, int setsPerNode,
            Function<NodeSpec, Map<String, String>> settings, @Nullable ArchiveLocation archive) throws IOException {
        if (Files.exists(adminProfile(out)) || Files.exists(AuthorityFile.beside(adminProfile(out)))) {
            throw new IOException(out + " already holds a cluster; choose an empty folder");
        }
        nodes.forEach(Authority::hostsOf);
        Authority authority = Authority.create();
        BearerKey adminKey = new BearerKey(Passes.newKey(new SecureRandom()));
        Genesis genesis = Genesis.create(nodes, shards, replicas, setsPerNode,
                AuthorityKey.first(authority.signingKey().publicKey(), Der.bytes(authority.ca())), adminKey.hash());
        byte[] encoded = genesis.encode();
        OwnerOnly.createFolders(out);
        List<Bundle.FirstKeys> keys = nodes.parallelStream()
                .map(node -> Bundle.FirstKeys.issue(genesis.cluster(), authority, node, 1, settings.apply(node)))
                .toList();
        List<byte[]> orders = new ArrayList<>(List.of(raiseLevel(genesis.cluster(), authority, keys)));
        if (archive != null) {
            orders.add(sign(genesis.cluster(), authority, Id128.random(new SecureRandom()),
                    new Change.SetArchive(archive)));
        }
        byte[] firstOrder = new WireWriter().list(orders, (order, to) -> to.bytes(order)).toBytes();
        List<Bundle> bundles;
        try {
            bundles = nodes.parallelStream().map(node -> {
                try {
                    Bundle bundle = Bundle.create(bundleFolder(out, node.id()), genesis.cluster(), encoded,
                            genesis.topology(), null, keys.get(node.id() - 1), node, settings.apply(node));
                    if (genesis.voters(Shards.DIRECTORY).contains(node.id())) {
                        PrivateFiles.replace(bundle.firstOrder(), firstOrder);
                    }
                    PrivateFiles.replace(bundle.firstBoot(),
                            "The node deletes this file on its first start. Never put it back.\n");
                    return bundle;
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            }).toList();
        } catch (UncheckedIOException e) {
            throw new IOException(Objects.requireNonNullElse(e.getCause(), e).getMessage(), e);
        }
        TrustFolder.write(out, genesis.cluster(), genesis.topology(), 0, List.of(authority));
        Profile admin = new Profile(genesis.cluster().toString(), seeds(nodes),
                List.of(authority.ca()), authority.issueClient(genesis.cluster()), adminKey.text(0),
                List.of());
        AuthorityFile.save(AuthorityFile.beside(adminProfile(out)), admin.cluster(), List.of(authority));
        RosterFile.beside(adminProfile(out), genesis.cluster()).add(Roster.of(genesis.topology(), NodeOrders.NONE));
        admin.save(adminProfile(out));
        return new Founded(genesis, admin, authority, bundles);
    }

    static List<String> seeds(List<NodeSpec> nodes) {
        int seeds = Math.min(PROFILE_SEEDS, nodes.size());
        return IntStream.range(0, seeds).mapToObj(i -> nodes.get(i * nodes.size() / seeds).client()).toList();
    }

    /**
     * A genesis cannot name a level, since its layout is fixed for ever. So the founder, who alone ever holds every node's
     * key, signs the order that {@code cluster upgrade} would give.
     */
    private static byte[] raiseLevel(Hash cluster, Authority authority, List<Bundle.FirstKeys> keys) {
        Id128 id = Id128.random(new SecureRandom());
        int level = Build.CURRENT.newestLevel();
        Hash statement = Change.RaiseLevel.digest(cluster, id, level);
        List<Seal> consents = keys.stream()
                .map(each -> new Signer(cluster, each.issued().keyCertificate(), each.secrets().signing())
                        .seal(statement))
                .toList();
        return sign(cluster, authority, id, new Change.RaiseLevel(level, consents));
    }

    private static byte[] sign(Hash cluster, Authority authority, Id128 id, Change change) {
        return new SignedCommand(id, "founding", System.currentTimeMillis(), List.of(change))
                .sign(cluster, authority.epoch(), authority.signingKey());
    }

    public static Path bundleFolder(Path out, int node) {
        return out.resolve("node-" + node);
    }

    public static Path adminProfile(Path out) {
        return out.resolve("admin.profile");
    }
}
