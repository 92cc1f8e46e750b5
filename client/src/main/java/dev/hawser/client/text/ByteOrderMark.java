package dev.hawser.client.text;

import java.util.Arrays;

/** The mark that Windows programs put before UTF-8 text. It belongs to the file, and not to what the file holds. */
public final class ByteOrderMark {
    public static final int BYTES = 3;
    private static final byte[] MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};

    private ByteOrderMark() {}

    /** Where the text begins. */
    public static int end(byte[] file) {
        return file.length >= BYTES && Arrays.equals(file, 0, BYTES, MARK, 0, BYTES) ? BYTES : 0;
    }
}
