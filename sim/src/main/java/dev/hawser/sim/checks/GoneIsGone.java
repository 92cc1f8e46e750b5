package dev.hawser.sim.checks;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import dev.hawser.archive.store.MemoryStore;
import dev.hawser.directory.topology.Topology;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.PurgeRecord;
import dev.hawser.protocol.log.Removal;
import dev.hawser.protocol.log.RulingEntry;
import dev.hawser.sim.world.Boot;
import dev.hawser.sim.world.History;
import dev.hawser.sim.world.Landmark;
import dev.hawser.sim.world.Violation;
import dev.hawser.sim.world.World;
import dev.hawser.storage.StoredBase;
import dev.hawser.storage.Trims;
import dev.hawser.storage.disk.DataFile;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Searches every file for the removed events' markers as soon as a shard says that they are gone. */
public final class GoneIsGone extends Check {
    private static final Pattern MARKER = Pattern.compile("<secret \\d+>");
    private static final Pattern ZSTD_FRAME = Pattern.compile("\\x28\\xb5\\x2f\\xfd");

    GoneIsGone(World world) {
        super(world, "gone means gone");
    }

    /** For an event's id or data, which no file may have once the event is purged. */
    public static String marker(int number) {
        return "<secret " + number + ">";
    }

    @Override
    public void committed(Boot boot, History.Fact fact) {
        if (fact.entry.body() instanceof RulingEntry entry && entry.ruling() instanceof PurgeRecord record
                && record.stage() == PurgeRecord.Stage.GONE) {
            search(world, fact, record);
        }
    }

    /** The same for what each shard says now, as {@code erasure list} would. */
    public static void searchAgain(World world) {
        IntStream.range(0, world.shape.shards())
                .forEach(shard -> searchFrom(world, world.history.log(shard).getLast()));
    }

    /** The markers of all that has been removed so far. */
    public static Set<String> removedMarkers(World world) {
        Set<String> removed = new HashSet<>();
        IntStream.range(0, world.shape.shards()).forEach(
                shard -> removed.addAll(removedMarkers(world.history.log(shard).getLast(), Long.MAX_VALUE)));
        return removed;
    }

    /** Just after a purge of a sound cluster, no member may have any of these, whatever it says of itself. */
    public static void searchEveryMember(World world, Set<String> removed) {
        ((MemoryStore) world.archive.faultless()).objects().forEach((name, bytes) -> requireNone(removed, name, bytes));
        members(world).forEach(boot -> boot.machine.disk.names().forEach(
                name -> requireNone(removed, boot.machine + "'s " + name, boot.machine.disk.contents(name))));
    }

    /** No purge reaches a removed node, which may be half-way through one. */
    private static List<Boot> members(World world) {
        Topology topology = world.history.directory().topology();
        return world.network.running().stream()
                .filter(boot -> topology.hasNode(boot.node()) && !topology.node(boot.node()).removed()).toList();
    }

    /** The same as {@link #searchAgain} for the log that ends with this entry. */
    public static void searchFrom(World world, History.Fact last) {
        for (History.Fact fact = last; fact != null; fact = fact.before) {
            if (fact.entry.body() instanceof RulingEntry entry && entry.ruling() instanceof PurgeRecord record
                    && record.stage() == PurgeRecord.Stage.GONE) {
                search(world, fact, record);
                return;
            }
        }
    }

    /** A node whose disk has been put back says so itself. */
    private static void search(World world, History.Fact last, PurgeRecord gone) {
        if (!gone.place().equals(world.history.directory().archivePlace())) {
            return;
        }
        world.reach(Landmark.GONE);
        Set<String> removed = removedMarkers(last, gone.swept());
        ((MemoryStore) world.archive.faultless()).objects().forEach((name, bytes) -> requireNone(removed, name, bytes));
        for (Boot boot : members(world)) {
            Trims trims = boot.store().trims();
            StoredBase own = trims.base(last.entry.shard());
            if (trims.goneThrough(last.entry.shard()) >= gone.swept()
                    && (own == null || own.base().sweptThrough() >= gone.swept())) {
                for (String name : boot.machine.disk.names()) {
                    if (!DataFile.isListed(name)) {
                        throw new Violation("gone means gone", "nothing says what rids " + name + " of removed events");
                    }
                    requireNone(removed, boot.machine + "'s " + name, boot.machine.disk.contents(name));
                }
            }
        }
    }

    private static Set<String> removedMarkers(History.Fact last, long through) {
        List<Removal> later = new ArrayList<>();
        Set<String> ids = new HashSet<>();
        for (History.Fact fact = last; fact != null; fact = fact.before) {
            Entry entry = fact.entry;
            if (entry.index() <= through && entry.body() instanceof RulingEntry ruled
                    && ruled.ruling() instanceof Removal removal) {
                later.add(removal);
            }
            entry.events().stream()
                    .filter(event -> later.stream()
                            .anyMatch(removal -> removal.covers(entry.body().owner(), event.stream(), event.index())))
                    .flatMap(event -> MARKER.matcher(event.event().id()).results())
                    .forEach(marker -> ids.add(marker.group()));
        }
        return ids;
    }

    private static void requireNone(Set<String> removed, String file, byte[] bytes) {
        String plain = new String(bytes, StandardCharsets.ISO_8859_1);
        Stream.concat(Stream.of(plain), ZSTD_FRAME.matcher(plain).results().map(frame -> inflate(bytes, frame.start())))
                .flatMap(text -> MARKER.matcher(text).results()).map(MatchResult::group).filter(removed::contains)
                .findFirst().ifPresent(marker -> {
                    throw new Violation("gone means gone", file + " still has " + marker);
                });
    }

    /** Empty for one that a bad upload has spoilt. */
    private static String inflate(byte[] bytes, int from) {
        try (InputStream in = new ZstdInputStreamNoFinalizer(new ByteArrayInputStream(bytes, from,
                (int) Math.max(0, Zstd.findFrameCompressedSize(bytes, from))))) {
            return new String(in.readAllBytes(), StandardCharsets.ISO_8859_1);
        } catch (IOException | ZstdException spoilt) {
            return "";
        }
    }
}
