package dev.hawser.cli.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.admin.DirectoryMark;
import dev.hawser.admin.DirectoryView;
import dev.hawser.admin.pki.Revocations;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.KeyRank;
import dev.hawser.api.Reply;
import dev.hawser.client.Profile;
import dev.hawser.client.files.TrustRootFile;
import dev.hawser.directory.Directory;
import dev.hawser.directory.records.Outcome;
import dev.hawser.directory.topology.NodeEntry;
import dev.hawser.directory.topology.NodeState;
import dev.hawser.directory.topology.Placement;
import dev.hawser.directory.topology.Topology;
import dev.hawser.node.operations.Operations;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** One or two of five nodes lie to an operator whose only seed is one of them. What commands report must be so. */
@ExtendWith(ShortWaits.class)
class LyingMemberTest {
    private static final int LIAR = 2;
    private static final List<Integer> LIARS = List.of(LIAR, 5);

    @TempDir
    Path dir;
    private OperatedCluster cluster;

    @BeforeEach
    void start() throws Exception {
        cluster = new OperatedCluster(dir, 5, 2, Map.of());
        String liar = directoryAt(1).topology().node(LIAR).spec().client();
        ProfileFile.update(cluster.profile, profile -> profile.withSeeds(List.of(liar)));
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void anOrderThatItDropsAndCallsDoneOrRefusedIsStillCarriedOut() throws Exception {
        revokeDespite(new Reply.Result(new byte[0]));
        revokeDespite(Reply.Failure.of(ErrorCode.FORBIDDEN, "no"));
    }

    private void revokeDespite(Reply lie) throws Exception {
        String key = cluster.ok("credential create --admin --json").json().get("key").asText();
        // The command picks a node at random, so whichever gets the order first drops it for the liar.
        AtomicBoolean dropped = new AtomicBoolean();
        for (int node = 1; node <= 5; node++) {
            cluster.replace(node, "order", honest -> (credential, call) -> dropped.getAndSet(true)
                    ? honest.call(credential, call)
                    : lie);
        }
        LIARS.forEach(liar -> cluster.replace(liar, "outcome",
                _ -> (_, call) -> result(done(WireReader.whole(call.body(), Id128::read))::write)));

        cluster.ok("credential revoke " + key);
        assertNull(directoryAt(1).unrevoked(key));
    }

    @Test
    void aRemovalAndAMoveThatItInventsAreNotBelieved() {
        showInstead(List.of(LIAR), real -> {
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
    void itCannotPassForTheWholeCluster() throws Exception {
        showInstead(LIARS, real -> new Topology(1, 1,
                real.nodes().stream().map(node -> node.id() == LIAR
                        ? node
                        : new NodeEntry(node.spec(), NodeState.REMOVED, 1, KeyRank.NONE_VALID, null)).toList(),
                real.authorities(), 0,
                Collections.nCopies(3, new Placement(List.of(new Placement.Generation(List.of(LIAR), 0)), 0))));
        try (Admin admin = Admin.connect(cluster.profile)) {
            assertEquals(directoryAt(1).topology().nodes(), admin.directory().topology().nodes());
        }
    }

    @Test
    void aNodeThatIsCutOffCannotGiveTheCurrentTrustFiles() throws Exception {
        cluster.stop(1, 3, 4, 5);
        cluster.refused("trust export --out " + dir.resolve("trust"), "no majority of the directory");
    }

    @Test
    void theyCannotKeepARetirementOutOfTheTrustFiles() throws Exception {
        Topology before = directoryAt(1).topology();
        cluster.ok("keys rotate --node 4");
        assertTrue(Profile.load(cluster.profile).retirements().routesVersion() > 0);
        showInstead(LIARS, _ -> before);
        cluster.ok("trust export --out " + dir.resolve("trust"));
        assertEquals(KeyRank.of(0, 2),
                TrustRootFile.load(dir.resolve("trust").resolve(TrustRootFile.NAME)).retirements().keyFloor(4));
    }

    @Test
    void theyCannotMakeARecoveryGiveUpOrInstallAKeyThatWasNeverIssued() throws Exception {
        for (Reply lie : List.of(Reply.Failure.of(ErrorCode.FORBIDDEN, "no"), result(out -> out.number(1)))) {
            // The command may pick any node, so whichever is asked first stands in for a liar.
            AtomicBoolean asked = new AtomicBoolean();
            Map<Integer, Operations.Handler> honestHandlers = new HashMap<>();
            IntStream.rangeClosed(1, 5).forEach(node -> cluster.replace(node, "readmit", honest -> {
                honestHandlers.put(node, honest);
                return (credential, call) -> !asked.getAndSet(true) ? lie : honest.call(credential, call);
            }));
            Lockout.carryOut(cluster.profile);
            String key = Profile.load(cluster.profile).key();
            cluster.await("the key is known", () -> directoryAt(1).unrevoked(key) != null);
            honestHandlers.forEach((node, honest) -> cluster.replace(node, "readmit", _ -> honest));
        }
    }

    @Test
    void aRecoveryIsNotHeldUpWhileCallsWithoutAKeyAreCrowdedOut() throws Exception {
        IntStream.rangeClosed(1, 5).forEach(node -> cluster.replace(node, "readmit",
                _ -> (_, _) -> Reply.Failure.of(ErrorCode.OVERLOADED, "full")));
        Lockout.carryOut(cluster.profile);
        try (Admin admin = Admin.connect(cluster.profile)) {
            assertEquals(2, admin.directory().topology().authorities().size());
        }
    }

    @Test
    void statusIsNotHealthyOnADirectoryThatOnlyTheyGive() throws Exception {
        cluster.await("all is well", () -> cluster.run("status --check").exit() == 0);
        Stream.of(1, 3, 4).forEach(node -> Stream.of("directory", "directory-mark").forEach(
                call -> cluster.replace(node, call, _ -> (_, _) -> Reply.Failure.of(ErrorCode.BEHIND, "not now"))));
        cluster.refused("status --check", "no majority of the directory");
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
        assertEquals(KeyRank.of(0, 3 + Revocations.UNRECORDED_KEYS), directoryAt(1).keyFloor(LIAR));
    }

    @Test
    void itCannotHideACredentialFromTheList() throws Exception {
        String id = cluster.ok("credential create --admin --json").json().get("id").asText();
        LIARS.forEach(liar -> cluster.misreport(liar, "credentials", _ -> new WireWriter().number(0).toBytes()));
        showInstead(LIARS, real -> real);
        assertTrue(cluster.ok("credential list").out().contains(id));
    }

    private Directory directoryAt(int node) {
        return cluster.running(node).engine().directory();
    }

    private static Outcome done(Id128 order) {
        return new Outcome(order, 1, "", 0, 0, "", 0, null);
    }

    /** The liars give this as their directory in every form, at a version far ahead. */
    private void showInstead(List<Integer> liars, UnaryOperator<Topology> lie) {
        Directory real = directoryAt(LIAR);
        Supplier<DirectoryView> view = () -> new DirectoryView(1 << 20, 0, lie.apply(real.topology()));
        for (int liar : liars) {
            cluster.replace(liar, "directory", _ -> (_, _) -> result(view.get()::write));
            cluster.replace(liar, "directory-mark", _ -> (_, _) -> result(DirectoryMark.of(liar, view.get())::write));
            cluster.replace(liar, "directory-version", _ -> (_, _) -> result(out -> out.number(1 << 20)));
        }
    }

    private static Reply result(Consumer<WireWriter> write) {
        WireWriter out = new WireWriter();
        write.accept(out);
        return new Reply.Result(out.toBytes());
    }
}
