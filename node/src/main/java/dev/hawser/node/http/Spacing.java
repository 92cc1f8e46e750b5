package dev.hawser.node.http;

import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** Says where a text has which white space, in half its length: a letter for each two bytes. */
final class Spacing {
    /** A byte's kind is its place here, counting from 1, or else 0. */
    private static final String WHITE = " \t\n\r";
    private static final int KINDS = WHITE.length() + 1;

    private Spacing() {}

    static boolean isWhite(byte each) {
        return kind(each) != 0;
    }

    static String of(byte[] text) {
        byte[] letters = new byte[Math.ceilDiv(text.length, 2)];
        for (int i = 0; i < text.length; i += 2) {
            letters[i / 2] = (byte) ('a' + KINDS * kind(text[i]) + (i + 1 < text.length ? kind(text[i + 1]) : 0));
        }
        return new String(letters, StandardCharsets.US_ASCII);
    }

    /** The text with this spacing in place of its own, or null if they do not fit each other. */
    static byte @Nullable [] restore(byte[] text, String spacing) {
        ByteArrayOutputStream exact = new ByteArrayOutputStream(2 * spacing.length());
        int at = pastWhite(text, 0);
        for (int i = 0; i < 2 * spacing.length(); i++) {
            int pair = spacing.charAt(i / 2) - 'a';
            if (pair < 0 || pair >= KINDS * KINDS) {
                return null;
            }
            int kind = i % 2 == 0 ? pair / KINDS : pair % KINDS;
            if (kind != 0) {
                exact.write(WHITE.charAt(kind - 1));
            } else if (at < text.length) {
                exact.write(text[at]);
                at = pastWhite(text, at + 1);
            } else if (i + 1 < 2 * spacing.length()) {
                return null;
            }
        }
        return at == text.length ? exact.toByteArray() : null;
    }

    private static int pastWhite(byte[] text, int from) {
        int at = from;
        while (at < text.length && isWhite(text[at])) {
            at++;
        }
        return at;
    }

    private static int kind(byte each) {
        return WHITE.indexOf(each) + 1;
    }
}
