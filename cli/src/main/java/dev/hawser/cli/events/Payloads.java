package dev.hawser.cli.events;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import dev.hawser.wire.WireReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** Tells text and JSON from other bytes. */
final class Payloads {
    private static final JsonFactory JSON = new JsonFactory();

    private Payloads() {}

    /** Also in UTF-16, as PowerShell writes it, or in a legacy code page. Binary data that only starts with a brace is not. */
    static boolean beginsLikeJson(byte[] data) {
        String text = WireReader.utf8(data);
        if (text != null) {
            return text.matches("(?s)\uFEFF?\\s*(\\{|\\[\\s*[{\"]).*");
        }
        boolean wide = data.length > 1 && data[0] == (byte) 0xFF && data[1] == (byte) 0xFE;
        return new String(data, wide ? StandardCharsets.UTF_16 : StandardCharsets.ISO_8859_1)
                .matches("(?s)[\\s\\[]*\\{\\s*\"[^\"\\p{Cntrl}]+\"\\s*:.*");
    }

    /** Why the text is not exactly one JSON value, or null if it is. */
    static @Nullable String jsonProblem(String text) {
        try (JsonParser parser = JSON.createParser(text)) {
            if (parser.nextToken() == null) {
                return "it is empty";
            }
            parser.skipChildren();
            return parser.nextToken() == null
                    ? null
                    : "line " + parser.currentTokenLocation().getLineNr() + ": a second value follows the first";
        } catch (JsonProcessingException e) {
            return (e.getLocation() == null ? "" : "line " + e.getLocation().getLineNr() + ": ")
                    + e.getOriginalMessage().replaceFirst(" \\((start marker|for \\w+ starting) at .*", "");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
