package dev.hawser.client;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hawser.protocol.crypto.Ed25519Library;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.VerifyingKey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Nodes and this client have different libraries, and must judge alike. So must {@code IndependentVerifierIT}'s. */
class SignatureRuleTest {
    private static final Path CASES = Path.of("src/test/ed25519-edge-cases.txt");

    private static Stream<String[]> cases() throws IOException {
        return Files.readAllLines(CASES).stream().skip(1).map(line -> line.split(" "));
    }

    private static List<String> expected() throws IOException {
        return cases().map(each -> each[0] + " " + each[1]).toList();
    }

    private static List<String> verdicts(Ed25519Library library) throws IOException {
        return cases().map(each -> each[0] + " " + library.verifier(new VerifyingKey(Hash.parse(each[2])))
                .signed(Hash.parse("07".repeat(Hash.BYTES)), HexFormat.of().parseHex(each[3]))).toList();
    }

    @Test
    void inNodes() throws IOException {
        assertEquals(expected(), verdicts(VerifyingKey::verifier));
    }

    @Test
    void inTheClient() throws IOException {
        assertEquals(expected(), verdicts(PortableEd25519::verifier));
    }
}
