import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.SplittableRandom;

/**
 * Times the hashes that a replica makes for an entry of one 2 KB event, and what its two index keys would cost with
 * SipHash-2-4-128 in place of SHA-256. Run it with {@code java bench/IndexKeys.java}. See journal/format-2.md.
 */
public final class IndexKeys {
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int ROUNDS = 7;
    private static final int CALLS = 400_000;
    private static final int STREAM = 17;
    private static final int ID = 37;

    private final byte[] input = new byte[1 << 16];
    private final byte[] result = new byte[32];
    private final MessageDigest sha256 = MessageDigest.getInstance("SHA-256");
    private long v0;
    private long v1;
    private long v2;
    private long v3;
    private long sink;

    private interface Work {
        long at(int offset) throws Exception;
    }

    private IndexKeys() throws Exception {
        new SplittableRandom(1).nextBytes(input);
    }

    public static void main(String[] arguments) throws Exception {
        IndexKeys bench = new IndexKeys();
        bench.checkSipHash();
        // Each length is that of the tag and the fields, as docs/reference/formats.md gives them.
        bench.time("keys by SHA-256", at -> bench.sha(at, 11 + 16 + STREAM) + bench.sha(at, 7 + 16 + ID));
        bench.time("keys by SipHash", at -> bench.sip(bench.sip(1, 2, at, 16 + STREAM), 2, at, ID));
        bench.time("event digest", at -> bench.sha(at, 10 + 16 + ID + 9 + 1 + 2 + 2048 + 1));
        bench.time("body, owner and entry", at -> bench.sha(at, 93) + bench.sha(at, 29) + bench.sha(at, 144));
    }

    private void time(String name, Work work) throws Exception {
        long[] nanos = new long[ROUNDS];
        for (int round = 0; round < ROUNDS; round++) {
            long start = System.nanoTime();
            for (int call = 0; call < CALLS; call++) {
                sink += work.at(call * 67 & 0x7fff);
            }
            nanos[round] = (System.nanoTime() - start) / CALLS;
        }
        Arrays.sort(nanos);
        System.out.println(name + ": " + nanos[ROUNDS / 2] + " ns");
    }

    private long sha(int from, int length) throws Exception {
        sha256.update(input, from, length);
        sha256.digest(result, 0, result.length);
        return (long) WORDS.get(result, 0);
    }

    /** Returns the first half, and adds the second to the sink. */
    private long sip(long key0, long key1, int from, int length) {
        v0 = key0 ^ 0x736f6d6570736575L;
        v1 = key1 ^ 0x646f72616e646f6dL ^ 0xee;
        v2 = key0 ^ 0x6c7967656e657261L;
        v3 = key1 ^ 0x7465646279746573L;
        int whole = from + (length & ~7);
        for (int at = from; at < whole; at += Long.BYTES) {
            absorb((long) WORDS.get(input, at));
        }
        absorb((long) length << 56 | (long) WORDS.get(input, whole) & (1L << 8 * (length & 7)) - 1);
        v2 ^= 0xee;
        long first = rounds(4);
        v1 ^= 0xdd;
        sink += rounds(4);
        return first;
    }

    private void absorb(long word) {
        v3 ^= word;
        rounds(2);
        v0 ^= word;
    }

    private long rounds(int count) {
        for (int round = 0; round < count; round++) {
            v0 += v1;
            v2 += v3;
            v1 = Long.rotateLeft(v1, 13) ^ v0;
            v3 = Long.rotateLeft(v3, 16) ^ v2;
            v0 = Long.rotateLeft(v0, 32) + v3;
            v2 += v1;
            v1 = Long.rotateLeft(v1, 17) ^ v2;
            v3 = Long.rotateLeft(v3, 21) ^ v0;
            v2 = Long.rotateLeft(v2, 32);
        }
        return v0 ^ v1 ^ v2 ^ v3;
    }

    /** The standard's first test vector: no input, and the key 00 to 0f. */
    private void checkSipHash() {
        if (Long.reverseBytes(sip(0x0706050403020100L, 0x0f0e0d0c0b0a0908L, 0, 0)) != 0xa3817f04ba25a8e6L) {
            throw new IllegalStateException("this is not SipHash");
        }
    }
}
