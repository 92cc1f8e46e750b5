package dev.hawser.cli.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.admin.DirectoryView;
import dev.hawser.admin.pki.Authority;
import dev.hawser.directory.topology.AuthorityKey;
import dev.hawser.directory.topology.Genesis;
import dev.hawser.directory.topology.NodeEntry;
import dev.hawser.directory.topology.NodeSpec;
import dev.hawser.directory.topology.Topology;
import dev.hawser.transport.Der;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The operator's commands sign with the cluster's authority, so one node's answers must not steer what they sign. */
class LyingNodeTest {
    @TempDir
    Path dir;
    private OperatedCluster cluster;

    @BeforeEach
    void start() throws Exception {
        cluster = new OperatedCluster(dir, 1, 1, Map.of());
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void anAuthorityThatTheNodeInventsIsNeverTrusted() throws Exception {
        Authority invented = Authority.create().next();
        AuthorityKey listed = new AuthorityKey(1, invented.signingKey().publicKey(), Der.bytes(invented.ca()),
                Der.bytes(invented.crossChain().getFirst()), new byte[0]);
        misreport(real -> new Topology(real.replicas(), real.setsPerNode(), real.nodes(),
                List.of(real.authorities().getFirst(), listed), 0, real.placements()));

        cluster.refused(addNode(), "cannot be traced to this cluster");
        assertFalse(Files.exists(dir.resolve("added")));
        cluster.refused("keys enrol --node 1", "cannot be traced to this cluster");
    }

    @Test
    void anotherClustersGenesisGoesIntoNoBundle() throws Exception {
        Genesis real = cluster.running(1).engine().directory().genesis();
        byte[] other = Genesis.create(real.nodes(), 2, real.authority(), real.adminKeyHash()).encode();
        cluster.misreport(1, "genesis", _ -> other);

        cluster.refused(addNode(), "cannot be traced to this cluster");
    }

    @Test
    void aNodeCannotBeGivenAKeyInAnothersName() throws Exception {
        misreport(real -> {
            NodeEntry own = real.node(1);
            NodeSpec spec = own.spec();
            NodeEntry renamed = new NodeEntry(new NodeSpec(2, spec.zone(), spec.peer(), spec.client(), spec.http()),
                    own.state(), own.since(), own.keyFloor(), null);
            return new Topology(real.replicas(), real.setsPerNode(), List.of(renamed), real.authorities(), 0,
                    real.placements());
        });

        cluster.refused("keys enrol --node 1", "nodes are out of order");
    }

    @Test
    void aNodeCannotHaveAnotherVouchedFor() throws Exception {
        cluster.misreport(1, "status", report -> {
            assertEquals(1, report[0]);
            report[0] = 2;
            return report;
        });

        OperatedCluster.Ran ran = cluster.run("node vouch 1 --accept-loss");
        assertTrue(ran.exit() == 1 && ran.err().contains("reports as another node"), ran::toString);
    }

    private String addNode() {
        return "node add --host 127.0.0.1 --port " + cluster.sparePort + " --zone z --out " + dir.resolve("added");
    }

    private void misreport(UnaryOperator<Topology> lie) {
        cluster.misreport(1, "directory", bytes -> {
            DirectoryView real = WireReader.whole(bytes, DirectoryView::read);
            WireWriter out = new WireWriter();
            new DirectoryView(real.version(), real.tenants(), lie.apply(real.topology())).write(out);
            return out.toBytes();
        });
    }
}
