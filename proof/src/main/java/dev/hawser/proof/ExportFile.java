package dev.hawser.proof;

import dev.hawser.protocol.log.Body;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.RulingEntry;
import dev.hawser.protocol.trust.ProofException;
import dev.hawser.wire.Formats;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** An export on disk: a first line, then the head and the pages, each behind its length. */
public final class ExportFile {
    /** An export has this format only if it holds something that format 2 cannot. Their layout is the same. */
    public static final int NEWEST = 4;

    private static final String KIND = "hawser-export-";
    private static final int FIRST_LINE_BYTES = KIND.length() + 2;
    private static final int MAX_PART_BYTES = 16 << 20;

    private final InputStream in;
    private final ExportChecker checker;
    private long checkedBytes = FIRST_LINE_BYTES;

    /** Reads and verifies the head. */
    public ExportFile(InputStream in, TrustRoot root) throws IOException {
        this.in = in;
        String line = firstLine(in);
        ProofException.require(line.matches(KIND + "[0-9][0-9\n]"), "it is not an export");
        String format = line.substring(KIND.length()).strip();
        ProofException.require(format.matches("[124]"),
                "the export " + Formats.unreadable(format, NEWEST));
        byte[] head = readPart(how -> new ProofException("its head is damaged: " + how));
        if (head == null) {
            throw new ProofException("the file ends inside its head");
        }
        checker = new ExportChecker(ExportHead.decode(Integer.parseInt(format), head), root);
        checkedBytes += Integer.BYTES + head.length;
    }

    /** Whether a stream, which must support marks, holds an export of any format. */
    public static boolean startsAt(InputStream in) throws IOException {
        in.mark(FIRST_LINE_BYTES);
        boolean export = firstLine(in).startsWith(KIND);
        in.reset();
        return export;
    }

    private static String firstLine(InputStream in) throws IOException {
        return new String(in.readNBytes(FIRST_LINE_BYTES), StandardCharsets.US_ASCII);
    }

    public static void writeHead(OutputStream out, ExportHead head) throws IOException {
        out.write((KIND + head.format() + "\n").getBytes(StandardCharsets.US_ASCII));
        writePage(out, head.encode());
    }

    /** Call it before a page is written. If the page needs it, this raises the format in the first line. */
    public static void declareFormat(FileChannel file, ExportPage page) throws IOException {
        if (page.items.stream().anyMatch(item -> item.own() != null && needsFormat4(item.own().body()))) {
            file.write(StandardCharsets.US_ASCII.encode(String.valueOf(NEWEST)), KIND.length());
        }
    }

    public static boolean needsFormat4(Body own) {
        return own.hasFormat4Events() || own instanceof RulingEntry;
    }

    public static void writePage(OutputStream out, byte[] page) throws IOException {
        out.write(ByteBuffer.allocate(Integer.BYTES).putInt(page.length).array());
        out.write(page);
    }

    public ExportChecker checker() {
        return checker;
    }

    /** How much of the file has passed so far. An interrupted export goes on from here. */
    public long checkedBytes() {
        return checkedBytes;
    }

    /** Checks one more page, or returns false if no whole page is left. */
    public boolean checkPage(Consumer<Entry> own) throws IOException {
        byte[] page = readPart(checker::damaged);
        if (page == null) {
            return false;
        }
        checker.accept(new ExportPage(checker.head().evidence().cluster(), page), own);
        checkedBytes += Integer.BYTES + page.length;
        if (checker.unfinished().isEmpty() && in.read() >= 0) {
            throw checker.damaged("trailing bytes");
        }
        return true;
    }

    private byte @Nullable [] readPart(Function<String, ProofException> damaged) throws IOException {
        byte[] prefix = in.readNBytes(Integer.BYTES);
        if (prefix.length < Integer.BYTES) {
            return null;
        }
        int length = ByteBuffer.wrap(prefix).getInt();
        if (length < 0 || length > MAX_PART_BYTES) {
            throw damaged.apply("impossible length");
        }
        byte[] part = new byte[length];
        return in.readNBytes(part, 0, length) == length ? part : null;
    }
}
