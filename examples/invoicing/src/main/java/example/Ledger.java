package example;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.hawser.api.ErrorCode;
import dev.hawser.api.Event;
import dev.hawser.api.Reply;
import dev.hawser.api.StoredEvent;
import dev.hawser.api.StreamAppend;
import dev.hawser.client.HawserClient;
import dev.hawser.client.HawserException;
import dev.hawser.client.ReadOptions;
import dev.hawser.client.VersionConflictException;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * One tenant's accounts. Each is a stream such as {@code oslo/customer-7}, and its balance is the sum of its events. The
 * tenant's key delimiter, {@code /}, keeps each office's streams on one shard. Every call is safe to repeat.
 */
final class Ledger {
    private static final ObjectMapper JSON = new ObjectMapper();

    record Amount(long cents) {}

    /** An invoice's stream, and the token of its append unless an earlier call made that. */
    record Invoice(String name, String token) {}

    record Account(long owedCents, long version, Set<String> eventIds) {}

    private final HawserClient client;
    private final String tenant;

    Ledger(HawserClient client, String tenant) {
        this.client = client;
        this.tenant = tenant;
    }

    /**
     * Takes the office's next number, creates the invoice, charges the account and asks for the mail, all in one atomic
     * append. So no number is skipped, whenever this process dies. The order is each event's id, so it is never invoiced
     * twice. The feed is the outbox for the mail.
     */
    Invoice invoice(String account, String order, long cents) throws IOException {
        String office = account.substring(0, account.indexOf('/'));
        String numbers = office + "/invoice-numbers";
        Event taken = event(order, "NumberTaken", cents);
        while (true) {
            long last = client.read(tenant, numbers, ReadOptions.backward().withLimit(1)).head();
            String name = office + "/invoice-" + (last + 1);
            try {
                Reply.Atomic posted = client.appendAtomic(tenant, List.of(
                        new StreamAppend(numbers, last, List.of(taken)),
                        new StreamAppend(name, 0, List.of(event(order, "Issued", cents),
                                event("mail-" + order, "MailRequested", cents))),
                        new StreamAppend(account, List.of(event(order, "Invoiced", cents)))));
                return new Invoice(name, posted.token());
            } catch (VersionConflictException someoneWasFirst) {
                // Take the next number.
            } catch (HawserException refusal) {
                if (refusal.code() != ErrorCode.ID_CONFLICT) {
                    throw refusal;
                }
                // An earlier call gave this order a number. It must have been for the same amount.
                long number = client.event(tenant, numbers, order).filter(first -> taken.repeats(first.event()))
                        .orElseThrow(() -> refusal).version();
                return new Invoice(office + "/invoice-" + number, null);
            }
        }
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
