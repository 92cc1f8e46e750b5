package dev.hawser.lab.bench;

import dev.hawser.api.Event;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;

/** Incompressible events that describe themselves: any event read back can be checked with nothing kept. */
record Payloads(long seed, boolean randomIds) {
    private static final String TYPE = "Bench";
    private static final long FIXED_WIDTH = 10_000_000_000L;
    private static final long GOLDEN = 0x9E3779B97F4A7C15L;
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    Payloads(long seed) {
        this(seed, false);
    }

    /** As {@link #event}, but JSON of this size, mostly hex digits. */
    Event usage(int stream, int sequence, int bytes) {
        Event noise = event(stream, sequence, bytes / 2);
        String head = "{\"meter\":\"api_calls\",\"quantity\":" + sequence + ",\"trace\":\"";
        String trace = HexFormat.of().formatHex(noise.data()).substring(0, Math.max(0, bytes - head.length() - 2));
        return new Event(noise.id(), TYPE, (head + trace + "\"}").getBytes(StandardCharsets.US_ASCII), true);
    }

    /** The event that is number {@code sequence} among those sent to a stream. */
    Event event(int stream, int sequence, int bytes) {
        long state = mix(seed + mix((long) stream << 32 | sequence));
        String noise = HexFormat.of().toHexDigits(state);
        // Otherwise a stream's ids rise, by length and then by bytes, as those that the client generates do.
        String id = randomIds ? noise + "-" + (FIXED_WIDTH + sequence) : sequence + "-" + bytes + "-" + noise;
        byte[] data = new byte[bytes];
        int at = 0;
        for (; at + Long.BYTES <= bytes; at += Long.BYTES) {
            state += GOLDEN;
            LONGS.set(data, at, mix(state));
        }
        for (long rest = mix(state + GOLDEN); at < bytes; at++, rest >>>= Byte.SIZE) {
            data[at] = (byte) rest;
        }
        return Event.binary(id, TYPE, data);
    }

    /** The sequence number of an event that is, byte for byte, one of this stream's; otherwise 0. */
    int sequenceOf(int stream, Event event) {
        try {
            String id = event.id();
            int sequence = randomIds
                    ? (int) (Long.parseLong(id.substring(id.indexOf('-') + 1)) - FIXED_WIDTH)
                    : Integer.parseInt(id, 0, Math.max(id.indexOf('-'), 0), 10);
            int bytes = event.data().length;
            return event.equals(event.json() ? usage(stream, sequence, bytes) : event(stream, sequence, bytes))
                    ? sequence
                    : 0;
        } catch (NumberFormatException e) {
            return 0;
        }
    }

    /** The SplitMix64 finaliser. */
    static long mix(long value) {
        long mixed = (value ^ (value >>> 30)) * 0xBF58476D1CE4E5B9L;
        mixed = (mixed ^ (mixed >>> 27)) * 0x94D049BB133111EBL;
        return mixed ^ (mixed >>> 31);
    }
}
