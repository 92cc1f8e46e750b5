package dev.hawser.node.http;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import dev.hawser.api.ErrorCode;
import dev.hawser.client.text.ByteOrderMark;
import dev.hawser.client.text.JsonText;
import dev.hawser.client.text.NotText;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads a JSON request body strictly. Each refusal gives the line, the column and the cause. */
final class BodyReader {
    /** Data is inside the body, its events and one event. */
    private static final JsonText.Parsers BODIES = new JsonText.Parsers(3);
    private static final JsonText.Parsers SEVERAL_APPENDS = new JsonText.Parsers(5);
    private static final JsonText.Parsers LINES = new JsonText.Parsers(1);

    interface Shape<T> {
        T read(BodyReader body) throws IOException;
    }

    /** Walks one object, refusing unknown and repeated fields. */
    final class Fields {
        private final String what;
        private final List<String> known;
        private final BitSet seen = new BitSet();

        private Fields(String what, List<String> known) {
            this.what = what;
            this.known = known;
        }

        /** Moves to the next field's value and returns its name, or null after the last. */
        @Nullable
        String next() throws IOException {
            String name = parser.nextFieldName();
            if (name == null) {
                return null;
            }
            int position = known.indexOf(name);
            if (position < 0) {
                throw refuse(what + " has an unknown field " + Problem.quote(name) + "; its fields are "
                        + String.join(", ", known));
            }
            if (seen.get(position)) {
                throw refuse(what + " has the field '" + name + "' twice");
            }
            seen.set(position);
            parser.nextToken();
            return name;
        }
    }

    private final String text;
    private final JsonParser parser;

    private BodyReader(String text, JsonParser parser) {
        this.text = text;
        this.parser = parser;
    }

    static <T> T read(byte[] bytes, Shape<T> shape) {
        return read(BODIES, "the body", bytes, shape);
    }

    /** For a body with several appends, whose events lie deeper. */
    static <T> T readAppends(byte[] bytes, Shape<T> shape) {
        return read(SEVERAL_APPENDS, "the body", bytes, shape);
    }

    /** For a line of an import, which is one event. */
    static <T> T readLine(byte[] bytes, Shape<T> shape) {
        return read(LINES, "the line", bytes, shape);
    }

    /** {@code whole} is what a refusal calls the bytes. */
    private static <T> T read(JsonText.Parsers parsers, String whole, byte[] bytes, Shape<T> shape) {
        String notText = NotText.problem(bytes);
        if (notText != null) {
            throw Problem.badRequest(whole + " is " + notText);
        }
        int start = ByteOrderMark.end(bytes);
        String text = new String(bytes, start, bytes.length - start, StandardCharsets.UTF_8);
        try (JsonParser parser = parsers.of(text)) {
            BodyReader body = new BodyReader(text, parser);
            if (parser.nextToken() == null) {
                throw Problem.badRequest(whole + " is empty; send a JSON object");
            }
            T value = shape.read(body);
            if (parser.nextToken() != null) {
                throw body.refuse("more follows " + whole + "'s closing brace; send one JSON object");
            }
            return value;
        } catch (JsonProcessingException e) {
            throw Problem.badRequest(JsonText.explain(e, whole + " is not valid JSON: "));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    Fields object(String what, List<String> known) {
        require(parser.hasToken(JsonToken.START_OBJECT), what, "an object");
        return new Fields(what, known);
    }

    <T> List<T> array(String what, int most, Shape<T> item) throws IOException {
        require(parser.hasToken(JsonToken.START_ARRAY), what, "an array");
        List<T> items = new ArrayList<>();
        while (parser.nextToken() != JsonToken.END_ARRAY) {
            if (items.size() == most) {
                throw Problem.of(ErrorCode.TOO_LARGE, "a request holds at most " + most + " " + what);
            }
            items.add(item.read(this));
        }
        return items;
    }

    boolean isNull() {
        return parser.hasToken(JsonToken.VALUE_NULL);
    }

    String string(String what) throws IOException {
        require(parser.hasToken(JsonToken.VALUE_STRING), what, "a string");
        return parser.getText();
    }

    /** Also takes a whole number, as a database's key often is. */
    String stringOrNumber(String what) throws IOException {
        return parser.hasToken(JsonToken.VALUE_NUMBER_INT) ? parser.getText() : string(what);
    }

    /** An expected version. */
    long version(String what) throws IOException {
        String advice = "; leave it out to accept any version";
        refuseNull(what, advice);
        return number(what, advice);
    }

    /** For a field that guards a write. Null is what becomes of a value that went missing, or of JavaScript's NaN. */
    void refuseNull(String what, String advice) {
        if (isNull()) {
            throw refuse(what + " is null" + advice);
        }
    }

    long count(String what) throws IOException {
        return number(what, "");
    }

    private long number(String what, String advice) throws IOException {
        require(parser.hasToken(JsonToken.VALUE_NUMBER_INT), what, "a whole number");
        if (parser.getTextLength() > Target.MAX_DIGITS || parser.getLongValue() < 0) {
            throw refuse(what + " must be 0 or more, in at most " + Target.MAX_DIGITS
                    + " digits" + advice);
        }
        return parser.getLongValue();
    }

    /** The current value, exactly as it was sent. */
    byte[] rawValue() throws IOException {
        int from = (int) parser.currentTokenLocation().getCharOffset();
        parser.skipChildren().finishToken();
        return text.substring(from, (int) parser.currentLocation().getCharOffset()).getBytes(StandardCharsets.UTF_8);
    }

    /** As {@link #rawValue}, for one that must be an object. */
    byte[] rawObject(String what) throws IOException {
        require(parser.hasToken(JsonToken.START_OBJECT), what, "a JSON object");
        return rawValue();
    }

    Problem refuse(String cause) {
        return Problem.badRequest(JsonText.place(parser.currentTokenLocation()) + cause);
    }

    private void require(boolean met, String what, String wanted) {
        if (!met) {
            throw refuse(what + " must be " + wanted + ", not " + switch (parser.currentToken()) {
                case START_OBJECT -> "an object";
                case START_ARRAY -> "an array";
                case VALUE_STRING -> "a string";
                case VALUE_NUMBER_INT -> "a number";
                case VALUE_NUMBER_FLOAT -> "a decimal number";
                default -> parser.currentToken().asString();
            });
        }
    }
}
