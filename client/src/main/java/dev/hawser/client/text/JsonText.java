package dev.hawser.client.text;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What counts as an event's JSON. The Java client, the command and HTTP all go by this, in and out. */
public final class JsonText {
    public static final int MAX_DEPTH = 1000;
    private static final int ESCAPE_CHARS = 6;

    /** Jackson's messages speak of its own settings, which a user cannot change. The first that matches is used. */
    private static final List<Map.Entry<Pattern, String>> WORDINGS = List.of(
            wording("Unexpected end-of-input.*", "it ends too early"),
            wording("Document nesting depth.*",
                    "an event's data or metadata may nest at most " + MAX_DEPTH + " levels deep"),
            wording("Non-standard token '(.*?)'.*", "JSON has no number $1; write it as a string, or as null"),
            wording("Unrecognized token '(.*?)': was expecting.*",
                    "$1 is not a JSON value; text needs double quotes, and true, false and null are in lower case"),
            wording("Unexpected character \\('([\\]}])'.*(start field name|expected a (valid )?value).*",
                    "a name or a value is missing before $1; is there a comma too many?"),
            wording(".*expected a hex-digit.*",
                    "a backslash and u need four hex digits; write a backslash itself twice"),
            wording("Unexpected character \\('/'.*", "JSON has no comments"),
            wording("Unexpected character \\('(['\u2018\u201c])'.*", "JSON quotes with \", not with $1"),
            wording("Unexpected character \\('\uFEFF'.*", "a byte-order mark is not part of a JSON value"),
            wording("(.*?)(: enable `| \\((consider enabling|start marker|for \\w+ starting)).*", "$1"));

    /** Parses one text whose events' data is so many levels down. */
    public static final class Parsers {
        private final JsonFactory factory;

        public Parsers(int levelsAboveData) {
            // Callers choose the keys, and a table of them refuses or crawls when many hash alike. The size of the input
            // bounds every token.
            factory = JsonFactory.builder().disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
                    .streamReadConstraints(StreamReadConstraints.builder().maxNestingDepth(MAX_DEPTH + levelsAboveData)
                            .maxNameLength(Integer.MAX_VALUE).maxNumberLength(Integer.MAX_VALUE).build())
                    .build();
        }

        public JsonParser of(String text) throws IOException {
            char[] chars = text.toCharArray();
            // Jackson looks only at the low byte of an escape's hex digits, so it is shown none that is not ASCII.
            for (int at = text.indexOf('\\'); at >= 0; at = text.indexOf('\\', at + 2)) {
                int end = text.startsWith("u", at + 1) ? Math.min(chars.length, at + ESCAPE_CHARS) : at;
                for (int digit = at + 2; digit < end; digit++) {
                    chars[digit] = chars[digit] < 0x80 ? chars[digit] : '?';
                }
            }
            return factory.createParser(chars);
        }
    }

    private static final Parsers DATA = new Parsers(0);

    private JsonText() {}

    /** Why the bytes are not exactly one JSON value in UTF-8, or null if they are. */
    public static @Nullable String problem(byte[] data) {
        String notText = NotText.problem(data);
        if (notText != null) {
            return "it is " + notText;
        }
        try (JsonParser parser = DATA.of(new String(data, StandardCharsets.UTF_8))) {
            return skipOneValue(parser) ? null : "it is empty";
        } catch (JsonProcessingException e) {
            return explain(e, "");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Why the bytes are not exactly one JSON object in UTF-8, as metadata must be, or null if they are. */
    public static @Nullable String objectProblem(byte[] data) {
        String problem = problem(data);
        if (problem != null) {
            return problem;
        }
        int first = 0;
        while (data[first] <= ' ') {
            first++;
        }
        return switch (data[first]) {
            case '{' -> null;
            case '[' -> "it is an array";
            case '"' -> "it is a string";
            case 't', 'f' -> "it is true or false";
            case 'n' -> "it is null";
            default -> "it is a number";
        };
    }

    /** Returns false if there is none. */
    private static boolean skipOneValue(JsonParser parser) throws IOException {
        if (parser.nextToken() == null) {
            return false;
        }
        if (parser.skipChildren().nextToken() != null) {
            throw new JsonParseException(parser, "a second value follows the first", parser.currentTokenLocation());
        }
        return true;
    }

    /** Begins a message about a place in the text. */
    public static String place(@Nullable JsonLocation location) {
        return location == null ? "" : "line " + location.getLineNr() + ", column " + location.getColumnNr() + ": ";
    }

    /** The place and the cause of a failure to parse, in a user's words after {@code lead}. */
    public static String explain(JsonProcessingException failure, String lead) {
        String cause = failure.getOriginalMessage();
        for (Map.Entry<Pattern, String> wording : WORDINGS) {
            Matcher matcher = wording.getKey().matcher(cause);
            if (matcher.matches()) {
                return place(failure.getLocation()) + lead + matcher.replaceFirst(wording.getValue());
            }
        }
        return place(failure.getLocation()) + lead + cause;
    }

    private static Map.Entry<Pattern, String> wording(String jacksons, String ours) {
        return Map.entry(Pattern.compile(jacksons, Pattern.DOTALL), ours);
    }
}
