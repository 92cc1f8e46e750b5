package dev.hawser.node.config;

import dev.hawser.admin.pki.Authority;
import dev.hawser.admin.pki.HttpsNames;
import dev.hawser.admin.pki.SecretKeys;
import dev.hawser.api.KeyRank;
import dev.hawser.client.files.PrivateFiles;
import dev.hawser.directory.topology.Genesis;
import dev.hawser.directory.topology.IssuedKey;
import dev.hawser.directory.topology.NodeEntry;
import dev.hawser.directory.topology.NodeSpec;
import dev.hawser.directory.topology.Topology;
import dev.hawser.files.OwnerOnly;
import dev.hawser.node.keys.KeyRing;
import dev.hawser.node.keys.KnownTrust;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.wire.MalformedException;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The folder that makes a process one node of one cluster: its configuration, the genesis and its keys. The data folder
 * can be emptied or replaced; this cannot.
 */
public record Bundle(Path folder) {
    /** Enough for a few to be up, and few enough that a large cluster's files stay short. */
    private static final int SEEDS = 5;

    record FirstKeys(SecretKeys secrets, IssuedKey issued) {
        static FirstKeys issue(Hash cluster, Authority authority, NodeSpec node, int epoch,
                Map<String, String> settings) {
            List<String> names = HttpsNames.parse(settings.getOrDefault(HttpsSettings.NAMES, ""));
            SecretKeys secrets = SecretKeys.generate();
            return new FirstKeys(secrets,
                    authority.issue(cluster, node, epoch, secrets.publicKeys(), names));
        }
    }

    /**
     * Makes a node's keys and writes its bundle into a folder that holds none.
     *
     * @param topology the cluster as it stands, for the seeds and for what the node trusts at first
     * @param pin the directory's position at that topology, or null below the second level
     * @param settings add to or replace the usual lines of its configuration; by default it listens where others dial
     */
    public static Bundle create(Path folder, Genesis genesis, Topology topology, @Nullable LogPosition pin,
            Authority authority, NodeSpec node, Map<String, String> settings) throws IOException {
        Map<String, String> lines = new HashMap<>(settings);
        if (pin == null) {
            // The node may yet go back to a release that refuses this line. Its certificate has the names all the same.
            lines.remove(HttpsSettings.NAMES);
        }
        return create(folder, genesis.cluster(), genesis.encode(), topology, pin,
                FirstKeys.issue(genesis.cluster(), authority, node, firstEpoch(genesis, topology, authority), settings),
                node, lines);
    }

    /** A restore leaves no founding node, and retires the low epochs of every id, also of one that is not yet used. */
    private static int firstEpoch(Genesis genesis, Topology topology, Authority authority) {
        long lowest = topology.members().stream().mapToLong(NodeEntry::keyFloor).min().orElse(0);
        boolean mayBeRestored = genesis.nodes().stream().allMatch(founder -> topology.node(founder.id()).removed());
        return mayBeRestored && lowest > KeyRank.of(authority.epoch(), 1) ? KeyRank.epoch(lowest) : 1;
    }

    static Bundle create(Path folder, Hash cluster, byte[] genesis, Topology topology, @Nullable LogPosition pin,
            FirstKeys keys, NodeSpec node,
            Map<String, String> settings) throws IOException {
        Bundle bundle = new Bundle(folder);
        if (Files.exists(bundle.keys())) {
            throw new IOException(folder + " already holds a node's keys; choose an empty folder");
        }
        requireNoOperatorsFiles(folder);
        String config = configText(cluster, topology.active(), node, settings);
        OwnerOnly.createFolders(bundle.keys());
        OwnerOnly.tighten(folder);
        KeyRing.save(bundle.keys(), keys.secrets(), keys.issued());
        KnownTrust.save(bundle.keys(), KnownTrust.Facts.of(topology), pin);
        PrivateFiles.replace(bundle.genesisFile(), genesis);
        PrivateFiles.replace(bundle.config(), config);
        NodeConfig.load(bundle.config());
        return bundle;
    }

    /** The whole folder goes to the node. */
    private static void requireNoOperatorsFiles(Path folder) throws IOException {
        if (Files.isDirectory(folder)) {
            try (DirectoryStream<Path> files = Files.newDirectoryStream(folder, "*.{profile,authority,retired}")) {
                Iterator<Path> found = files.iterator();
                if (found.hasNext()) {
                    throw new IOException(folder + " holds " + found.next().getFileName()
                            + ", which no node may have; choose an empty folder");
                }
            }
        }
    }

    private static String configText(Hash cluster, List<NodeSpec> nodes, NodeSpec node, Map<String, String> settings) {
        Map<String, String> lines = new LinkedHashMap<>();
        lines.put("node", Integer.toString(node.id()));
        lines.put("cluster", cluster.toString());
        lines.put("listen-peer", node.peer());
        lines.put("listen-client", node.client());
        lines.put("listen-http", node.http());
        lines.put("data", "data");
        lines.put("pid-file", "node.pid");
        // Each node starts from its own id, so that no node is the seed of all.
        lines.put("seeds", IntStream.range(0, nodes.size()).mapToObj(i -> nodes.get((node.id() + i) % nodes.size()))
                .filter(other -> other.id() != node.id()).limit(SEEDS).map(NodeSpec::peer)
                .collect(Collectors.joining(", ")));
        lines.putAll(new TreeMap<>(settings));
        StringBuilder text = new StringBuilder("# One Hawser node. Relative paths start at this file's folder.\n");
        lines.forEach((name, value) -> {
            if ((name + value).lines().count() > 1) {
                throw new IllegalArgumentException(
                        "the setting " + name.lines().findFirst().orElse("") + " has a line break");
            }
            text.append(name).append(" = ").append(value).append('\n');
        });
        return text.toString();
    }

    public Path config() {
        return folder.resolve(NodeConfig.FILE_NAME);
    }

    public Path keys() {
        return folder.resolve("keys");
    }

    public Path genesisFile() {
        return folder.resolve("genesis");
    }

    /** The node writes it at its first start, so that a {@link #firstBoot} which is copied in again means nothing. */
    public Path started() {
        return folder.resolve("started");
    }

    /** The running node's {@link dev.hawser.admin.pki.Fingerprint}. */
    public Path fingerprint() {
        return folder.resolve("fingerprint");
    }

    /** See {@link StartCounts}. */
    public Path starts() {
        return folder.resolve("starts");
    }

    /** While this file exists, an empty data folder means new shards, not lost ones. Only founding writes it. */
    public Path firstBoot() {
        return folder.resolve("first-boot");
    }

    /** The orders that raise a new cluster's level and name its archive. Only the directory's first members have them. */
    public Path firstOrder() {
        return folder.resolve("first-order");
    }

    /** What a restored node starts from. The node deletes it once that is in its data folder. */
    public Path seed() {
        return folder.resolve("restored");
    }

    /** While this file exists, the next start gives up the directory's base, and the data folder's copy of the directory. */
    public Path directoryGivenUp() {
        return folder.resolve("directory-given-up");
    }

    /** The directory's state at a recent entry. Without it a node applies the directory's whole log. */
    public Path directoryBase() {
        return folder.resolve("directory");
    }

    /** The operator writes it, for an archive in S3. */
    public Path archiveCredentials() {
        return folder.resolve("archive-credentials");
    }

    /** The node writes it, while the archive moves away from an S3 server. */
    public Path formerArchiveCredentials() {
        return folder.resolve("former-archive-credentials");
    }

    /** Whether the node has learned of its removal, so that it will not start. */
    public boolean isRemoved(Hash cluster, int node) throws IOException {
        return new KnownTrust(keys(), cluster).isRemoved(node);
    }

    /** Reads the genesis, which must be that of {@code cluster}. */
    public Genesis genesis(Hash cluster) throws IOException {
        Genesis genesis;
        try {
            genesis = Genesis.decode(Files.readAllBytes(genesisFile()));
        } catch (NoSuchFileException e) {
            throw new IOException(genesisFile() + " is missing; copy it from another node's bundle", e);
        } catch (MalformedException e) {
            throw new IOException(genesisFile() + " cannot be read: " + e.getMessage()
                    + ". If it is damaged, copy it from another node's bundle", e);
        }
        if (!genesis.cluster().equals(cluster)) {
            throw new IOException(genesisFile() + " is the genesis of cluster " + genesis.cluster()
                    + ", but the configuration names cluster " + cluster);
        }
        return genesis;
    }
}
