package dev.hawser.cli.events;

import dev.hawser.wire.WireReader;
import java.nio.charset.StandardCharsets;

/** Tells text and JSON from other bytes. */
final class Payloads {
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
}
