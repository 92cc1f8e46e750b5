package dev.hawser.protocol.crypto;

import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.HexFormat;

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

    @Override
    public String toString() {
        return HexFormat.of().formatHex(toBytes());
    }
}
