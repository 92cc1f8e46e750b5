package dev.hawser.api;

import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The shards of one tenant: {@code width} consecutive ones from {@code first}, wrapping at {@code shardCount}.
 *
 * @param keyDelimiter one character, or empty. Streams whose names agree up to the first of it share a shard.
 */
public record ShardRange(int first, int width, int shardCount, String keyDelimiter) {
    public ShardRange(int first, int width, int shardCount) {
        this(first, width, shardCount, "");
    }

    /** Returns why this cannot be a key delimiter, or null. Stored orders are judged by it, so it can never change. */
    public static @Nullable String delimiterProblem(String delimiter) {
        return delimiter.length() == 1 && delimiter.charAt(0) > ' ' && delimiter.charAt(0) <= '~'
                ? null
                : "a key delimiter is one visible ASCII character, such as / or :";
    }

    public int shardOf(String stream) {
        if (width == 1) {
            return first;
        }
        CRC32C crc = new CRC32C();
        int keyEnd = keyDelimiter.isEmpty() ? -1 : stream.indexOf(keyDelimiter);
        crc.update((keyEnd < 0 ? stream : stream.substring(0, keyEnd)).getBytes(StandardCharsets.UTF_8));
        // A CRC is linear, so similar names share low bits; the multiplication spreads them.
        long spread = (crc.getValue() * 0x9E3779B97F4A7C15L) >>> 32;
        return (int) ((first + spread % width) % shardCount);
    }

    /** Whether all these streams are on the same shard. */
    public boolean isOneShard(List<StreamAppend> appends) {
        return width == 1 || appends.stream().mapToInt(append -> shardOf(append.stream())).distinct().count() <= 1;
    }

    public boolean contains(int shard) {
        return shard >= 0 && shard < shardCount && Math.floorMod(shard - first, shardCount) < width;
    }

    public List<Integer> shards() {
        return IntStream.range(0, width).mapToObj(i -> (first + i) % shardCount).toList();
    }

    /** A delimiter follows a width of 0, which no earlier release takes, so none can use the range without it. */
    public void write(WireWriter out) {
        out.number(first);
        if (!keyDelimiter.isEmpty()) {
            out.number(0).string(keyDelimiter);
        }
        out.number(width).number(shardCount);
    }

    public static ShardRange read(WireReader in) {
        int first = in.smallNumber();
        int width = in.smallNumber();
        String delimiter = width == 0 ? in.string() : "";
        WireReader.require(width > 0 || delimiterProblem(delimiter) == null, "bad key delimiter");
        ShardRange range = new ShardRange(first, width == 0 ? in.smallNumber() : width, in.smallNumber(), delimiter);
        WireReader.require(range.first < range.shardCount && range.width >= 1
                && range.width <= Math.min(range.shardCount, Limits.TENANT_SHARDS), "bad shard range");
        return range;
    }
}
