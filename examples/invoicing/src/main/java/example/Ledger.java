package example;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.hawser.api.Event;
import dev.hawser.api.Reply;
import dev.hawser.api.StoredEvent;
import dev.hawser.client.HawserClient;
import dev.hawser.client.ReadOptions;
import dev.hawser.client.VersionConflictException;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** One tenant's accounts. Each is a stream, and its balance is the sum of its events. Every call is safe to repeat. */
final class Ledger {
    private static final ObjectMapper JSON = new ObjectMapper();

    record Amount(long cents) {}

    record Account(long owedCents, long version, Set<String> eventIds) {}

    private final HawserClient client;
    private final String tenant;

    Ledger(HawserClient client, String tenant) {
        this.client = client;
        this.tenant = tenant;
    }

    /**
     * The invoice's number is the event's id, so an invoice is never issued twice. The request for its mail is in
     * the same append, so neither exists without the other: the feed is the outbox. Both say in their metadata what
     * caused them, which a retry may change.
     */
    Reply.Appended invoice(String account, String number, long cents, String trace) throws IOException {
        String metadata = JSON.writeValueAsString(Map.of("trace", trace));
        return client.append(tenant, account, List.of(event(number, "Invoiced", cents).withMetadata(metadata),
                event("mail-" + number, "MailRequested", cents).withMetadata(metadata)));
    }

    /** Takes a payment unless it is more than is owed, even while others pay the same account. */
    boolean pay(String account, String reference, long cents) throws IOException {
        while (true) {
            Account now = account(account, null);
            if (now.eventIds().contains(reference)) {
                return true;
            }
            if (cents > now.owedCents()) {
                return false;
            }
            try {
                client.append(tenant, account, now.version(), List.of(event(reference, "Paid", cents)));
                return true;
            } catch (VersionConflictException someoneWasFirst) {
                // Decide again, on the new balance.
            }
        }
    }

    /** Includes the append that gave the token; with null, every append acknowledged so far. */
    Account account(String account, String token) throws IOException {
        long owed = 0;
        long version = 0;
        Set<String> ids = new HashSet<>();
        for (ReadOptions next = ReadOptions.forward().withToken(token); next != null;) {
            Reply.Page page = client.read(tenant, account, next);
            for (StoredEvent stored : page.events()) {
                long cents = JSON.readValue(stored.event().data(), Amount.class).cents();
                owed += switch (stored.event().type()) {
                    case "Invoiced" -> cents;
                    case "Paid" -> -cents;
                    default -> 0;
                };
                version = stored.version();
                ids.add(stored.event().id());
            }
            next = next.after(page);
        }
        return new Account(owed, version, ids);
    }

    private static Event event(String id, String type, long cents) throws IOException {
        return Event.json(id, type, JSON.writeValueAsString(new Amount(cents)));
    }
}
