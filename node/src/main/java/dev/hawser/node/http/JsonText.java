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
    private static final long EACH_BYTE = 0x0101010101010101L;
    private static final long HIGH_BITS = 0x8080808080808080L;
    private static final byte[] TRUE = {'t', 'r', 'u', 'e'};
    private static final byte[] FALSE = {'f', 'a', 'l', 's', 'e'};
    private static final byte[] NULL = {'n', 'u', 'l', 'l'};

    private JsonText() {}

    /** Whether the bytes are exactly one JSON value, and so are safe to place inside a reply. */
    static boolean isValue(byte[] text) {
        return spaces(text, value(text, spaces(text, 0), 0)) == text.length && isUtf8(text);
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

    /** Where the next byte below a space is, or the length. In valid JSON it is a tab or a line break between tokens. */
    static int nextControl(byte[] text, int from) {
        int at = from;
        for (; at <= text.length - Long.BYTES; at += Long.BYTES) {
            long word = (long) LONGS.get(text, at);
            // Subtracting a space from each byte sets the high bit of one that was below it.
            if (((word - ' ' * EACH_BYTE) & ~word & HIGH_BITS) != 0) {
                break;
            }
        }
        while (at < text.length && (text[at] & 0xFF) >= ' ') {
            at++;
        }
        return at;
    }

    private static int value(byte[] text, int at, int depth) {
        return switch (peek(text, at)) {
            case '"' -> string(text, at);
            case '{' -> members(text, at, depth, '}');
            case '[' -> members(text, at, depth, ']');
            case 't' -> word(text, at, TRUE);
            case 'f' -> word(text, at, FALSE);
            case 'n' -> word(text, at, NULL);
            default -> number(text, at);
        };
    }

    private static int members(byte[] text, int open, int depth, char close) {
        if (depth == Json.MAX_DEPTH) {
            return BAD;
        }
        int at = spaces(text, open + 1);
        if (peek(text, at) == close) {
            return at + 1;
        }
        while (true) {
            if (close == '}') {
                at = spaces(text, expect(text, spaces(text, string(text, at)), ':'));
            }
            at = spaces(text, value(text, at, depth + 1));
            if (peek(text, at) != ',') {
                return expect(text, at, close);
            }
            at = spaces(text, at + 1);
        }
    }

    private static int string(byte[] text, int open) {
        for (int at = expect(text, open, '"'); at < text.length;) {
            int next = text[at++] & 0xFF;
            if (next == '"') {
                return at;
            }
            if (next == '\\') {
                at = escape(text, at);
            } else if (next < ' ') {
                return BAD;
            }
        }
        return BAD;
    }

    private static int escape(byte[] text, int at) {
        if (peek(text, at) != 'u') {
            return "\"\\/bfnrt".indexOf(peek(text, at)) < 0 ? BAD : at + 1;
        }
        for (int i = 1; i <= 4; i++) {
            if (!HexFormat.isHexDigit(peek(text, at + i))) {
                return BAD;
            }
        }
        return at + 5;
    }

    private static int number(byte[] text, int start) {
        int at = peek(text, start) == '-' ? start + 1 : start;
        at = peek(text, at) == '0' ? at + 1 : digits(text, at);
        if (peek(text, at) == '.') {
            at = digits(text, at + 1);
        }
        if (peek(text, at) == 'e' || peek(text, at) == 'E') {
            at = digits(text, peek(text, at + 1) == '+' || peek(text, at + 1) == '-' ? at + 2 : at + 1);
        }
        return at;
    }

    private static int digits(byte[] text, int start) {
        int at = start;
        while (peek(text, at) >= '0' && peek(text, at) <= '9') {
            at++;
        }
        return at == start ? BAD : at;
    }

    private static int word(byte[] text, int at, byte[] word) {
        int end = Math.min(at + word.length, text.length);
        return Arrays.equals(text, at, end, word, 0, word.length) ? end : BAD;
    }

    private static int spaces(byte[] text, int start) {
        int at = start;
        while (isSpace(peek(text, at))) {
            at++;
        }
        return at;
    }

    private static boolean isSpace(int next) {
        return next <= ' ' && (next == ' ' || next == '\n' || next == '\r' || next == '\t');
    }

    private static int expect(byte[] text, int at, char wanted) {
        return peek(text, at) == wanted ? at + 1 : BAD;
    }

    /** Past the end, and so at {@link #BAD}, there is a byte that matches nothing. */
    private static int peek(byte[] text, int at) {
        return at < text.length ? text[at] & 0xFF : 0;
    }
}
