package dev.hawser.proof;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.hawser.api.Event;
import dev.hawser.api.KeyRank;
import dev.hawser.directory.MembershipProofs;
import dev.hawser.directory.topology.Genesis;
import dev.hawser.peer.message.Delta;
import dev.hawser.protocol.crypto.KeyCertificate;
import dev.hawser.protocol.crypto.SigningKey;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.EventBatch;
import dev.hawser.protocol.trust.ProofException;
import dev.hawser.wire.WireWriter;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReceiptTest {
    private static final Event INVOICE = Event.json("inv-1", "Invoiced", "{ \"amount\": 120, \"to\": \"Łódź?\" }");

    private final World world = new World(1);
    private final Entry entry = world.append("account", 5, Event.json("a", "", "\"before\""), INVOICE,
            Event.binary("c", "", new byte[]{-1, 0}));
    private final List<Integer> members = world.genesis.voters(entry.shard());

    private Receipt receipt() {
        return Receipt.of(entry, 0, 6, world.checkpoint(entry), world.evidence());
    }

    private String refusal(byte[] json) {
        return assertThrows(ProofException.class, () -> ReceiptJson.decode(json).verify(world.root)).getMessage();
    }

    private void assertRefused(String reason, Receipt receipt) {
        String message = refusal(ReceiptJson.encode(receipt));
        assertTrue(message.contains(reason), message);
    }

    @Test
    void provesEachEventOfAnAppend() {
        for (int version = 5; version <= 7; version++) {
            Receipt receipt = ReceiptJson
                    .decode(ReceiptJson
                            .encode(Receipt.of(entry, 0, version, world.checkpoint(entry), world.evidence())));
            receipt.verify(world.root);
            receipt.verify(new TrustRoot.FirstAuthority(world.genesis.authority().key()));
            assertEquals(((EventBatch) entry.body()).unsequenced().events().get(version - 5), receipt.event());
        }
    }

    @Test
    void survivesReformatting() throws IOException {
        String pretty = new ObjectMapper().readTree(ReceiptJson.encode(receipt())).toPrettyString();
        Receipt read = ReceiptJson.decode(("\uFEFF" + pretty.replace("\n", "\r\n")).getBytes(StandardCharsets.UTF_8));
        read.verify(world.root);
        assertEquals(INVOICE, read.event());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            120                | 999                         | not the one that was committed
            "version":6        | "version":7                 | not the one that was committed
            "version":6        | "version":1                 | not the one that was committed
            inv-1              | inv-2                       | not the one that was committed
            Invoiced           | Paid                        | not the one that was committed
            "json":true        | "json":false                | not the one that was committed
            1700000000000      | 1700000000001               | not the one that was committed
            acme               | globex                      | another tenant
            "version":6        | "version":6.5               | must be a whole number
            "version":6        | "version":6,"paid":true     | "paid" is no part of a receipt
            "version":6        | "version":9,"version":6     | Duplicate field
            "version":6        | "version":6,"data_base64":""| "data_text" is no part of a receipt
            ź?                 | ź\\ud800                    | must be text
            """)
    void refusesAnEditedField(String from, String to, String reason) {
        String json = new String(ReceiptJson.encode(receipt()), StandardCharsets.UTF_8);
        int proof = json.indexOf("\"proof\"");
        String message = refusal((json.substring(0, proof).replace(from, to) + json.substring(proof))
                .getBytes(StandardCharsets.UTF_8));
        assertTrue(message.contains(reason), message);
    }

    @Test
    void everyByteOfTheProofMatters() throws IOException {
        world.rotateAuthority();
        world.moveDirectory(List.of(4, 5, 6, 7, 8), world.directoryMembers.subList(0, 3));
        ObjectNode json = (ObjectNode) new ObjectMapper().readTree(ReceiptJson.encode(receipt()));
        byte[] proof = json.get("proof").binaryValue();
        for (int at = 0; at < proof.length; at += 3) {
            byte[] altered = proof.clone();
            altered[at] ^= (byte) (1 << at % 8);
            refusal(json.put("proof", altered).toString().getBytes(StandardCharsets.UTF_8));
        }
    }

    @Test
    void holdsAcrossRotationsAndMoves() {
        world.rotateAuthority();
        Delta first = world.moveDirectory(List.of(4, 5, 6, 7, 8), world.directoryMembers.subList(0, 3));
        world.rotateAuthority();
        Delta second = world.moveDirectory(List.of(9, 10, 11, 12, 13), List.of(6, 7, 8));
        MembershipProofs seen = new MembershipProofs();
        seen.addFrom(second);
        assertNull(seen.leadingTo(2));
        seen.addFrom(first);
        assertEquals(world.membershipProofs, seen.leadingTo(2));

        TrustEvidence evidence = world.evidence(List.of(new Attestation.Seats(entry.shard(), 3, List.of(20, 21, 22))),
                List.of(9, 11, 13));
        Receipt receipt = Receipt.of(entry, 0, 6, world.checkpoint(entry, 3, List.of(20, 22)), evidence);
        ReceiptJson.decode(ReceiptJson.encode(receipt)).verify(world.root);

        WireWriter proof = new WireWriter();
        receipt.proof().write(proof, false);
        String shown = new String(proof.toBytes(), StandardCharsets.ISO_8859_1);
        assertFalse(shown.contains("globex") || shown.contains("before"));
    }

    @Test
    void refusesAnotherClustersReceipt() {
        World other = new World(2);
        assertThrows(ProofException.class, () -> receipt().verify(other.root));
        assertThrows(ProofException.class,
                () -> receipt().verify(new TrustRoot.FirstAuthority(other.genesis.authority().key())));
    }

    @Test
    void refusesAnInventedGenesisUnderTheRealAuthority() {
        Genesis invented = Genesis.create(world.genesis.nodes(), 2, world.genesis.authority(), new Id128(1, 1));
        TrustEvidence real = world.evidence();
        Receipt receipt = Receipt.of(entry, 0, 6, world.checkpoint(entry),
                new TrustEvidence(invented, List.of(), List.of(), real.attestation(), real.seals()));
        assertThrows(ProofException.class,
                () -> receipt.verify(new TrustRoot.FirstAuthority(world.genesis.authority().key())));
    }

    @Test
    void refusesACheckpointWithoutAMajorityOfTheMembers() {
        int stranger = IntStream.rangeClosed(1, 8).filter(id -> !members.contains(id)).findFirst().orElseThrow();
        for (int third : List.of(members.get(0), stranger)) {
            assertRefused("signed by only 2", Receipt.of(entry, 0, 6,
                    world.checkpoint(entry, 0, List.of(members.get(0), members.get(1), third)), world.evidence()));
        }
        assertRefused("nobody attested",
                Receipt.of(entry, 0, 6, world.checkpoint(entry, 1, members), world.evidence()));
    }

    @Test
    void refusesMembersThatTheDirectoryDidNotAttest() {
        TrustEvidence evidence = world.evidence(List.of(new Attestation.Seats(entry.shard(), 1, List.of(3))),
                world.directoryMembers.subList(0, 2));
        assertRefused("statement about the tenant is signed by only 2",
                Receipt.of(entry, 0, 6, world.checkpoint(entry, 1, List.of(3)), evidence));
    }

    @Test
    void refusesADirectoryThatAppointedItself() {
        world.moveDirectory(List.of(21, 22, 23), List.of(21, 22, 23));
        assertRefused("handover to directory generation 1 is signed by only 0", receipt());
    }

    @Test
    void refusesAnAuthorityThatAppointedItself() {
        SigningKey usurper = SigningKey.generate(world.random);
        world.successions.add(KeyCertificate.issue(world.cluster, usurper, 0, KeyRank.of(1, 0), usurper.publicKey()));
        world.authorities.add(usurper);
        assertRefused("authority 1 is not signed", receipt());
    }

    @Test
    void refusesAnEventThatTheWrongShardCommitted() {
        Entry misplaced = world.add(1 - entry.shard(), entry.body());
        assertRefused("another tenant or stream",
                Receipt.of(misplaced, 0, 6, world.checkpoint(misplaced), world.evidence()));
    }
}
