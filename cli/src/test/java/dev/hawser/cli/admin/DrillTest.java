package dev.hawser.cli.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.admin.AdminClient;
import dev.hawser.admin.Warrant;
import dev.hawser.admin.pki.Authority;
import dev.hawser.admin.pki.AuthorityChain;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.KeyRank;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.client.HawserClient;
import dev.hawser.client.HawserException;
import dev.hawser.client.Profile;
import dev.hawser.client.ProvenRetirements;
import dev.hawser.directory.Directory;
import dev.hawser.directory.topology.AuthorityKey;
import dev.hawser.protocol.crypto.KeyCertificate;
import dev.hawser.protocol.crypto.Signer;
import dev.hawser.protocol.crypto.SigningKey;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.trust.HeadCertificate;
import dev.hawser.protocol.trust.ProofException;
import dev.hawser.protocol.trust.RoutesProof;
import dev.hawser.wire.WireReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.AfterParameterizedClassInvocation;
import org.junit.jupiter.params.BeforeParameterizedClassInvocation;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Production goes on beside a drill, or beside a real restore that was forced, whose files and proofs are then put to it. */
@ParameterizedClass
@ValueSource(strings = {DrillTest.DRILL, "--accept-loss --replace-running"})
class DrillTest {
    static final String DRILL = "--drill";

    @TempDir
    static Path folders;
    private static Path dir;

    private static OperatedCluster real;
    private static OperatedCluster drill;

    @Parameter
    String options;

    @BeforeParameterizedClassInvocation
    static void start(String options) throws Exception {
        dir = Files.createTempDirectory(folders, "");
        real = new OperatedCluster(dir.resolve("real"), 3, 1, Map.of());
        real.ok("archive set " + dir.resolve("vault"));
        real.ok("tenant create acme");
        real.ok("archive flush --timeout 60");
        real.ok("trust export --out " + dir.resolve("auditor"));
        Vaults.copy(dir.resolve("vault"), dir.resolve("copy"));
        real.ok(restore(options, "copy", "drill"));
        drill = new OperatedCluster(dir.resolve("drill"), 1, 0);
        drill.start(4);
        drill.awaitAtRest();
        assertEquals(0, drill.run(drill.profile, new byte[]{'1'}, "append acme s").exit());
    }

    @AfterParameterizedClassInvocation
    static void stop() {
        drill.close();
        real.close();
    }

    @Test
    void itsAuthoritySignsNoWarrantForProduction() throws Exception {
        try (HawserClient client = HawserClient.connect(Profile.load(real.profile))) {
            assertTrue(statusBy(real, production().topology().authorities(), client).length > 0);
            assertEquals(ErrorCode.FORBIDDEN,
                    assertThrows(HawserException.class, () -> statusBy(drill, drillsAuthorities(), client)).code());
        }
    }

    @Test
    void itsAuthorityIsNoSuccessorToACommand() {
        assertTrue(AuthorityChain.holds(production().genesis(), drillsAuthorities(), authority(drill)));
        assertFalse(AuthorityChain.holds(production().genesis(), drillsAuthorities(), authority(real)));
    }

    /** They show every real node as removed, so a node that believed them would erase its keys. */
    @Test
    void noClientOrNodeOfProductionTakesItsRoutes() {
        assertRefused(drillsRoutes());
    }

    /** The real authority signed the drill's handover, and production will have a node 4 of its own. */
    @Test
    void itsHandoverGivesTheDirectoryToNoRealNode() {
        SigningKey key = SigningKey.generate(new SecureRandom());
        Signer added = new Signer(production().cluster(), KeyCertificate.issue(production().cluster(),
                authority(real).signingKey(), 4, KeyRank.of(0, 1), key.publicKey()), key);
        RoutesProof routes = drillsRoutes();
        HeadCertificate signed = routes.certificate();
        assertRefused(new RoutesProof(null, List.of(), routes.membershipProofs(), new HeadCertificate(signed.head(),
                signed.generation(), List.of(added.seal(signed.head().digest(production().cluster())))), routes.map()));
    }

    /** A root must take the proofs of a real restore. */
    @Test
    void noRootOfProductionTakesADrillsProofs() {
        drill.ok("receipt acme s 1 --out " + dir.resolve("receipt"));
        real.ok("trust export --out " + dir.resolve("later"));
        String verify = "verify " + dir.resolve("receipt") + " --trust ";
        real.ok(verify + dir.resolve("drill/trust.root"));
        for (Object root : List.of(dir.resolve("auditor/trust.root"), dir.resolve("later/trust.root"),
                production().cluster())) {
            if (options.equals(DRILL)) {
                real.refused(verify + root, "from a restore drill");
            } else {
                real.ok(verify + root);
            }
        }
    }

    @Test
    void aPlainRestoreStopsWhileProductionAnswers() throws IOException {
        real.refused(restore("--accept-loss", "vault", "unmade"), "--drill");
        real.refused(restore("--accept-loss", "vault", "unmade"), "--replace-running");
        assertFalse(Files.exists(dir.resolve("unmade")));
    }

    @Test
    void aDrillDoesNotWriteToTheRealArchive() throws IOException {
        real.refused(restore(DRILL, "vault", "unmade"), "is where the real cluster keeps its archive");
        if (options.equals(DRILL)) {
            drill.refused("archive set " + dir.resolve("vault"), "a drill cannot move its archive");
        } else {
            // The restored cluster keeps its archive in the copy, which the era before does not know.
            real.refused(restore(DRILL + " --era 0", "copy", "unmade"), "is where the real cluster keeps its archive");
        }
    }

    private static String restore(String options, String archive, String out) throws IOException {
        return "cluster restore " + options + " --archive " + dir.resolve(archive) + " --inventory "
                + Vaults.inventory(dir, 1) + " --set memory=32MiB --out " + dir.resolve(out);
    }

    private static void assertRefused(RoutesProof proof) {
        Directory held = production();
        String why = assertThrows(ProofException.class, () -> ProvenRetirements.advance(held.cluster(),
                held.genesis().encode(), held.topology().retirements(held.version()), proof)).getMessage();
        assertTrue(why.contains("restore"), why);
    }

    private static byte[] statusBy(OperatedCluster signer, List<AuthorityKey> published, HawserClient client) {
        Id128 challenge = WireReader.whole(client.call(1, Warrant.CALL, new byte[0]), Id128::read);
        return client.call(1, Warrant.CALL, Warrant.sign(production().cluster(), published, authority(signer), 1,
                challenge, AdminClient.STATUS, new byte[0]).encode());
    }

    private static Directory production() {
        return real.running(1).engine().directory();
    }

    private static List<AuthorityKey> drillsAuthorities() {
        return drill.running(4).engine().directory().topology().authorities();
    }

    private static RoutesProof drillsRoutes() {
        return RoutesProof.decode(((Reply.RoutesProof) drill.running(4).engine().directory().prover()
                .routes(Request.ProveRoutes.NOTHING)).proof());
    }

    private static Authority authority(OperatedCluster cluster) {
        return new AuthoritySecrets(cluster.profile).read().getLast();
    }
}
