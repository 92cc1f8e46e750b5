package dev.hawser.directory.accounts;

import static dev.hawser.directory.records.CommandRefusedException.require;

import dev.hawser.api.Limits;
import dev.hawser.directory.records.Access;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.records.CommandRefusedException;
import dev.hawser.directory.records.Credential;
import dev.hawser.directory.records.SignedCommand;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What a provisioner may order, and how much each has ordered. One thread edits; any thread asks. */
public final class Provisioners {
    /** Every node keeps what an order makes for ever, so one credential's orders are bounded. */
    public static final long ALLOWANCE_BYTES = 64 << 20;
    /** What is kept of an order beside its changes. */
    private static final int ORDER_BYTES = 256;
    /** The same whether or not it exists. */
    private static final String OUT_OF_REACH = " is not one that a provisioner made, or does not exist";

    /** @param authority the epoch of the one that issued the credential */
    private record Standing(int authority, long spentBytes) {}

    private final Accounts accounts;
    private final Map<Long, Standing> standings = new ConcurrentHashMap<>();

    public Provisioners(Accounts accounts) {
        this.accounts = accounts;
    }

    /** Notes the provisioners that an applied order has issued. */
    public void admit(List<Change> applied, int authority) {
        for (Change change : applied) {
            if (change instanceof Change.IssueCredential(Credential issued) && issued.access() == Access.PROVISIONER) {
                standings.put(issued.id(), new Standing(authority, 0));
            }
        }
    }

    /** Returns a writer of these as they are now, for a base. */
    public Consumer<WireWriter> capture() {
        List<Map.Entry<Long, Standing>> all = List.copyOf(new TreeMap<>(standings).entrySet());
        return out -> out.list(all, (each, to) -> to.i64(each.getKey()).number(each.getValue().authority)
                .number(each.getValue().spentBytes));
    }

    public void load(WireReader in) {
        for (int left = in.smallNumber(); left > 0; left--) {
            standings.put(in.i64(), new Standing(in.smallNumber(), in.number()));
        }
    }

    public int issuingAuthority(Credential provisioner) {
        return standing(provisioner).authority;
    }

    public void charge(Credential provisioner, int bodyBytes) {
        Standing standing = standing(provisioner);
        standings.put(provisioner.id(),
                new Standing(standing.authority, standing.spentBytes + ORDER_BYTES + bodyBytes));
    }

    public void requireAllowance(Credential provisioner) {
        require(standing(provisioner).spentBytes < ALLOWANCE_BYTES, () -> "this provisioner has given "
                + (ALLOWANCE_BYTES >> 20)
                + " MiB of orders, which is all that one may; an operator can create another");
    }

    private Standing standing(Credential provisioner) {
        return Objects.requireNonNull(standings.get(provisioner.id()));
    }

    /** Throws {@link CommandRefusedException} unless every change is within a provisioner's rights. */
    public void requireInReach(Credential provisioner, SignedCommand command) {
        // Or it could take the id of an operator's order, which would then seem to have been applied.
        require(command.id().high() == provisioner.id(), () -> "a provisioner's order must have an id of its own");
        Set<String> made = new HashSet<>();
        Consumer<String> reach = name -> require(made.contains(name) || accounts.isProvisioned(name),
                () -> "the tenant" + OUT_OF_REACH);
        for (Change change : command.changes()) {
            switch (change) {
                // If the name is taken, the whole order fails at this change.
                case Change.CreateTenant c -> {
                    requireSound(Limits.newNameProblem("tenant name", c.name()));
                    made.add(c.name());
                }
                case Change.AsOf _ -> {
                    // It only limits the order.
                }
                case Change.SetQuota c -> reach.accept(c.tenant());
                case Change.SetFrozen c -> reach.accept(c.tenant());
                case Change.IssueCredential(Credential asked) -> {
                    require(asked.access().isForEvents() && !asked.tenants().isEmpty(),
                            () -> "a provisioner creates only keys for the tenants that they name");
                    require(!asked.erases(), () -> "only the cluster's authority grants the right to erase");
                    requireSound(asked.label().isEmpty() ? null : Limits.nameProblem("label", asked.label()));
                    asked.tenants().forEach(reach);
                }
                case Change.RevokeCredential c -> {
                    Credential old = accounts.credentials.get(c.id());
                    require(old != null && accounts.isProvisioned(old), () -> "the credential's tenant" + OUT_OF_REACH);
                }
                default -> throw new CommandRefusedException(
                        "a provisioner manages only tenants and their keys; this needs the cluster's authority");
            }
        }
    }

    private static void requireSound(@Nullable String problem) {
        require(problem == null, () -> String.valueOf(problem));
    }
}
