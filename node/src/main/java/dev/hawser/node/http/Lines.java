package dev.hawser.node.http;

import dev.hawser.client.text.ByteOrderMark;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Splits input at any system's line ends, and passes over blank lines. It holds no more than one line. */
public final class Lines {
    /** The largest event fits, even in base64. */
    static final int LONGEST_BYTES = 2 << 20;

    /** Thrown by input that has nothing for now. The call that it interrupts can be made again. */
    public static final class Lull extends IOException {
    }

    private final InputStream in;
    private final byte[] buffer;
    private int start;
    private int end;
    private boolean afterReturn;
    private long number;
    private long bytesRead;

    public Lines(InputStream in) {
        this.in = in;
        buffer = new byte[LONGEST_BYTES + 1];
    }

    /** Takes the array over. */
    Lines(byte[] whole) {
        in = InputStream.nullInputStream();
        buffer = whole;
        end = whole.length;
    }

    /** Of the last line given, counting from 1. */
    public long number() {
        return number;
    }

    public long bytesRead() {
        return bytesRead - (end - start);
    }

    /** Null at the end. A line that is too long comes cut short, one byte past the limit. */
    byte @Nullable [] next() throws IOException {
        byte[] line = nextOrBlank();
        while (line != null && isBlank(line)) {
            line = nextOrBlank();
        }
        return line;
    }

    private static boolean isBlank(byte[] line) {
        int at = ByteOrderMark.end(line);
        while (at < line.length && (line[at] == ' ' || line[at] == '\t')) {
            at++;
        }
        return at == line.length;
    }

    private byte @Nullable [] nextOrBlank() throws IOException {
        if (afterReturn && (start < end || fill()) && buffer[start] == '\n') {
            start++;
        }
        afterReturn = false;
        int length = 0;
        do {
            while (start + length < end && buffer[start + length] != '\n' && buffer[start + length] != '\r') {
                length++;
            }
        } while (start + length == end && fill());
        if (start == end) {
            return null;
        }
        byte[] line = Arrays.copyOfRange(buffer, start, start + length);
        start += length;
        afterReturn = start < end && buffer[start++] == '\r';
        number++;
        return line;
    }

    /** Returns false if there is no more input, or no room for it. */
    private boolean fill() throws IOException {
        System.arraycopy(buffer, start, buffer, 0, end - start);
        end -= start;
        start = 0;
        int read = Math.max(0, in.read(buffer, end, buffer.length - end));
        end += read;
        bytesRead += read;
        return read > 0;
    }
}
