package dev.hawser.protocol.crypto;

import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** A SHA-256 value. */
public record Hash(long a, long b, long c, long d) {
    public static final int BYTES = 32;
    public static final Hash ZERO = new Hash(0, 0, 0, 0);

    public static Hash read(WireReader in) {
        return new Hash(in.i64(), in.i64(), in.i64(), in.i64());
    }

    /** From four words of an array. */
    public static Hash at(long[] words, int at) {
        return new Hash(words[at], words[at + 1], words[at + 2], words[at + 3]);
    }

    public void copyTo(long[] words, int at) {
        words[at] = a;
        words[at + 1] = b;
        words[at + 2] = c;
        words[at + 3] = d;
    }

    public static Hash parse(String hex) {
        return WireReader.whole(HexFormat.of().parseHex(hex), Hash::read);
    }

    public WireWriter write(WireWriter out) {
        return out.i64(a).i64(b).i64(c).i64(d);
    }

    public byte[] toBytes() {
        return write(new WireWriter(BYTES)).array();
    }

    /** Written out, since the generated one goes through method handles that a small node does not inline. */
    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Hash hash && a == hash.a && b == hash.b && c == hash.c && d == hash.d;
    }

    @Override
    public int hashCode() {
        return 31 * (31 * (31 * Long.hashCode(a) + Long.hashCode(b)) + Long.hashCode(c)) + Long.hashCode(d);
    }

    @Override
    public String toString() {
        return HexFormat.of().formatHex(toBytes());
    }
}
