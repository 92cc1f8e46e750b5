package dev.hawser.lab.bench;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hawser.cli.support.Json;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class PeerLoadTest {
    private static final int SHARDS = 8;

    private final StringWriter reports = new StringWriter();
    private final StringWriter errors = new StringWriter();

    /** Answers at once. */
    private static class MemoryPeer implements Peer {
        long events;

        @Override
        public void open(int[] shards) {}

        @Override
        public void append(int shard, byte[] event, Consumer<@Nullable Throwable> done) {
            events++;
            done.accept(null);
        }

        @Override
        public Duration serverCpu() {
            return Duration.ZERO;
        }

        @Override
        public long stored() {
            return events;
        }
    }

    private int run(Peer peer, String rates) {
        return PeerLoad.run(peer, new PrintWriter(reports), new PrintWriter(errors, true),
                (rates + " --shards " + SHARDS + " --tenants 20 --skew 1 --seconds 1").split(" "));
    }

    @Test
    void eachRateGetsAReportOfWhatThePeerAcknowledged() throws IOException {
        MemoryPeer peer = new MemoryPeer();

        assertEquals(0, run(peer, "200 400"), errors::toString);

        List<String> lines = reports.toString().lines().toList();
        assertEquals(2, lines.size());
        JsonNode first = Json.MAPPER.readTree(lines.get(0));
        JsonNode second = Json.MAPPER.readTree(lines.get(1));
        assertTrue(second.at("/run/load").asText().startsWith("400/s of 2048 bytes"), lines.get(1));
        assertTrue(second.get("elections").isNull());
        // Every shard also gets an event before the first step and after the last.
        assertEquals(peer.events - 2 * SHARDS,
                first.get("acknowledged").asLong() + second.get("acknowledged").asLong());
    }

    @Test
    void aFailedAppendIsAMiss() throws IOException {
        Peer peer = new MemoryPeer() {
            @Override
            public void append(int shard, byte[] event, Consumer<@Nullable Throwable> done) {
                if (shard == 0 && event.length == 2048) {
                    done.accept(new IOException("no quorum"));
                } else {
                    super.append(shard, event, done);
                }
            }
        };

        assertEquals(0, run(peer, "1000"), errors::toString);

        JsonNode report = Json.MAPPER.readTree(reports.toString());
        assertTrue(report.get("unknown").asLong() > 0);
        assertFalse(report.get("within_limit").asBoolean());
    }

    @Test
    void aLostEventFailsTheRun() {
        Peer peer = new MemoryPeer() {
            @Override
            public long stored() {
                return events - 1;
            }
        };

        assertEquals(1, run(peer, "100"));
        assertTrue(errors.toString().contains("were acknowledged"), errors::toString);
    }

    @Test
    void aHotTenantIsSpreadOverItsShards() {
        LoadOptions options = new LoadOptions();
        options.rate = 1000;
        options.tenants = 2;
        options.streams = 10_000;
        Workload load = new ShardedLoad(new StandardLoad(options), new int[]{3, 2}, 4);
        // The tenants have two thirds and a third, and the second wraps round to shard 0.
        double[] expected = {2 / 9.0 + 1 / 6.0, 2 / 9.0, 2 / 9.0, 1 / 6.0};
        int draws = 100_000;
        int[] drawn = new int[4];
        Supplier<Op> operations = load.operations(1);
        for (int i = 0; i < draws; i++) {
            drawn[operations.get().stream()]++;
        }
        for (int shard = 0; shard < 4; shard++) {
            assertEquals(expected[shard], load.shares()[shard], 1e-9);
            assertEquals(expected[shard], (double) drawn[shard] / draws, 0.02);
        }
    }
}
