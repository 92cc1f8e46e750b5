package dev.hawser.proof;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.hawser.api.Event;
import dev.hawser.api.Retirements;
import dev.hawser.api.ShardRange;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.Sections;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Both verifiers, on atomic appends, events' own times and key delimiters. */
class Format4ProofsTest {
    private static final Event DEBIT = Event.json("t-1", "Debited", "120");

    private final World world = new World(4);
    private final Verifiers verifiers;

    Format4ProofsTest(@TempDir Path dir) {
        verifiers = new Verifiers(dir, world.cluster);
    }

    private Entry transfer(String... streams) {
        return world.add(world.range.shardOf(streams[0]), new Sections(true, Stream.of(streams)
                .map(stream -> world.eventBatch(world.acme, "acme", stream, 3, DEBIT,
                        Event.json("of " + stream, "", "1")))
                .toList()));
    }

    private byte[] receipt(Entry entry, int section, long version) {
        return ReceiptJson.encode(Receipt.of(entry, section, version, world.checkpoint(entry), world.evidence()));
    }

    private static String text(byte[] bytes) {
        return new String(bytes, StandardCharsets.ISO_8859_1);
    }

    private static byte[] edited(byte[] file, String from, String to) {
        assertTrue(text(file).contains(from), from);
        return text(file).replace(from, to).getBytes(StandardCharsets.ISO_8859_1);
    }

    private void assertAllRefused(List<byte[]> files) throws Exception {
        assertEquals(-1, verifiers.judge(Retirements.NONE, files).indexOf(Verifiers.HOLDS));
    }

    @Test
    void eachEventHasAReceiptThatShowsNothingOfTheOtherStreams() throws Exception {
        List<String> streams = IntStream.range(10, 99).mapToObj(n -> "account-" + n)
                .filter(name -> World.BOTH.shardOf(name) == 0).limit(3).toList();
        Entry entry = transfer(streams.toArray(String[]::new));

        for (int section = 0; section < streams.size(); section++) {
            byte[] receipt = receipt(entry, section, 3 + section % 2);
            String shown = text(receipt) + text(new ObjectMapper().readTree(receipt).get("proof").binaryValue());

            verifiers.assertHolds(Retirements.NONE, receipt);
            assertEquals(List.of(streams.get(section)), streams.stream().filter(shown::contains).toList());
            assertAllRefused(List.of(edited(receipt, streams.get(section), streams.get((section + 1) % 3)),
                    edited(receipt, "receipt-4", "receipt-2")));
        }
    }

    @Test
    void everyByteOfTheOtherSectionsDigestsMatters() throws Exception {
        ObjectNode json = (ObjectNode) new ObjectMapper().readTree(receipt(transfer("a", "a", "a"), 1, 3));
        byte[] proof = json.get("proof").binaryValue();

        assertAllRefused(IntStream.rangeClosed(1, 2 * Hash.BYTES + 4).mapToObj(back -> {
            byte[] altered = proof.clone();
            altered[proof.length - back] ^= 1;
            return json.put("proof", altered).toString().getBytes(StandardCharsets.UTF_8);
        }).toList());
    }

    @ParameterizedTest
    @CsvSource({"0000-01-01T00:00:00Z, 0000-01-01T00:00:00.000Z", "1969-12-31T23:59:59.250Z, 1969-12-31T23:59:59.25Z",
            "2026-03-01T00:00:00.000001Z, 2026-02-29T00:00:00.000001Z", "2026-03-02T00:00:00Z, 2026-03-01T24:00:00Z",
            "9999-12-31T23:59:59.999999999Z, 9999-12-31T23:59:59.999999998Z"})
    void anEventsTimeIsProvedAndHasOneSpelling(String time, String other) throws Exception {
        byte[] receipt = receipt(world.append("a", 1, DEBIT.withOccurredAt(Instant.parse(time))), 0, 1);

        verifiers.assertHolds(Retirements.NONE, receipt);
        assertAllRefused(List.of(edited(receipt, time, other), edited(receipt, "\"occurred_at\":\"" + time + "\",", ""),
                edited(receipt, "receipt-4", "receipt-2")));
    }

    @Test
    void anEventWithoutATimeKeepsFormat2BesideOneThatHasIt() throws Exception {
        byte[] receipt = receipt(world.append("a", 1, DEBIT, Event.json("b", "", "1").withOccurredAt(Instant.EPOCH)), 0,
                1);

        assertTrue(text(receipt).contains("hawser-receipt-2"));
        verifiers.assertHolds(Retirements.NONE, receipt);
    }

    @Test
    void aStreamsShardFollowsTheAttestedDelimiter() throws Exception {
        world.range = new ShardRange(0, 2, 2, "/");
        String stream = IntStream.range(0, 99).mapToObj(n -> "order/line/" + n)
                .filter(name -> World.BOTH.shardOf(name) != World.BOTH.shardOf("order")).findFirst().orElseThrow();
        Entry entry = transfer("order", stream);

        verifiers.assertHolds(Retirements.NONE, receipt(entry, 1, 3));
        world.range = World.BOTH;
        verifiers.assertRefused("another tenant or stream", Retirements.NONE, receipt(entry, 1, 3));
    }

    @Test
    void anExportHoldsEverySectionAndNoByteOfOneCanChange() throws Exception {
        world.add(0, world.eventBatch(world.acme, "acme", "a", 1, DEBIT));
        Entry last = world.add(1, new Sections(false, List.of(world.eventBatch(world.acme, "acme", "b", 1, DEBIT),
                world.eventBatch(world.acme, "acme", "c", 1, DEBIT.withOccurredAt(Instant.EPOCH.plusNanos(1))))));
        byte[] export = edited(World.file(world.head(), world.pages()), "export-2", "export-4");

        verifiers.assertHolds(Retirements.NONE, export);
        assertAllRefused(IntStream.rangeClosed(1, World.page(last, world.acme).length).mapToObj(back -> {
            byte[] altered = export.clone();
            altered[export.length - back] ^= 1;
            return altered;
        }).toList());
    }
}
