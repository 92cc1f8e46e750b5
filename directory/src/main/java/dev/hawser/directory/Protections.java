package dev.hawser.directory;

import dev.hawser.directory.accounts.Tenant;
import dev.hawser.directory.accounts.TenantRules;
import dev.hawser.directory.records.Access;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.records.Credential;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.crypto.Sha256;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.wire.WireWriter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The orders that a put-back must not give up, though it gives up every other. */
public final class Protections {
    /** In the order in which they are applied. */
    private static final List<Class<? extends Change>> KINDS = List.of(Change.IssueCredential.class,
            Change.RevokeCredential.class, Change.CreateTenant.class, Change.PlaceHold.class, Change.SetFrozen.class,
            Change.DeleteTenant.class);

    private Protections() {}

    /**
     * Some of those that a copy of this version {@linkplain #lackedBy lacks}, by the ids of their orders. Each kind has its own, since an order is
     * refused as a whole. Each run from the same copies gives the same ids, so a node that has kept an interrupted run's cannot give them again.
     */
    public static SequencedMap<Id128, List<Change>> inOrders(List<Change> lacking, long version,
            Supplier<Id128> newIds) {
        SequencedMap<Id128, List<Change>> orders = new LinkedHashMap<>();
        for (Class<? extends Change> kind : KINDS) {
            orders.put(
                    Id128.of(Sha256.of(
                            new WireWriter().string("kept by a put-back").number(KINDS.indexOf(kind)).number(version))),
                    lacking.stream().filter(kind::isInstance).map(change -> switch (change) {
                        case Change.CreateTenant lost ->
                            new Change.CreateTenant(lost.name(), newIds.get(), lost.width(),
                                    lost.bytesPerSecond(), lost.keyDelimiter());
                        case Change.IssueCredential _ -> standIn(newIds.get());
                        default -> change;
                    }).toList());
        }
        orders.values().removeIf(List::isEmpty);
        return orders;
    }

    public static boolean isOne(Change change) {
        return change instanceof Change.RevokeCredential || change instanceof Change.PlaceHold;
    }

    /**
     * What any of the other histories has in force, and {@code kept} lacks. Its ids are zero until it is {@link #inOrders}. A held tenant that is
     * lost is made again, since a purge goes by a hold's name; and a deleted one, so that its name stays closed. Freezes and deletions count only in those that are
     * {@code later}: it may have undone those of any other.
     */
    public static List<Change> lackedBy(Directory kept, List<Directory> others, List<Directory> later) {
        Map<String, Change> tenants = new TreeMap<>();
        List<Change> changes = new ArrayList<>();
        for (Directory other : others) {
            revocations(kept, other).forEach(changes::add);
            holds(kept, other).forEach(hold -> {
                changes.add(hold);
                Tenant lost = Objects.requireNonNull(other.tenant(hold.tenant()));
                if (kept.tenant(lost.name()) == null) {
                    tenants.put(lost.name(), again(lost));
                }
            });
        }
        Set<String> held = changes.stream()
                .flatMap(each -> each instanceof Change.PlaceHold hold ? Stream.of(hold.tenant()) : Stream.empty())
                .collect(Collectors.toSet());
        for (Tenant own : kept.tenants()) {
            String name = own.name();
            TenantRules rules = kept.rules().of(name);
            List<Directory> having = later.stream()
                    .filter(other -> Stream.ofNullable(other.tenant(name))
                            .anyMatch(theirs -> theirs.id().equals(own.id())))
                    .toList();
            boolean isDeleted = having.stream().anyMatch(other -> other.rules().isDeleted(name));
            if (!rules.isDeleted() && !own.frozen() && (isDeleted
                    || having.stream().anyMatch(other -> Objects.requireNonNull(other.tenant(name)).frozen()))) {
                changes.add(new Change.SetFrozen(name, true));
            }
            if (!rules.isDeleted() && isDeleted && rules.holds().isEmpty() && !held.contains(name)) {
                changes.add(new Change.DeleteTenant(name));
            }
        }
        for (Directory other : later) {
            other.tenants().stream()
                    .filter(lost -> kept.level() >= Build.FOURTH_LEVEL && other.rules().isDeleted(lost.name())
                            && kept.tenant(lost.name()) == null && !held.contains(lost.name()))
                    .forEach(lost -> {
                        tenants.put(lost.name(), again(lost));
                        changes.add(new Change.SetFrozen(lost.name(), true));
                        changes.add(new Change.DeleteTenant(lost.name()));
                    });
        }
        Set<Change> all = new LinkedHashSet<>(tenants.values());
        all.addAll(changes);
        if (kept.credentials().stream().filter(Credential::lastingAdmin)
                .allMatch(admin -> all.contains(new Change.RevokeCredential(admin.id())))) {
            all.add(standIn(Id128.ZERO));
        }
        return List.copyOf(all);
    }

    private static Change again(Tenant lost) {
        return new Change.CreateTenant(lost.name(), Id128.ZERO, lost.shards().width(), lost.bytesPerSecond(),
                lost.shards().keyDelimiter());
    }

    /** The last lasting admin cannot be revoked, and its successor is lost. Nobody has the key of the one that takes its place. */
    public static Change standIn(Id128 keyHash) {
        return new Change.IssueCredential(Credential.of(keyHash, Access.ADMIN, List.of(), "stand-in with no key"));
    }

    /** Whether {@link #lackedBy} could have given it. */
    public static boolean mayBeKept(Change change) {
        return isOne(change) || change instanceof Change.CreateTenant || change instanceof Change.DeleteTenant
                || (change instanceof Change.SetFrozen freeze && freeze.frozen()) || change.equals(standIn(Id128.ZERO));
    }

    public static boolean goesOnFrom(Directory kept, Directory other) {
        return other.hasApplied(Shards.DIRECTORY, kept.position());
    }

    private static Stream<Change> revocations(Directory kept, Directory other) {
        Set<Long> revoked = other.credentials().stream().filter(each -> each.access() == Access.REVOKED)
                .map(Credential::id).collect(Collectors.toSet());
        return kept.credentials().stream()
                .filter(each -> each.access() != Access.REVOKED && revoked.contains(each.id()))
                .map(each -> new Change.RevokeCredential(each.id()));
    }

    private static Stream<Change.PlaceHold> holds(Directory kept, Directory other) {
        return other.rules().all().stream().flatMap(theirs -> {
            TenantRules own = kept.rules().of(theirs.tenant());
            return theirs.holds().stream()
                    .filter(hold -> !own.isDeleted() && !own.released().contains(hold.id())
                            && own.holds().stream().noneMatch(held -> held.id().equals(hold.id())))
                    .map(hold -> new Change.PlaceHold(own.tenant(), hold.id(), hold.prefix()));
        });
    }
}
