package dev.hawser.client.text;

import dev.hawser.wire.WireReader;
import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** Says why input is refused as UTF-8 text. Each cause completes a sentence such as "the body is ...". */
public final class NotText {
    /** {@link #cause} looks at no more of the input than this. */
    public static final int START_BYTES = 4;

    private NotText() {}

    /** Null if the bytes are text. */
    public static @Nullable String problem(byte[] bytes) {
        return isWide(bytes) || WireReader.utf8(bytes) == null ? cause(bytes) : null;
    }

    /** Whether input begins as UTF-16 without a byte-order mark does, which would decode as UTF-8 full of NULs. */
    public static boolean isWide(byte[] start) {
        return start.length > 1 && (start[0] == 0) != (start[1] == 0) && (start.length < 4 || start[2] * start[3] == 0);
    }

    /** For input that is known not to be text, given how it begins. */
    public static String cause(byte[] start) {
        String hex = HexFormat.of().formatHex(Arrays.copyOf(start, START_BYTES));
        if (hex.startsWith("1f8b")) {
            return "compressed with gzip; uncompress it first";
        } else if (hex.equals("504b0304")) {
            return "a zip archive or a spreadsheet's own format; save it as plain text";
        } else if (hex.startsWith("fffe") || hex.startsWith("feff") || isWide(start)) {
            return "UTF-16, not UTF-8; save it as UTF-8";
        }
        return "not UTF-8; save it as UTF-8";
    }
}
