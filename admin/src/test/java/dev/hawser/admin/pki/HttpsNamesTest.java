package dev.hawser.admin.pki;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hawser.directory.placement.TopologyEdit;
import dev.hawser.directory.topology.AuthorityKey;
import dev.hawser.directory.topology.Genesis;
import dev.hawser.directory.topology.IssuedKey;
import dev.hawser.directory.topology.NodeSpec;
import dev.hawser.directory.topology.Topology;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.transport.Der;
import java.util.List;
import org.junit.jupiter.api.Test;

class HttpsNamesTest {
    private static final List<String> NAMES = List.of("hawser.example.net", "192.0.2.9");
    private static final NodeSpec ONE = at(1, "one.example");
    private static final NodeSpec TWO = at(2, "two.example");

    private final Authority authority = Authority.create();
    private final PublicKeys keys = SecretKeys.generate().publicKeys();
    private final Genesis genesis = Genesis.create(List.of(ONE, TWO), 1,
            AuthorityKey.first(authority.signingKey().publicKey(), Der.bytes(authority.ca())), Id128.ZERO);
    private final IssuedKey first = authority.issue(genesis.cluster(), ONE, 1, keys, NAMES);

    @Test
    void aBundlesNamesAreInheritedAndItsHostIsNot() {
        assertEquals(NAMES, HttpsNames.approved(genesis.topology(), 1, first));
    }

    @Test
    void aNodeGetsNoNameFromACertificateThatIsNotItsOwn() {
        Topology topology = genesis.topology();
        assertEquals(List.of(), HttpsNames.approved(topology, 2, first));
        assertEquals(List.of(),
                HttpsNames.approved(topology, 1, Authority.create().issue(genesis.cluster(), ONE, 1, keys, NAMES)));
        IssuedKey others = authority.issue(genesis.cluster(), TWO, 1, keys, List.of());
        for (byte[] leaf : List.of(others.certificates().getLast(), new byte[]{1})) {
            assertEquals(List.of(), HttpsNames.approved(topology, 1,
                    new IssuedKey(first.keyCertificate(), List.of(first.certificates().getFirst(), leaf))));
        }
    }

    @Test
    void aWithdrawnNameDoesNotComeBackWithAnOldCertificate() {
        TopologyEdit edit = new TopologyEdit(genesis.topology(), 1);
        edit.issue(authority.issue(genesis.cluster(), ONE, 2, keys, NAMES.subList(0, 1)), genesis.cluster());
        assertEquals(NAMES.subList(0, 1), HttpsNames.approved(edit.result(), 1, first));
    }

    private static NodeSpec at(int id, String host) {
        return new NodeSpec(id, "z" + id, host + ":1", host + ":2", host + ":3");
    }
}
