package dev.hawser.cli.admin;

import dev.hawser.admin.AdminClient;
import dev.hawser.admin.Exposure;
import dev.hawser.api.ErrorCode;
import dev.hawser.cli.support.CliException;
import dev.hawser.client.HawserException;
import dev.hawser.directory.accounts.BearerKey;
import dev.hawser.directory.accounts.Grant;
import dev.hawser.directory.records.Access;
import dev.hawser.directory.records.Credential;
import dev.hawser.directory.records.Outcome;
import dev.hawser.directory.topology.NodeEntry;
import dev.hawser.directory.topology.Topology;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a thief may have made after the last trusted order, and is still in force.
 *
 * @param admins every admin credential but the session's, of any age, since any of them may have been stolen
 * @param credentials the others, oldest first
 * @param nodes those that were added or moved
 * @param standing what no command can undo without the operator's choice
 * @param orders all that earlier authorities had applied
 * @param unexamined why {@code standing} and the moved nodes are not known, or null
 */
public record Suspects(List<Credential> admins, List<Issued> credentials, List<Stranger> nodes, List<Doubt> standing,
        List<Outcome> orders, @Nullable String unexamined) {
    public record Issued(long index, Credential credential) {}

    /** A node, and the last order that gave it its address. */
    public record Stranger(long index, int node) {}

    /** Something that an operator must judge, and the order that made it. */
    public record Doubt(long index, String what) {}

    /** What members can agree on while provisioners go on giving orders. */
    private record Ledger(List<Credential> beyondProvisioners, List<Grant> grants, List<Outcome> orders) {}

    /** Looks at the orders after {@code trusted}, up to {@code through}, which a majority must have applied. */
    public static Suspects find(Admin admin, long trusted, long through) {
        Topology topology = admin.directory().topology();
        long own = Objects.requireNonNull(BearerKey.parse(admin.profile().key())).hash().high();
        // A tenant's key counts as in force on one member's word. That a suspect order made it takes a majority's.
        Set<Credential> tenantsKeys = new HashSet<>();
        Ledger ledger = admin.evidence()
                .list((calls, node) -> List.of(ledger(calls, node, trusted, through, tenantsKeys)), Suspects::disagree)
                .getFirst();
        Map<Long, Long> issuedAt = ledger.grants.stream().filter(grant -> grant.node() == 0)
                .collect(Collectors.toMap(Grant::credential, Grant::index));
        List<Exposure> exposures = List.of();
        String unexamined = null;
        try {
            exposures = admin.evidence().list((calls, node) -> calls.exposures(node, trusted, through),
                    Suspects::disagree);
        } catch (HawserException | CliException failure) {
            // The credentials must go all the same.
            unexamined = String.valueOf(failure.getMessage());
        }
        int newest = topology.authorities().size() - 1;
        return new Suspects(
                ledger.beyondProvisioners.stream().filter(each -> each.admin() && each.id() != own).toList(),
                Stream.concat(ledger.beyondProvisioners.stream(), tenantsKeys.stream())
                        .filter(each -> !each.admin() && issuedAt.containsKey(each.id()))
                        .map(each -> new Issued(Objects.requireNonNull(issuedAt.get(each.id())), each))
                        .sorted(Comparator.comparingLong(Issued::index).thenComparing(each -> each.credential.name()))
                        .toList(),
                strangers(unexamined == null ? ledger.grants : surelyNoRestores(ledger.grants, topology), exposures,
                        topology),
                standing(exposures, topology),
                ledger.orders.stream().filter(order -> order.authority() < newest && order.refusal() == null).toList(),
                unexamined);
    }

    private static Ledger ledger(AdminClient calls, int node, long trusted, long through, Set<Credential> tenantsKeys) {
        List<Credential> others = new ArrayList<>();
        for (Credential each : calls.credentials(node)) {
            if (each.access() != Access.REVOKED) {
                (each.access().isForEvents() && !each.tenants().isEmpty() ? tenantsKeys : others).add(each);
            }
        }
        return new Ledger(others,
                calls.grants(node).stream().filter(each -> each.index() > trusted && each.index() <= through).toList(),
                calls.audit(node).stream().filter(each -> each.index() > trusted && each.index() <= through).toList());
    }

    private static void disagree() {
        throw CliException.of(ErrorCode.UNAVAILABLE,
                "no majority agrees on what was ordered; start more nodes, and run this again");
    }

    /** A restore removes nodes in the order that adds its own. */
    private static List<Grant> surelyNoRestores(List<Grant> grants, Topology topology) {
        Set<Long> removals = topology.nodes().stream().filter(NodeEntry::removed).map(NodeEntry::since)
                .collect(Collectors.toSet());
        return grants.stream().filter(grant -> !removals.contains(grant.index())).toList();
    }

    /** The nodes of a restore are the cluster itself: if they are the thief's, nothing is left to recover. */
    private static List<Stranger> strangers(List<Grant> grants, List<Exposure> exposures, Topology topology) {
        Map<Integer, Long> placedAt = new TreeMap<>();
        grants.stream().filter(grant -> grant.node() != 0).forEach(grant -> placedAt.put(grant.node(), grant.index()));
        for (Exposure each : exposures) {
            if (each.kind() == Exposure.Kind.RESTORED_NODE) {
                placedAt.remove(each.node());
            } else if (each.kind() == Exposure.Kind.MOVED_NODE) {
                placedAt.put(each.node(), each.index());
            }
        }
        return placedAt.entrySet().stream().filter(each -> !topology.node(each.getKey()).removed())
                .map(each -> new Stranger(each.getValue(), each.getKey())).toList();
    }

    private static List<Doubt> standing(List<Exposure> exposures, Topology topology) {
        Exposure archive = exposures.stream().filter(each -> each.kind() == Exposure.Kind.ARCHIVE)
                .reduce((_, later) -> later).orElse(null);
        return exposures.stream().flatMap(each -> Stream.ofNullable(switch (each.kind()) {
            case MOVED_NODE -> null;
            case RESTORED_NODE -> topology.node(each.node()).removed()
                    ? null
                    : "a restore put node " + each.node() + " at " + each.subject();
            case ARCHIVE -> each.equals(archive)
                    ? "every event goes to the archive at " + each.subject() + "; `hawser archive set` moves it"
                    : null;
            case REMOVAL -> "an order lets events be removed (" + each.subject() + "); `hawser hold add` stops that";
            case UNFREEZE -> "tenant " + each.subject() + " was unfrozen; `hawser tenant freeze` undoes that";
        }).map(what -> new Doubt(each.index(), what))).toList();
    }
}
