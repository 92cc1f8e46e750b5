package dev.hawser.archive.shard;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.archive.pages.PageReader;
import dev.hawser.archive.volume.VolumeBuffer;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.archive.ObjectId;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.UnsequencedAppend;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeadsReplayTest {
    private final RemovingShard removing = new RemovingShard();
    private final SampleShard shard = removing.shard;

    /** The first table is the swept one. Its first object has the heads, and its second only names. */
    @ParameterizedTest
    @CsvSource({"0, 0", "0, 1", "1, 0"})
    void theHeadsSayWhatTheyDidAndTheNextPurgeGoesOn(int table, int object) {
        archiveStreams(300, 240, 4);
        removing.erase(0, "s3");
        removing.erase(0, "empty");
        removing.expire(1, "s1", 5000);
        removing.delete(2);
        removing.purge();
        archiveStreams(30, 0, 2);
        removing.erase(1, "s2");
        removing.expire(0, "s1", shard.entries.size());
        removing.delete(3);
        List<Object> before = answers();

        ObjectId lost = shard.base.heads().get(table).leaves().get(object).object();
        removing.stored.remove(shard.objects.name(lost));
        replace(lost);
        assertEquals(before, answers());
        removing.audit();
        removing.purge();
        removing.assertPurged();
    }

    /** A purge may go on between one member's check and another's. */
    @Test
    void stubsGiveTheSameRowsAsEvents() {
        archiveStreams(60, 0, 3);
        removing.removeOfEachScope();
        Function<Boolean, RemovingShard.Result> purge = removing.prepare(shard.memory, shard.memory);
        Base swept = shard.base;
        replace(swept.heads().getFirst().leaves().getFirst().object());
        assertNotEquals(0, purge.apply(false).rewritten());
        ArchiveAudit.requireSame(shard.objects, shard.base,
                BaseBuilder.checking(shard.objects, swept, shard.base, (_, _) -> true, new VolumeBuffer()).build());
    }

    private void replace(ObjectId lost) {
        shard.recipe = new Recipe(false, true, 0, List.of(lost));
        shard.archive(shard.volume(true, 0, () -> null));
        shard.recipe = new Recipe(false, true);
    }

    private void archiveStreams(int runs, int nameBytes, int tenants) {
        for (int done = 0; done < runs; done += 30) {
            shard.archive(shard.volume(true, 30, () -> shard.events(SampleShard.tenant(shard.random.nextInt(tenants)),
                    "s" + shard.random.nextInt(1 << 16) + "x".repeat(nameBytes), 1, new byte[1])));
        }
    }

    /** Of the tenants that are not deleted. */
    private List<Object> answers() {
        List<Object> answers = new ArrayList<>();
        PageReader pages = shard.pages();
        for (Id128 tenant : List.of(SampleShard.tenant(0), SampleShard.tenant(1))) {
            List<String> names = StreamHead.names(pages, shard.base, tenant, new byte[0], Integer.MAX_VALUE);
            assertTrue(names.size() > 1000);
            for (String name : names) {
                StreamHead head = StreamHead.find(pages, shard.base,
                        UnsequencedAppend.streamKey(tenant, name));
                answers.add(List.of(name, head.version(), head.index(), head.firstIndex()));
            }
            TenantRow all = TenantRow.find(pages, shard.base, tenant);
            answers.add(List.of(all.firstIndex(), all.lastIndex(), all.usage()));
        }
        return answers;
    }
}
