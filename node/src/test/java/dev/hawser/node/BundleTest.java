package dev.hawser.node;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.admin.pki.Authority;
import dev.hawser.admin.pki.PublicKeys;
import dev.hawser.admin.pki.SecretKeys;
import dev.hawser.api.KeyRank;
import dev.hawser.client.Profile;
import dev.hawser.node.config.Bundle;
import dev.hawser.node.config.ClusterFounder;
import dev.hawser.node.config.NodeConfig;
import dev.hawser.node.keys.KeyRing;
import dev.hawser.node.keys.KnownTrust;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.transport.PeerRefusedException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The files that founding writes: configurations, profiles and keys. */
class BundleTest {
    @TempDir
    Path root;
    private Path folder;
    private ClusterFounder.Founded cluster;
    private Bundle bundle;
    private Hash id;

    @BeforeEach
    void found() throws IOException {
        folder = root.resolve("a cluster");
        cluster = ClusterFounder.found(folder, LoopbackPorts.specs(2), 4);
        bundle = cluster.bundles().getFirst();
        id = cluster.genesis().cluster();
    }

    @Test
    void filesSavedOnWindowsReadTheSame() throws IOException {
        NodeConfig config = NodeConfig.load(bundle.config());
        for (Path file : List.of(bundle.config(), ClusterFounder.adminProfile(folder))) {
            Files.writeString(file, "\uFEFF" + Files.readString(file).replace("\n", " \r\n\r\n") + "# 日本語");
        }
        assertEquals(config, NodeConfig.load(bundle.config()));
        assertEquals(cluster.admin().text(), Profile.load(ClusterFounder.adminProfile(folder)).text());
        assertEquals(bundle.folder().resolve("data"), config.data());
    }

    @ParameterizedTest
    @CsvSource({"3s, 3", "15s, 15", "2m, 15"})
    void noFailureTimeoutLetsANodeThatIsCutOffOutlastARevocation(String given, long seconds) throws IOException {
        Files.writeString(bundle.config(), Files.readString(bundle.config()) + "failure-timeout = " + given);
        assertEquals(seconds, NodeConfig.load(bundle.config()).failureTimeout().toSeconds());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            memmory = 1GiB       | unknown setting "memmory"
            memory = 12          | bad memory: "12" is not a size
            memory = 1MiB        | bad memory: it must be at least 4MiB
            failure-timeout = 1  | bad failure-timeout: "1" is not a time
            network-threads = -1 | bad network-threads: "-1" is not a whole number
            cores = 0            | bad cores: "0" is not a number above 0
            leader-rate = few    | bad leader-rate: "few" is not a whole number
            node = 2             | node is already set on line 2
            just words           | expected "name = value"
            """)
    void aBadLineIsNamed(String line, String cause) throws IOException {
        Files.writeString(bundle.config(), Files.readString(bundle.config()) + line);
        assertRefused("line 10: " + cause, () -> NodeConfig.load(bundle.config()));
    }

    @Test
    void aBadProfileIsNamedWithoutQuotingSecrets() throws IOException {
        Path file = folder.resolve("p");
        assertRefused("there is no such file", () -> Profile.load(file));
        Files.writeString(file, cluster.admin().text(), StandardCharsets.UTF_16);
        assertRefused("save it as UTF-8", () -> Profile.load(file));
        Files.writeString(file, cluster.admin().text().replaceFirst("(trust = .{40}).*", "$1"));
        assertRefused("line 5: bad trust: not an X.509 certificate", () -> Profile.load(file));
        Files.writeString(file, cluster.admin().text().replaceFirst("seeds = .*", "seeds = nowhere"));
        assertRefused("line 3: bad seeds: \"nowhere\" is not host:port", () -> Profile.load(file));
        Files.writeString(file, cluster.admin().key());
        assertFalse(assertThrows(IOException.class, () -> Profile.load(file)).getMessage().contains("hw_"));
    }

    @Test
    void secretsArePrivateAndStayWhereTheyBelong() throws IOException {
        for (Path file : List.of(ClusterFounder.adminProfile(folder), bundle.keys().resolve("current.key"))) {
            assertEquals("rw-------", PosixFilePermissions.toString(Files.getPosixFilePermissions(file)));
        }
        assertFalse(cluster.admin().withKey("other").text().contains("authority"));
        assertRefused("already holds a cluster", () -> ClusterFounder.found(folder, LoopbackPorts.specs(2), 4));
    }

    @Test
    void anotherNodesKeyOrAnotherClustersGenesisIsRefused() throws IOException {
        Files.copy(cluster.bundles().get(1).keys().resolve("current.key"), bundle.keys().resolve("current.key"),
                StandardCopyOption.REPLACE_EXISTING);
        assertRefused("is the key of node 2", this::keyRing);
        assertRefused("but the configuration names cluster", () -> bundle.genesis(Hash.ZERO));
    }

    @Test
    void nextKeysLastUntilAdoptedAndThenTheOldOnesAreGone() throws Exception {
        Authority authority = cluster.authority();
        PublicKeys next = keyRing().next();
        PublicKeys stranger = SecretKeys.generate().publicKeys();
        assertThrows(PeerRefusedException.class, () -> keyRing().adopt(authority.issue(id, 1, 2, stranger, List.of())));
        assertThrows(PeerRefusedException.class, () -> keyRing().adopt(authority.issue(id, 2, 2, next, List.of())));
        assertThrows(PeerRefusedException.class,
                () -> keyRing().adopt(Authority.create().issue(id, 1, 2, next, List.of())));
        assertTrue(keyRing().adopt(authority.issue(id, 1, 2, next, List.of())));
        assertTrue(keyRing().adopt(authority.issue(id, 1, 3, next, List.of())));
        assertFalse(keyRing().adopt(authority.issue(id, 1, 2, next, List.of())));
        assertEquals(3, keyRing().current().rank());
        try (Stream<Path> files = Files.list(bundle.keys())) {
            assertEquals(List.of("current.key", "trust"), files.map(file -> "" + file.getFileName()).sorted().toList());
        }
        assertNotEquals(next.signing(), keyRing().next().signing());
    }

    @Test
    void anOldDirectoryDoesNotUndoARetirement() throws IOException {
        KnownTrust trust = new KnownTrust(bundle.keys(), id);
        assertTrue(trust.learn(new KnownTrust.Facts(List.of(), 0, Map.of(2, KeyRank.NONE_VALID))));
        trust.persist();
        KnownTrust restarted = new KnownTrust(bundle.keys(), id);
        assertFalse(restarted.learn(KnownTrust.Facts.of(cluster.genesis().topology())));
        assertEquals(KeyRank.NONE_VALID, restarted.keyFloor(2));
    }

    @Test
    void noKeyIsOfferedTwiceAndTheFirstOfTwoOffersCanStillBeIssued() throws Exception {
        PublicKeys beforeRestart = keyRing().next();
        KeyRing ring = keyRing();
        PublicKeys first = ring.next();
        PublicKeys second = ring.next();
        assertEquals(3, Stream.of(beforeRestart, first, second).map(PublicKeys::signing).distinct().count());
        assertTrue(ring.adopt(cluster.authority().issue(id, 1, 2, first, List.of())));
        assertTrue(keyRing().adopt(cluster.authority().issue(id, 1, 3, second, List.of())));
    }

    private KeyRing keyRing() throws IOException {
        return new KeyRing(bundle.keys(), id, 1, new KnownTrust(bundle.keys(), id));
    }

    private static void assertRefused(String cause, Executable action) {
        String message = assertThrows(IOException.class, action).getMessage();
        assertTrue(message.contains(cause), message);
    }
}
