package dev.hawser.protocol.log;

import dev.hawser.protocol.ids.Id128;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one shard's committed removals and holds add up to. It never changes. Erased streams are not here, since there can
 * be millions: each is a head with {@link Removal#ERASED_VERSION}.
 *
 * @param lastRemoval the index of the newest removal of any scope, or 0
 * @param lastHold the index of the newest entry that placed or released a hold, or 0
 * @param byTenant each tenant's deletion, its furthest expiry of each prefix, and its holds in force. Under
 *     {@link PurgeRecord#OWNER}, the furthest record of each stage.
 */
public record Rulings(long lastRemoval, long lastHold, Map<Id128, List<Standing>> byTenant, TimeMarks times,
        Stopwatch stopwatch) {
    public static final Rulings NONE = new Rulings(0, 0, Map.of(), TimeMarks.NONE);

    /** A ruling, and the index of its entry. */
    public record Standing(long index, Ruling ruling) {}

    /** Of a shard whose clocks have never failed it. */
    public Rulings(long lastRemoval, long lastHold, Map<Id128, List<Standing>> byTenant, TimeMarks times) {
        this(lastRemoval, lastHold, byTenant, times, Stopwatch.NONE);
    }

    /** With the ruling in the entry at this index, unless it has come that far already. */
    public Rulings with(long index, Ruling ruling) {
        if (index <= Math.max(Math.max(lastRemoval, lastHold), lastMark())) {
            return this;
        } else if (ruling instanceof PurgeRecord record) {
            return withPurge(index, record);
        } else if (ruling instanceof TimeMark mark) {
            return new Rulings(lastRemoval, lastHold, byTenant, times.with(index, mark), stopwatch);
        } else if (ruling instanceof Lapse lapse) {
            return new Rulings(lastRemoval, lastHold, byTenant, times, stopwatch.with(index, lapse));
        } else if (ruling instanceof Removal removal && removal.scope() == Removal.Scope.STREAM) {
            return new Rulings(index, lastHold, byTenant, times, stopwatch);
        }
        List<Standing> kept = new ArrayList<>(of(ruling.tenantId()));
        if (!reflects(ruling)) {
            kept.removeIf(old -> isAbout(old.ruling, ruling));
            if (!isRelease(ruling)) {
                kept.add(new Standing(index, ruling));
            }
        }
        Map<Id128, List<Standing>> next = new HashMap<>(byTenant);
        next.compute(ruling.tenantId(), (tenant, old) -> kept.isEmpty() ? null : List.copyOf(kept));
        return ruling instanceof Removal
                ? new Rulings(index, lastHold, Map.copyOf(next), times, stopwatch)
                : new Rulings(lastRemoval, index, Map.copyOf(next), times, stopwatch);
    }

    private Rulings withPurge(long index, PurgeRecord record) {
        List<Standing> kept = new ArrayList<>(of(PurgeRecord.OWNER));
        PurgeRecord last = purge(record.stage());
        if ((last != null && !record.replaces(last)) || kept.stream().anyMatch(old -> old.index >= index)) {
            return this;
        }
        kept.removeIf(old -> old.ruling.equals(last));
        kept.add(new Standing(index, record));
        Map<Id128, List<Standing>> next = new HashMap<>(byTenant);
        next.put(PurgeRecord.OWNER, List.copyOf(kept));
        return new Rulings(lastRemoval, lastHold, Map.copyOf(next), times, stopwatch);
    }

    /** The record of this stage that no other {@link PurgeRecord#replaces}. */
    public @Nullable PurgeRecord purge(PurgeRecord.Stage stage) {
        for (Standing standing : of(PurgeRecord.OWNER)) {
            if (standing.ruling instanceof PurgeRecord record && record.stage() == stage) {
                return record;
            }
        }
        return null;
    }

    /** How far that one reaches, or 0. */
    public long purgedThrough(PurgeRecord.Stage stage) {
        PurgeRecord record = purge(stage);
        return record == null ? 0 : record.swept();
    }

    public boolean hasPurges() {
        return !of(PurgeRecord.OWNER).isEmpty();
    }

    /** The index of the newest entry that gave events an age, or 0. */
    public long lastMark() {
        return Math.max(times.lastIndex(), stopwatch.times().lastIndex());
    }

    /** Whether this ruling would change nothing. It is always false for a stream's removal. */
    public boolean reflects(Ruling ruling) {
        for (Standing old : of(ruling.tenantId())) {
            if (isAbout(old.ruling, ruling)) {
                return (old.ruling instanceof Removal done && ruling instanceof Removal wanted)
                        ? done.through() >= wanted.through()
                        : !isRelease(ruling);
            }
        }
        return isRelease(ruling);
    }

    private static boolean isRelease(Ruling ruling) {
        return ruling instanceof Hold hold && !hold.held();
    }

    private static boolean isAbout(Ruling old, Ruling ruling) {
        return (old instanceof Hold placed && ruling instanceof Hold hold && placed.id().equals(hold.id()))
                || (old instanceof Removal done && ruling instanceof Removal removal && done.scope() == removal.scope()
                        && done.name().equals(removal.name()));
    }

    public List<Standing> of(Id128 tenantId) {
        return byTenant.getOrDefault(tenantId, List.of());
    }

    /** In the order of the log. */
    public List<Standing> all() {
        return byTenant.values().stream().flatMap(List::stream).sorted(Comparator.comparingLong(Standing::index))
                .toList();
    }

    /** The earliest of the tenant's deletion and expiries that covers a stream's section at an index, if any does. */
    public @Nullable Standing covering(Id128 tenantId, String stream, long index) {
        for (Standing standing : of(tenantId)) {
            if (standing.ruling instanceof Removal removal && removal.covers(tenantId, stream, index)) {
                return standing;
            }
        }
        return null;
    }

    public boolean isDeleted(Id128 tenantId) {
        for (Standing standing : of(tenantId)) {
            if (standing.ruling instanceof Removal removal && removal.scope() == Removal.Scope.TENANT) {
                return true;
            }
        }
        return false;
    }

    /** A hold that stops the removal, if there is one. */
    public @Nullable Hold stopping(Removal removal) {
        for (Standing standing : of(removal.tenantId())) {
            if (standing.ruling instanceof Hold hold && hold.stops(removal)) {
                return hold;
            }
        }
        return null;
    }

    public WireWriter write(WireWriter out) {
        return times.write(out.number(lastRemoval).number(lastHold).list(
                Stream.concat(all().stream(), stopwatch.asLapses().map(lapse -> new Standing(0, lapse))).toList(),
                (standing, to) -> standing.ruling.write(to.number(standing.index))));
    }

    public static Rulings read(WireReader in) {
        long lastRemoval = in.number();
        long lastHold = in.number();
        List<Standing> all = in.list(Integer.MAX_VALUE, from -> new Standing(from.number(), Ruling.read(from)));
        return new Rulings(lastRemoval, lastHold,
                Map.copyOf(all.stream().filter(standing -> !(standing.ruling instanceof Lapse)).collect(
                        Collectors.groupingBy(standing -> standing.ruling.tenantId(),
                                Collectors.toUnmodifiableList()))),
                TimeMarks.read(in), Stopwatch.of(
                        all.stream().map(Standing::ruling).filter(Lapse.class::isInstance).map(Lapse.class::cast)
                                .toList()));
    }
}
