package dev.hawser.directory;

import dev.hawser.directory.accounts.Tenant;
import dev.hawser.directory.accounts.TenantRules;
import dev.hawser.directory.records.Access;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.records.Credential;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The holds and revocations that a recovery must not give up, even where it gives up every other order. */
public final class Protections {
    private Protections() {}

    public static boolean isOne(Change change) {
        return change instanceof Change.RevokeCredential || change instanceof Change.PlaceHold;
    }

    /** What any of the other histories has in force for the tenants and credentials of {@code kept}, and that lacks. */
    public static List<Change> lackedBy(Directory kept, List<Directory> others) {
        return others.stream().flatMap(other -> Stream.concat(revocations(kept, other), holds(kept, other))).distinct()
                .toList();
    }

    private static Stream<Change> revocations(Directory kept, Directory other) {
        Set<Long> revoked = other.credentials().stream().filter(each -> each.access() == Access.REVOKED)
                .map(Credential::id).collect(Collectors.toSet());
        return kept.credentials().stream()
                .filter(each -> each.access() != Access.REVOKED && revoked.contains(each.id()))
                .map(each -> new Change.RevokeCredential(each.id()));
    }

    private static Stream<Change> holds(Directory kept, Directory other) {
        return other.rules().all().stream().filter(theirs -> isSameTenant(kept, other, theirs.tenant()))
                .flatMap(theirs -> {
                    TenantRules own = kept.rules().of(theirs.tenant());
                    return theirs.holds().stream()
                            .filter(hold -> !own.isDeleted() && !own.released().contains(hold.id())
                                    && own.holds().stream().noneMatch(held -> held.id().equals(hold.id())))
                            .map(hold -> new Change.PlaceHold(own.tenant(), hold.id(), hold.prefix()));
                });
    }

    private static boolean isSameTenant(Directory kept, Directory other, String name) {
        Tenant tenant = kept.tenant(name);
        return tenant != null && tenant.id().equals(Objects.requireNonNull(other.tenant(name)).id());
    }
}
