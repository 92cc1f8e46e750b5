package dev.hawser.node.http;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;

/**
 * Checks bytes against RFC 8259. Every JSON event is checked each time it is served, and a parser, which also decodes
 * names, does that at a fraction of this speed. Each step returns the position after what it matched, or {@link #BAD}.
 */
final class JsonText {
    private static final int BAD = Integer.MAX_VALUE;
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private static final long HIGH_BITS = 0x8080808080808080L;
    private static final byte[] TRUE = {'t', 'r', 'u', 'e'};
    private static final byte[] FALSE = {'f', 'a', 'l', 's', 'e'};
    private static final byte[] NULL = {'n', 'u', 'l', 'l'};

    enum Kind {
        NOT_JSON, ONE_LINE,
        /** It has a tab or a line break between tokens. */
        WITH_BREAKS
    }

    private final byte[] text;
    private boolean breaks;

    private JsonText(byte[] text) {
        this.text = text;
    }

    /** Only bytes that are exactly one JSON value are safe to place inside a reply. */
    static Kind kind(byte[] text) {
        JsonText json = new JsonText(text);
        if (json.spaces(json.value(json.spaces(0), 0)) != text.length || !isUtf8(text)) {
            return Kind.NOT_JSON;
        }
        return json.breaks ? Kind.WITH_BREAKS : Kind.ONE_LINE;
    }

    /** Jackson lets overlong forms and encoded surrogates through, which other parsers refuse. */
    static boolean isUtf8(byte[] bytes) {
        long bits = 0;
        int at = 0;
        for (; at <= bytes.length - Long.BYTES; at += Long.BYTES) {
            bits |= (long) LONGS.get(bytes, at);
        }
        for (; at < bytes.length; at++) {
            bits |= bytes[at];
        }
        return (bits & HIGH_BITS) == 0 || ByteBufUtil.isText(Unpooled.wrappedBuffer(bytes), StandardCharsets.UTF_8);
    }

    private int value(int at, int depth) {
        return switch (peek(at)) {
            case '"' -> string(at);
            case '{' -> members(at, depth, '}');
            case '[' -> members(at, depth, ']');
            case 't' -> word(at, TRUE);
            case 'f' -> word(at, FALSE);
            case 'n' -> word(at, NULL);
            default -> number(at);
        };
    }

    private int members(int open, int depth, char close) {
        if (depth == Json.MAX_DEPTH) {
            return BAD;
        }
        int at = spaces(open + 1);
        if (peek(at) == close) {
            return at + 1;
        }
        while (true) {
            if (close == '}') {
                at = spaces(expect(spaces(string(at)), ':'));
            }
            at = spaces(value(at, depth + 1));
            if (peek(at) != ',') {
                return expect(at, close);
            }
            at = spaces(at + 1);
        }
    }

    private int string(int open) {
        for (int at = expect(open, '"'); at < text.length;) {
            int next = text[at++] & 0xFF;
            if (next == '"') {
                return at;
            }
            if (next == '\\') {
                at = escape(at);
            } else if (next < ' ') {
                return BAD;
            }
        }
        return BAD;
    }

    private int escape(int at) {
        if (peek(at) != 'u') {
            return "\"\\/bfnrt".indexOf(peek(at)) < 0 ? BAD : at + 1;
        }
        for (int i = 1; i <= 4; i++) {
            if (!HexFormat.isHexDigit(peek(at + i))) {
                return BAD;
            }
        }
        return at + 5;
    }

    private int number(int start) {
        int at = peek(start) == '-' ? start + 1 : start;
        at = peek(at) == '0' ? at + 1 : digits(at);
        if (peek(at) == '.') {
            at = digits(at + 1);
        }
        if (peek(at) == 'e' || peek(at) == 'E') {
            at = digits(peek(at + 1) == '+' || peek(at + 1) == '-' ? at + 2 : at + 1);
        }
        return at;
    }

    private int digits(int start) {
        int at = start;
        while (peek(at) >= '0' && peek(at) <= '9') {
            at++;
        }
        return at == start ? BAD : at;
    }

    private int word(int at, byte[] word) {
        int end = Math.min(at + word.length, text.length);
        return Arrays.equals(text, at, end, word, 0, word.length) ? end : BAD;
    }

    private int spaces(int start) {
        int at = start;
        for (; at < text.length && text[at] <= ' '; at++) {
            if (text[at] == '\n' || text[at] == '\r' || text[at] == '\t') {
                breaks = true;
            } else if (text[at] != ' ') {
                break;
            }
        }
        return at;
    }

    private int expect(int at, char wanted) {
        return peek(at) == wanted ? at + 1 : BAD;
    }

    /** Past the end, and so at {@link #BAD}, there is a byte that matches nothing. */
    private int peek(int at) {
        return at < text.length ? text[at] & 0xFF : 0;
    }
}
