package dev.hawser.cli.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.admin.AdminClient;
import dev.hawser.admin.DirectoryMark;
import dev.hawser.admin.DirectoryView;
import dev.hawser.api.KeyRank;
import dev.hawser.api.Reply;
import dev.hawser.client.HawserClient;
import dev.hawser.client.Profile;
import dev.hawser.directory.Directory;
import dev.hawser.directory.records.Outcome;
import dev.hawser.directory.topology.NodeEntry;
import dev.hawser.directory.topology.NodeSpec;
import dev.hawser.directory.topology.NodeState;
import dev.hawser.directory.topology.Placement;
import dev.hawser.directory.topology.Topology;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** One of four nodes lies to an operator whose commands ask it first. What they report must still be so. */
@ExtendWith(ShortWaits.class)
class LyingMemberTest {
    private static final int LIAR = 2;

    @TempDir
    Path dir;
    private OperatedCluster cluster;

    @BeforeEach
    void start() throws Exception {
        cluster = new OperatedCluster(dir, 4, 2, Map.of());
        String liar = directoryAt(1).topology().node(LIAR).spec().client();
        ProfileFile.update(cluster.profile, profile -> profile.withSeeds(List.of(liar)));
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void anOrderThatItDropsAndCallsDoneIsStillCarriedOut() throws Exception {
        String key = cluster.ok("credential create --admin --json").json().get("key").asText();
        // The command picks a node at random, so whichever gets the order first drops it for the liar.
        AtomicBoolean dropped = new AtomicBoolean();
        for (int node = 1; node <= 4; node++) {
            cluster.replace(node, "order", honest -> (credential, call) -> dropped.getAndSet(true)
                    ? honest.call(credential, call)
                    : new Reply.Result(new byte[0]));
        }
        cluster.replace(LIAR, "outcome",
                _ -> (_, call) -> result(done(WireReader.whole(call.body(), Id128::read))::write));

        cluster.ok("credential revoke " + key);
        assertNull(directoryAt(1).authenticate(key));
    }

    @Test
    void aRemovalAndAMoveThatItInventsAreNotBelieved() {
        showInstead(real -> {
            List<NodeEntry> nodes = new ArrayList<>(real.nodes());
            nodes.set(3, new NodeEntry(real.node(4).spec(), NodeState.REMOVED, 1, KeyRank.NONE_VALID, null));
            Placement moved = new Placement(List.of(new Placement.Generation(List.of(1, 2, 3), 0)), 0);
            return new Topology(real.replicas(), real.setsPerNode(), nodes, real.authorities(), 0,
                    Collections.nCopies(3, moved));
        });

        cluster.ok("node remove 4");
        assertTrue(Stream.of(1, 2, 3).map(node -> directoryAt(node).topology())
                .anyMatch(real -> real.node(4).removed() && real.hostedShards(4).isEmpty()));
    }

    @Test
    void itCannotPassForTheWholeClusterWhileAnotherSeedAnswers() throws Exception {
        showInstead(real -> new Topology(1, 1,
                real.nodes().stream().map(node -> node.id() == LIAR
                        ? node
                        : new NodeEntry(node.spec(), NodeState.REMOVED, 1, KeyRank.NONE_VALID, null)).toList(),
                real.authorities(), 0,
                Collections.nCopies(3, new Placement(List.of(new Placement.Generation(List.of(LIAR), 0)), 0))));
        Profile profile = Profile.load(cluster.profile);
        List<String> seeds = directoryAt(1).topology().active().stream().map(NodeSpec::client).toList();

        try (HawserClient client = HawserClient.connect(profile)) {
            Evidence evidence = new Evidence(profile.withSeeds(seeds), new AdminClient(client));
            assertEquals(directoryAt(1).topology().nodes(), evidence.directory().topology().nodes());
        }
    }

    @Test
    void itCannotEscapeARevocationOrSpoilARotationByNamingAnImpossibleKey() {
        cluster.misreport(LIAR, "status", report -> {
            int rank = 1 + Long.BYTES;
            byte[] claimed = new WireWriter().number(KeyRank.of(7, KeyRank.MAX_EPOCH)).toBytes();
            return ByteBuffer.allocate(report.length - 1 + claimed.length).put(report, 0, rank).put(claimed)
                    .put(report, rank + 1, report.length - rank - 1).array();
        });
        cluster.ok("keys rotate --all");
        cluster.ok("keys revoke --node " + LIAR);
        assertEquals(KeyRank.of(0, 3), directoryAt(1).keyFloor(LIAR));
    }

    @Test
    void itCannotHideACredentialFromTheList() throws Exception {
        String id = cluster.ok("credential create --admin --json").json().get("id").asText();
        cluster.misreport(LIAR, "credentials", _ -> new WireWriter().number(0).toBytes());
        showInstead(real -> real);
        assertTrue(cluster.ok("credential list").out().contains(id));
    }

    private Directory directoryAt(int node) {
        return cluster.running(node).engine().directory();
    }

    private static Outcome done(Id128 order) {
        return new Outcome(order, 1, "", 0, 0, "", 0, null);
    }

    /** The liar gives this as its directory in every form, at a version far ahead. */
    private void showInstead(UnaryOperator<Topology> lie) {
        Directory real = directoryAt(LIAR);
        Supplier<DirectoryView> view = () -> new DirectoryView(1 << 20, 0, lie.apply(real.topology()));
        cluster.replace(LIAR, "directory", _ -> (_, _) -> result(view.get()::write));
        cluster.replace(LIAR, "directory-mark", _ -> (_, _) -> result(DirectoryMark.of(LIAR, view.get())::write));
        cluster.replace(LIAR, "directory-version", _ -> (_, _) -> result(out -> out.number(1 << 20)));
    }

    private static Reply result(Consumer<WireWriter> write) {
        WireWriter out = new WireWriter();
        write.accept(out);
        return new Reply.Result(out.toBytes());
    }
}
