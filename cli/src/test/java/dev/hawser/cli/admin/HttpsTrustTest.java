package dev.hawser.cli.admin;

import com.sun.net.httpserver.HttpsServer;
import dev.hawser.admin.pki.Authority;
import dev.hawser.admin.pki.NodeChains;
import dev.hawser.admin.pki.SecretKeys;
import dev.hawser.api.KeyRank;
import dev.hawser.directory.topology.AuthorityKey;
import dev.hawser.directory.topology.NodeEntry;
import dev.hawser.directory.topology.NodeSpec;
import dev.hawser.directory.topology.NodeState;
import dev.hawser.directory.topology.Topology;
import dev.hawser.node.config.ClusterFounder;
import dev.hawser.node.config.TrustFolder;
import dev.hawser.node.keys.NodeKeys;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.testkit.KnownBug;
import dev.hawser.transport.Der;
import dev.hawser.transport.TlsKey;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import javax.net.ssl.SSLHandshakeException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

import static org.junit.jupiter.api.Assertions.assertThrows;

/** What real HTTPS clients make of current and retired keys, given the files that the commands keep up to date. */
@ExtendWith(ShortWaits.class)
class HttpsTrustTest {
    private static final Hash CLUSTER = Hash.parse("7".repeat(64));

    @TempDir
    Path dir;

    static void assertAllConnect(Path trust, OperatedCluster cluster, int node) throws Exception {
        for (HttpsCaller caller : HttpsCaller.values()) {
            caller.assertConnects(trust, healthOf(cluster, node));
        }
    }

    /** Whoever kept the key can show either of its certificates. */
    static void assertAllRefuse(Path trust, NodeKeys retired) throws Exception {
        for (HttpsCaller caller : HttpsCaller.values()) {
            caller.assertRefuses(trust, retired.https());
            caller.assertRefuses(trust, retired.tls());
        }
    }

    static String healthOf(OperatedCluster cluster, int node) {
        return "https://" + cluster.running(node).engine().directory().topology().node(node).spec().http() + "/healthz";
    }

    private Path keepFiles(String name) throws IOException {
        Path copy = Files.createDirectory(dir.resolve(name));
        for (String file : TrustFolder.FILES) {
            Files.copy(dir.resolve(file), copy.resolve(file));
        }
        return copy;
    }

    @Test
    void removedNodesAndRetiredKeysAreRefusedAndEarlierRootsKeepWorking() throws Exception {
        try (var cluster = new OperatedCluster(dir, 5, 1, Map.of())) {
            Path founding = keepFiles("founding");
            NodeKeys rotated = cluster.running(5).keys();
            cluster.ok("keys rotate --node 5");
            NodeKeys removed = cluster.running(5).keys();
            assertAllConnect(dir, cluster, 1);
            assertAllConnect(dir, cluster, 5);
            assertAllConnect(founding, cluster, 5);
            assertAllRefuse(dir, rotated);

            NodeKeys replaced = cluster.running(4).keys();
            cluster.ok("keys enrol --node 4");
            cluster.ok("node remove 5");
            NodeKeys underFirstAuthority = cluster.running(1).keys();
            assertAllConnect(dir, cluster, 4);
            assertAllRefuse(dir, replaced);
            assertAllRefuse(dir, removed);
            Path afterRemoval = keepFiles("after-removal");

            cluster.ok("keys rotate --authority");
            assertAllConnect(dir, cluster, 1);
            assertAllRefuse(dir, underFirstAuthority);
            // The old lists say nothing of the new authority.
            for (HttpsCaller caller : List.of(HttpsCaller.CURL, HttpsCaller.WGET, HttpsCaller.PYTHON, HttpsCaller.NODE,
                    HttpsCaller.GO, HttpsCaller.RUSTLS)) {
                caller.assertConnects(founding, healthOf(cluster, 1));
                caller.assertConnects(afterRemoval, healthOf(cluster, 1));
            }
            KnownBug.shows("Could not determine revocation status",
                    () -> HttpsCaller.JAVA.assertConnects(afterRemoval, healthOf(cluster, 1)));
        }
    }

    @Test
    void theFilesOfALargeOldClusterStillWork() throws Exception {
        Authority authority = Authority.create();
        List<AuthorityKey> authorities = new ArrayList<>();
        while (true) {
            authorities.add(new AuthorityKey(authority.epoch(), authority.signingKey().publicKey(),
                    Der.bytes(authority.ca()), new byte[0], new byte[0]));
            if (authority.epoch() == 20) {
                break;
            }
            authority = authority.next();
        }
        // Sixty rotations of every key and one more of node 300's, a node in ten removed, and node 601 just added.
        List<NodeEntry> nodes = IntStream.rangeClosed(1, 601)
                .mapToObj(id -> new NodeEntry(new NodeSpec(id, "z", "127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3"),
                        NodeState.ACTIVE, 0, KeyRank.of(20, id == 601 ? 1 : id == 300 ? 62 : 61), null))
                .map(node -> node.id() % 10 == 7 ? node.withState(NodeState.REMOVED, 1) : node).toList();
        Topology founded = ClusterFounder.found(dir.resolve("small"), List.of(nodes.getFirst().spec()), 1).genesis()
                .topology();
        TrustFolder.write(dir, CLUSTER, new Topology(5, 1, nodes, authorities, 20, founded.placements()), 9,
                List.of(authority));

        for (HttpsCaller caller : HttpsCaller.values()) {
            for (int[] current : new int[][]{{1, 61}, {300, 62}, {600, 64}, {601, 1}, {602, 1}}) {
                caller.assertTrusts(dir, issue(authority, current[0], current[1]));
            }
            for (int[] retired : new int[][]{{1, 1}, {256, 47}, {600, 60}, {300, 61}, {17, 61}, {17, 63}}) {
                caller.assertRefuses(dir, issue(authority, retired[0], retired[1]));
            }
            // The authority's own certificate is public, and excludes nothing.
            TlsKey kept = issue(authority, 17, 61);
            caller.assertRefuses(dir, new TlsKey(kept.key(), List.of(kept.chain().getFirst(), authority.ca())));
        }
        TlsKey removed = issue(authority, 17, 61);
        KnownBug.shows("nothing was thrown", () -> assertThrows(SSLHandshakeException.class,
                () -> callWithRootsAlone(removed), "a removed node is believed"));
    }

    /** The JDK applies no name constraint of a root, so without the list it learns of no retirement. */
    private void callWithRootsAlone(TlsKey key) throws Exception {
        HttpsServer server = HttpsCaller.serve(key);
        try (InputStream pem = Files.newInputStream(dir.resolve("ca.pem"));
                HttpClient http = HttpsCaller
                        .trusting(CertificateFactory.getInstance("X.509").generateCertificate(pem))) {
            http.send(HttpRequest.newBuilder(URI.create("https://127.0.0.1:" + server.getAddress().getPort())).build(),
                    HttpResponse.BodyHandlers.discarding());
        } finally {
            server.stop(0);
        }
    }

    private static TlsKey issue(Authority authority, int node, int epoch) {
        SecretKeys keys = SecretKeys.generate();
        return new TlsKey(keys.tls().getPrivate(),
                NodeChains.of(authority.issue(CLUSTER, node, epoch, keys.publicKeys(), List.of("127.0.0.1"))).https());
    }
}
