package dev.hawser.archive.shard;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.EventBatch;
import dev.hawser.protocol.log.Remains;
import dev.hawser.protocol.log.Stubs;
import dev.hawser.protocol.log.UnsequencedAppend;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

class ForgedStubsTest {
    private static String hex(WireWriter out) {
        return HexFormat.of().formatHex(out.toBytes());
    }

    @Test
    void aStubCannotClaimAnotherStreamsEvent() {
        SampleShard shard = new RemovingShard().shard;
        shard.archive(shard.volume(true, 1, () -> shard.events(SampleShard.tenant(0), "clicks", 1, new byte[1])));
        Entry entry = shard.entries.getLast();
        Id128 click = entry.body().sections().getFirst().unsequenced().eventKeys().getFirst();
        Id128 ledger = UnsequencedAppend.streamKey(SampleShard.tenant(0), "ledger");
        Id128 payment = UnsequencedAppend.eventKey(ledger, "pay-1");

        WireWriter stub = new WireWriter();
        Stubs.strip(entry, (_, _, _) -> Remains.ID_KEYS).write(stub);
        String swapped = hex(stub).replace(hex(click.write(new WireWriter())), hex(payment.write(new WireWriter())));
        EventBatch forged = Entry.readWithStubs(SampleShard.CLUSTER, new WireReader(HexFormat.of().parseHex(swapped)))
                .body().sections().getFirst();
        assertEquals(List.of(payment), forged.unsequenced().eventKeys());
        assertEquals(-1, forged.placeOf(ledger, payment));
    }
}
