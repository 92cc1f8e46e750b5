package dev.hawser.directory;

import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Sha256;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * All of the directory's state after one entry, from which a node starts without applying what came before. Nodes take
 * bases at the same entries, and so have the same bytes. It proves nothing by itself: a node believes the one in its
 * bundle, which it made, or which a majority of the directory's members gave when it was added.
 */
public final class DirectoryBase {
    public static final int DIGEST_BYTES = 32;

    private static final int FORMAT = 1;
    private static final int LEAST_STEP = 32;
    /** A base grows with the log, so the steps do too. A start then applies at most this part of the log. */
    private static final int STEPS = 256;

    private final LogPosition position;
    private final Consumer<WireWriter> state;

    DirectoryBase(LogPosition position, Consumer<WireWriter> state) {
        this.position = position;
        this.state = state;
    }

    /** Whether a base is due at the first records from {@code index} on, if the last were at {@code before}. */
    static boolean isDue(long before, long index) {
        long step = Math.max(LEAST_STEP, Long.highestOneBit(index) / STEPS);
        return index / step > before / step;
    }

    public LogPosition position() {
        return position;
    }

    /** Takes long, and is safe on any thread. The bytes end with the digest of those before. */
    public byte[] encode() {
        // It is measured first: a buffer that doubled would take three times the base's size of the heap.
        Consumer<WireWriter> content = to -> state.accept(to.number(FORMAT));
        AtomicInteger bytes = new AtomicInteger(DIGEST_BYTES);
        WireWriter.inPieces(content, piece -> bytes.addAndGet(piece.size()));
        WireWriter out = new WireWriter(bytes.get());
        WireWriter.inPieces(content, piece -> out.raw(piece.array(), 0, piece.size()));
        return Sha256.of(Sha256.scratch(), out.array(), 0, out.size()).write(out).array();
    }

    /** Throws {@link dev.hawser.wire.MalformedException} unless the bytes have the digest that they end with. */
    public static Hash digest(byte[] base) {
        int length = base.length - DIGEST_BYTES;
        WireReader.require(length > 0, "it is too short");
        Hash digest = Sha256.of(Sha256.scratch(), base, 0, length);
        WireReader.require(digest.equals(WireReader.whole(Arrays.copyOfRange(base, length, base.length), Hash::read)),
                "it has another digest");
        return digest;
    }

    static WireReader open(byte[] base) {
        digest(base);
        WireReader in = new WireReader(base);
        WireReader.require(in.number() == FORMAT, "it is of another format");
        return in;
    }
}
