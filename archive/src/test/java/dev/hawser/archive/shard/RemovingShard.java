package dev.hawser.archive.shard;

import static dev.hawser.archive.shard.SampleShard.CLUSTER;
import static dev.hawser.archive.shard.SampleShard.SHARD;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.github.luben.zstd.Zstd;
import dev.hawser.api.StoredEvent;
import dev.hawser.archive.pages.PageReader;
import dev.hawser.archive.pages.ShardObjects;
import dev.hawser.archive.purge.ShardPurge;
import dev.hawser.archive.store.ObjectStore;
import dev.hawser.archive.store.Shredder;
import dev.hawser.archive.volume.Volume;
import dev.hawser.archive.volume.VolumeBuffer;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.PurgeRecord;
import dev.hawser.protocol.log.Removal;
import dev.hawser.protocol.log.Ruling;
import dev.hawser.protocol.log.RulingEntry;
import dev.hawser.protocol.log.UnsequencedAppend;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** A sample shard with volumes of both layouts, and what tests of a purge do to it. Each id stands for its event's bytes. */
final class RemovingShard {
    record Result(int rewritten, boolean hasOtherHistory, String damage) {}

    final SampleShard shard = new SampleShard();
    final NavigableMap<String, byte[]> stored = shard.memory.objects();
    private final List<Removal> removals = new ArrayList<>();
    /** What the last purge has found. The next one has it committed first. */
    PurgeRecord gone;
    private long begun;
    private long runs;

    RemovingShard() {
        this(true);
    }

    RemovingShard(boolean isOfFifthLevel) {
        shard.recipe = new Recipe(false, isOfFifthLevel);
        for (boolean byTenant : List.of(false, false, true)) {
            shard.archive(shard.volume(byTenant, 1, () -> shard.anyEvents(12)));
        }
        // Large enough for objects of their own.
        shard.archive(shard.volume(true, 1, () -> shard.events(SampleShard.tenant(shard.random.nextInt(3)),
                "s" + shard.random.nextInt(12), 1, new byte[20_000])));
    }

    void erase(int tenant, String stream) {
        remove(Removal.ofStream(SampleShard.tenant(tenant), "tenant", stream, "test"));
    }

    void expire(int tenant, String prefix, long through) {
        remove(Removal.ofPrefix(SampleShard.tenant(tenant), "tenant", prefix, through, "test"));
    }

    void delete(int tenant) {
        remove(Removal.ofTenant(SampleShard.tenant(tenant), "tenant", "test"));
    }

    void removeOfEachScope() {
        erase(0, "s3");
        expire(1, "s1", 150);
        delete(2);
    }

    private void remove(Removal removal) {
        commit(removal);
        removals.add(removal);
    }

    private void commit(Ruling ruling) {
        Volume volume = Volume.empty(true, new VolumeBuffer());
        volume.add(shard.batch(List.of(new RulingEntry(ruling, shard.base.totals().timeMillis(), 1, List.of()))));
        shard.archive(volume);
    }

    /** As the command: it lists, has a swept volume cut, and is then ready to run, however often. */
    Function<Boolean, Result> prepare(ObjectStore store, Shredder shredder) {
        if (gone != null) {
            commit(gone);
            gone = null;
        }
        ShardPurge purge = new ShardPurge(new ShardObjects(store, CLUSTER, SHARD), shredder);
        Base swept = BaseBuilder.writing(shard.objects, shard.base,
                shard.volume(true, 0, () -> null).upload(shard.objects, shard.random.nextLong()),
                new Recipe(true, shard.recipe.isOfFifthLevel()), (_, _) -> true, new VolumeBuffer()).build();
        shard.base = swept;
        return drops -> {
            ShardPurge.Planned plan = purge.plan(swept, swept.sweptThrough());
            if (plan.strays.mayBeLostHistory() && !drops) {
                return new Result(0, true, null);
            }
            begun = Math.max(begun, swept.sweptThrough());
            ShardPurge.Outcome outcome = plan.run(swept, (_, _) -> true, () -> begun, () -> {}, ++runs);
            gone = outcome.damage() == null ? plan.gone(Hash.ZERO) : null;
            return new Result(outcome.rewritten(), false, outcome.damage());
        };
    }

    /** One that runs a task before each of its writes and deletions. */
    Function<Boolean, Result> prepare(Consumer<String> beforeChange) {
        return prepareWatching("put|delete", beforeChange);
    }

    Function<Boolean, Result> prepareWatching(String methods, Consumer<String> beforeCall) {
        Object watched = Proxy.newProxyInstance(getClass().getClassLoader(),
                new Class<?>[]{ObjectStore.class, Shredder.class}, (_, method, arguments) -> {
                    if (method.getName().matches(methods)) {
                        beforeCall.accept(method.getName() + " " + arguments[0]);
                    }
                    try {
                        return method.invoke(shard.memory, arguments);
                    } catch (InvocationTargetException e) {
                        throw e.getCause();
                    }
                });
        return prepare((ObjectStore) watched, (Shredder) watched);
    }

    Result purge() {
        return prepare(shard.memory, shard.memory).apply(false);
    }

    List<String> editions() {
        return stored.keySet().stream().filter(name -> name.matches("purged/3/[0-9a-f-]+/[0-9a-f]+")
                && stored.get(name).length > 0).toList();
    }

    private boolean isRemoved(Entry entry, StoredEvent event) {
        return removals.stream()
                .anyMatch(removal -> removal.covers(entry.body().owner(), event.stream(), entry.index()));
    }

    /** The ids of removed events that are anywhere in the store, compressed or not. */
    Set<String> leftOver() {
        StringBuilder text = new StringBuilder();
        stored.values().forEach(bytes -> {
            String plain = new String(bytes, StandardCharsets.ISO_8859_1);
            text.append(plain);
            Pattern.compile("\\x28\\xb5\\x2f\\xfd").matcher(plain).results().forEach(frame -> {
                byte[] rest = Arrays.copyOfRange(bytes, frame.start(), bytes.length);
                text.append(new String(Zstd.decompress(Arrays.copyOf(rest, (int) Zstd.findFrameCompressedSize(rest)),
                        (int) Zstd.getFrameContentSize(rest)), StandardCharsets.ISO_8859_1));
            });
        });
        Set<String> found = Pattern.compile("id-?[0-9]{12}").matcher(text).results().map(id -> id.group())
                .collect(Collectors.toSet());
        return shard.entries.stream().flatMap(entry -> entry.events().stream().filter(event -> isRemoved(entry, event)))
                .map(event -> event.event().id().replaceFirst("(id-?[0-9]{12}).*", "$1")).filter(found::contains)
                .collect(Collectors.toSet());
    }

    /** In log order, and by each stream's versions and ids. */
    void assertTheRestReads(ArchivedLog log) {
        PageReader heads = shard.pages();
        for (Entry entry : shard.entries.subList(0, (int) log.base().end().index())) {
            Entry read = log.entry(entry.index());
            assertEquals(entry.position(), read.position());
            for (StoredEvent event : entry.events().stream().filter(event -> !isRemoved(entry, event)).toList()) {
                assertTrue(read.events().contains(event));
                Id128 stream = UnsequencedAppend.streamKey(entry.body().owner(), event.stream());
                StreamHead head = StreamHead.find(heads, shard.base, stream);
                log.expectVersions(stream, head, event.version(), event.version());
                assertTrue(log.entry(log.findVersion(stream, head, event.version())).events().contains(event));
                assertTrue(head.mayHave(event.event().id().getBytes(StandardCharsets.UTF_8)));
            }
        }
    }

    void audit() {
        ArchiveAudit.verify(shard.objects, shard.base.digest(), (_, _) -> true, _ -> {});
    }

    void assertPurged() {
        assertEquals(Set.of(), leftOver());
        assertTheRestReads(shard.log());
        audit();
    }
}
