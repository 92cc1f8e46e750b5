package dev.hawser.proof;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.hawser.api.Event;
import dev.hawser.protocol.log.BatchFormat;
import dev.hawser.protocol.trust.ProofException;
import dev.hawser.wire.EventEncoding;
import dev.hawser.wire.Formats;
import dev.hawser.wire.MalformedException;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.Base64;
import java.util.function.Predicate;

/**
 * A receipt as people keep it. The fields that they can read are the very ones that are hashed, and no other field is
 * allowed, so a receipt that verifies cannot show anything unproved.
 */
public final class ReceiptJson {
    private static final String KIND = "hawser-receipt-";
    private static final int NEWEST = 4;
    private static final ObjectMapper JSON = JsonMapper.builder().enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS).build();

    private ReceiptJson() {}

    public static byte[] encode(Receipt receipt) {
        Event event = receipt.event();
        ObjectNode json = JSON.createObjectNode().put("format", KIND + number(receipt))
                .put("tenant", receipt.tenant())
                .put("stream", receipt.stream()).put("version", receipt.version()).put("time_ms", receipt.timeMillis())
                .put("id", event.id()).put("type", event.type()).put("json", event.json());
        putBytes(json, "data", event.data());
        if (event.hasMetadata()) {
            putBytes(json, "metadata", event.metadata());
        }
        if (event.occurredAt() != null) {
            json.put("occurred_at", event.occurredAt().toString());
        }
        WireWriter proof = new WireWriter();
        receipt.proof().write(proof, receipt.isFormat4());
        return json.put("proof", Base64.getEncoder().encodeToString(proof.toBytes())).toString()
                .getBytes(StandardCharsets.UTF_8);
    }

    private static void putBytes(ObjectNode json, String name, byte[] bytes) {
        String text = WireReader.utf8(bytes);
        if (text != null) {
            json.put(name + "_text", text);
        } else {
            json.put(name + "_base64", Base64.getEncoder().encodeToString(bytes));
        }
    }

    /** Throws {@link ProofException} unless the bytes have the form of a receipt. It does not verify them. */
    public static Receipt decode(byte[] bytes) {
        ObjectNode json = parse(bytes);
        int number = takeFormat(json);
        BatchFormat format = number == 1 ? BatchFormat.V1 : BatchFormat.V2;
        Instant occurredAt = number == NEWEST && json.has("occurred_at") ? time(text(json, "occurred_at")) : null;
        JsonNode isJson = take(json, "json", JsonNode::isBoolean, "true or false");
        byte[] data = bytes(json, "data");
        byte[] metadata = {};
        if (format != BatchFormat.V1 && (json.has("metadata_text") || json.has("metadata_base64"))) {
            metadata = bytes(json, "metadata");
            ProofException.require(metadata.length > 0, "its metadata is empty");
        }
        try {
            Receipt receipt = new Receipt(format, text(json, "tenant"), text(json, "stream"), number(json, "version"),
                    number(json, "time_ms"),
                    new Event(text(json, "id"), text(json, "type"), data, isJson.asBoolean(), metadata, occurredAt),
                    WireReader.whole(base64(json, "proof"), in -> Receipt.Proof.read(in, number == NEWEST)));
            if (!json.isEmpty()) {
                throw new ProofException("the field \"" + json.fieldNames().next() + "\" is no part of a receipt");
            }
            return receipt;
        } catch (MalformedException e) {
            throw new ProofException("its proof is damaged: " + e.getMessage());
        }
    }

    /** A receipt has the earliest format that can hold it, so that as many verifiers as possible take it. */
    private static int number(Receipt receipt) {
        return receipt.isFormat4() ? NEWEST : receipt.format().number();
    }

    private static int takeFormat(ObjectNode json) {
        String name = json.path("format").asText();
        ProofException.require(name.matches(KIND + "[0-9]{1,9}"), "it is not a receipt or an export");
        json.remove("format");
        String number = name.substring(KIND.length());
        ProofException.require(number.matches("[124]"), "the receipt " + Formats.unreadable(number, NEWEST));
        return Integer.parseInt(number);
    }

    /** A time has one spelling, as every value of a proof has. */
    private static Instant time(String text) {
        try {
            Instant time = Instant.parse(text);
            if (time.toString().equals(text) && EventEncoding.holds(time)) {
                return time;
            }
        } catch (DateTimeParseException e) {
            // Refused below.
        }
        throw new ProofException("the field \"occurred_at\" must be a time in UTC, as Hawser wrote it");
    }

    private static byte[] bytes(ObjectNode json, String name) {
        return json.has(name + "_base64")
                ? base64(json, name + "_base64")
                : text(json, name + "_text").getBytes(StandardCharsets.UTF_8);
    }

    private static ObjectNode parse(byte[] bytes) {
        try {
            String text = StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
            if (JSON.readTree(text.startsWith("\uFEFF") ? text.substring(1) : text) instanceof ObjectNode object) {
                return object;
            }
        } catch (JsonProcessingException e) {
            throw new ProofException("it is not a receipt or an export: "
                    + (e.getLocation() == null ? "" : "line " + e.getLocation().getLineNr() + ": ")
                    + e.getOriginalMessage());
        } catch (CharacterCodingException e) {
            throw new ProofException("it is not a receipt or an export: a receipt must be saved as UTF-8");
        }
        throw new ProofException("it is not a receipt or an export");
    }

    private static JsonNode take(ObjectNode json, String field, Predicate<JsonNode> valid, String expected) {
        JsonNode value = json.remove(field);
        if (value == null || !valid.test(value)) {
            throw new ProofException("the field \"" + field + "\" must be " + expected);
        }
        return value;
    }

    private static String text(ObjectNode json, String field) {
        // Half a surrogate pair would be hashed as "?", and so pass for it.
        return take(json, field,
                value -> value.isTextual() && StandardCharsets.UTF_8.newEncoder().canEncode(value.asText()), "text")
                .asText();
    }

    private static long number(ObjectNode json, String field) {
        return take(json, field, value -> value.isIntegralNumber() && value.canConvertToLong() && value.asLong() >= 0
                && value.asLong() <= WireReader.MAX_NUMBER, "a whole number").asLong();
    }

    private static byte[] base64(ObjectNode json, String field) {
        String text = text(json, field);
        try {
            byte[] bytes = Base64.getDecoder().decode(text);
            // The decoder also takes missing padding and stray bits, and each value has one encoding.
            if (Base64.getEncoder().encodeToString(bytes).equals(text)) {
                return bytes;
            }
        } catch (IllegalArgumentException e) {
            // Refused below.
        }
        throw new ProofException("the field \"" + field + "\" must be base64");
    }
}
