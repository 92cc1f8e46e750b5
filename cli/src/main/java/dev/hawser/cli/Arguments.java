package dev.hawser.cli;

import dev.hawser.cli.support.CliException;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * This process's arguments, as UTF-8. The JVM decodes them by the locale, and turns every byte that does not fit into
 * the same character, so that different names would become one.
 */
final class Arguments {
    private Arguments() {}

    /** Refuses an argument that is not UTF-8. */
    static String[] exact(String[] decoded) throws IOException {
        if (StandardCharsets.US_ASCII.newEncoder().canEncode(String.join("", decoded))) {
            return decoded;
        }
        // Each ends with a zero byte, and the JVM's own come first.
        String[] raw = Files.readString(Path.of("/proc/self/cmdline"), StandardCharsets.ISO_8859_1).split("\0", -1);
        String[] exact = new String[decoded.length];
        for (int i = 0; i < exact.length; i++) {
            try {
                exact[i] = StandardCharsets.UTF_8.newDecoder()
                        .decode(StandardCharsets.ISO_8859_1.encode(raw[raw.length - 1 - exact.length + i])).toString();
            } catch (CharacterCodingException e) {
                throw CliException.usage("argument " + (i + 1) + " is not UTF-8; convert it, as with `iconv -t UTF-8`");
            }
        }
        return exact;
    }
}
