package dev.hawser.cli.admin;

import dev.hawser.admin.AdminClient;
import dev.hawser.api.ErrorCode;
import dev.hawser.cli.support.CliException;
import dev.hawser.directory.accounts.BearerKey;
import dev.hawser.directory.accounts.Grant;
import dev.hawser.directory.records.Access;
import dev.hawser.directory.records.Credential;
import dev.hawser.directory.records.Outcome;
import dev.hawser.directory.topology.Topology;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.stream.Collectors;

/**
 * What a thief may have made, and is still in force.
 *
 * @param admins every admin credential but the session's, since any of them may have been stolen
 * @param credentials the others that were issued after the last trusted order, oldest first
 * @param nodes those that were added after it
 * @param orders all that earlier authorities had applied after it
 */
public record Suspects(List<Credential> admins, List<Issued> credentials, List<Grant> nodes, List<Outcome> orders) {
    public record Issued(long index, Credential credential) {}

    /** {@code trusted} is the index of the last order that is not in doubt. */
    public static Suspects find(Admin admin, long trusted) {
        Topology topology = admin.directory().topology();
        long own = Objects.requireNonNull(BearerKey.parse(admin.profile().key())).hash().high();
        Map<Long, Credential> inForce = agreed(admin, AdminClient::credentials).stream()
                .filter(each -> each.access() != Access.REVOKED && each.id() != own)
                .collect(Collectors.toMap(Credential::id, each -> each));
        List<Grant> grants = agreed(admin, AdminClient::grants).stream().filter(grant -> grant.index() > trusted)
                .toList();
        int newest = topology.authorities().size() - 1;
        return new Suspects(
                inForce.values().stream().filter(Credential::admin).sorted(Comparator.comparing(Credential::name))
                        .toList(),
                grants.stream().filter(grant -> grant.node() == 0 && inForce.containsKey(grant.credential()))
                        .map(grant -> new Issued(grant.index(),
                                Objects.requireNonNull(inForce.get(grant.credential()))))
                        .filter(each -> !each.credential().admin()).toList(),
                grants.stream().filter(grant -> grant.node() != 0 && !topology.node(grant.node()).removed()).toList(),
                agreed(admin, AdminClient::audit).stream()
                        .filter(order -> order.index() > trusted && order.authority() < newest
                                && order.refusal() == null)
                        .toList());
    }

    private static <T> List<T> agreed(Admin admin, BiFunction<AdminClient, Integer, List<T>> listing) {
        return admin.evidence().list(listing, () -> {
            throw CliException.of(ErrorCode.UNAVAILABLE, "no majority agrees on what was ordered; start more nodes,"
                    + " and run this again");
        });
    }
}
