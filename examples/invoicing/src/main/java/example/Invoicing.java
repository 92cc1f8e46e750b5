package example;

import dev.hawser.api.Reply;
import dev.hawser.client.HawserClient;
import dev.hawser.client.Profile;
import java.nio.file.Files;
import java.nio.file.Path;

/** Invoices a customer of the tenant "acme", takes payments, saves a receipt for the auditor, and mails invoices. */
public final class Invoicing {
    public static void main(String[] args) throws Exception {
        String profile = System.getenv("HAWSER_PROFILE");
        if (profile == null) {
            System.err.println("Set HAWSER_PROFILE to a profile for the tenant acme; see README.md.");
            System.exit(2);
        }
        try (HawserClient client = HawserClient.connect(Profile.load(Path.of(profile)))) {
            Ledger ledger = new Ledger(client, "acme");
            String account = "customer-7";

            Reply.Appended invoice = ledger.invoice(account, "INV-2041", 12_000, "request-1");
            System.out.println("invoiced: " + ledger.account(account, invoice.token()).owedCents() + " cents owed");
            Reply.Appended again = ledger.invoice(account, "INV-2041", 12_000, "request-2");
            System.out.println("sent again: duplicate = " + again.duplicate());
            System.out.println("paying 9000: taken = " + ledger.pay(account, "PAY-1", 9_000));
            System.out.println("paying 9000 more: taken = " + ledger.pay(account, "PAY-2", 9_000));
            System.out.println("balance: " + ledger.account(account, null).owedCents() + " cents owed");

            Files.writeString(Path.of("target", "INV-2041.receipt"), client.receipt("acme", account, "INV-2041"));

            MailRun.run(client, ledger, 1);
        }
    }
}
