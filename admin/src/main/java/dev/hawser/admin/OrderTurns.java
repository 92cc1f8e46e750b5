package dev.hawser.admin;

import dev.hawser.api.ErrorCode;
import dev.hawser.directory.records.Change;
import dev.hawser.directory.records.Outcome;
import dev.hawser.directory.records.SignedCommand;
import dev.hawser.protocol.crypto.Sha256;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.wire.WireWriter;
import java.util.List;
import java.util.Optional;

/**
 * Voids late orders about a tenant's rules below the fifth level, where nodes cannot. Each takes the first free id of a series that
 * follows from the tenant's name. So a later order takes the id of one that is held up, and an id is applied only once.
 */
final class OrderTurns implements Evidence.Attempt {
    /** Of outcomes that may be this order's own, and do not end it. */
    private static final int MOST_DOUBTS = 256;

    private final long series;
    private final Evidence.Attempt sender;
    private long turn;

    private OrderTurns(String tenant, Evidence.Attempt sender) {
        series = Sha256.of(new WireWriter().string("turns of rules").string(tenant)).a();
        this.sender = sender;
    }

    /** The sender itself, unless the order is all about one tenant's rules. */
    static Evidence.Attempt around(SignedCommand order, Evidence.Attempt sender) {
        List<String> tenants = order.changes().stream()
                .map(change -> change instanceof Change.OfRules rule ? rule.tenant() : "").distinct().toList();
        return tenants.size() == 1 && !tenants.getFirst().isEmpty()
                ? new OrderTurns(tenants.getFirst(), sender)
                : sender;
    }

    @Override
    public Optional<Outcome> send(SignedCommand order) throws InterruptedException {
        long date = order.timeMillis();
        for (int doubts = 0; doubts < MOST_DOUBTS;) {
            Outcome outcome = sender
                    .send(new SignedCommand(new Id128(series, turn++), order.actor(), date, order.changes()))
                    .orElseThrow();
            if (Outcome.EXPIRED.equals(outcome.refusal())) {
                // Whoever's it was, it has the directory's time.
                doubts += outcome.timeMillis() > date - SignedCommand.GOOD_FOR.toMillis() ? 1 : 0;
                date = Math.max(date, outcome.timeMillis());
            } else if (outcome.timeMillis() == date && outcome.summary().equals(order.summary())) {
                return Optional.of(outcome);
            } else {
                doubts += outcome.timeMillis() == date ? 1 : 0;
            }
        }
        throw Calls.failure(ErrorCode.OUTCOME_UNKNOWN,
                "the order may or may not have been committed; `hawser audit` will show which");
    }
}
