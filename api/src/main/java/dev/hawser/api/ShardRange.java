package dev.hawser.api;

import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/** The shards of one tenant: {@code width} consecutive ones from {@code first}, wrapping at {@code shardCount}. */
public record ShardRange(int first, int width, int shardCount) {
    public int shardOf(String stream) {
        if (width == 1) {
            return first;
        }
        CRC32C crc = new CRC32C();
        crc.update(stream.getBytes(StandardCharsets.UTF_8));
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

    public void write(WireWriter out) {
        out.number(first).number(width).number(shardCount);
    }

    public static ShardRange read(WireReader in) {
        ShardRange range = new ShardRange(in.smallNumber(), in.smallNumber(), in.smallNumber());
        WireReader.require(range.first < range.shardCount && range.width >= 1
                && range.width <= Math.min(range.shardCount, Limits.TENANT_SHARDS), "bad shard range");
        return range;
    }
}
