package dev.hawser.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.core.JsonParser;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Jackson is the second opinion. */
class JsonTextTest {
    private static final List<String> SAMPLES = List.of("0", "-12.50e+3", "\"é\\u00e9\\n\\\"請\"", " true ",
            "[null,false]",
            "{\"a\": [1, {\"b\": \"c\"}, []],\r\n\t\"\": {}}");
    private static final byte[] ALPHABET = "{}[]\",:\\/-+.eE019 \n\t\0\1ubtfnrlsa\u007fé".getBytes(UTF_8);

    @Test
    void agreesWithAParserOnDamagedValues() {
        SplittableRandom random = new SplittableRandom(1);
        int valid = 0;
        for (int round = 0; round < 50_000; round++) {
            byte[] text = SAMPLES.get(round % SAMPLES.size()).getBytes(UTF_8);
            for (int edits = random.nextInt(3); edits > 0; edits--) {
                text = edit(text, random);
            }
            assertEquals(parses(text), isValue(text), new String(text, UTF_8));
            valid += parses(text) ? 1 : 0;
        }
        assertTrue(valid > 10_000 && valid < 40_000, "both verdicts must be common: " + valid);
    }

    @Test
    void breaksAreNoticedOnlyBetweenTokens() {
        assertEquals(JsonText.Kind.ONE_LINE, JsonText.kind("{\"a\\n\": [1, 2]} ".getBytes(UTF_8)));
        for (String broken : List.of("\n1", "1\r", "[1,\t2]", "{\"a\"\n:1}")) {
            assertEquals(JsonText.Kind.WITH_BREAKS, JsonText.kind(broken.getBytes(UTF_8)));
        }
    }

    @Test
    void nestingHasTheParsersLimit() {
        for (int depth : List.of(Json.MAX_DEPTH, Json.MAX_DEPTH + 1, 100_000)) {
            byte[] text = ("[".repeat(depth) + "]".repeat(depth)).getBytes(UTF_8);
            assertEquals(parses(text), isValue(text));
        }
    }

    static boolean isValue(byte[] text) {
        return JsonText.kind(text) != JsonText.Kind.NOT_JSON;
    }

    /** Inserts, replaces or deletes one byte. */
    private static byte[] edit(byte[] text, SplittableRandom random) {
        int at = random.nextInt(text.length + 1);
        int rest = Math.min(text.length, at + random.nextInt(2));
        int added = random.nextInt(3) == 0 ? 0 : 1;
        return ByteBuffer.allocate(at + added + text.length - rest).put(text, 0, at)
                .put(ALPHABET, random.nextInt(ALPHABET.length), added).put(text, rest, text.length - rest).array();
    }

    private static boolean parses(byte[] text) {
        try (JsonParser parser = Json.parser(text, 0)) {
            UTF_8.newDecoder().decode(ByteBuffer.wrap(text));
            return parser.nextToken() != null && parser.skipChildren().nextToken() == null;
        } catch (IOException e) {
            return false;
        }
    }
}
