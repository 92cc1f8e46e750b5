package example;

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
            String account = "oslo/customer-7";

            Ledger.Invoice invoice = ledger.invoice(account, "order-2041", 12_000);
            System.out.println(invoice.name() + ": "
                    + ledger.account(account, invoice.token()).owedCents() + " cents owed");
            System.out.println("sent again: " + ledger.invoice(account, "order-2041", 12_000).name());
            System.out.println("paying 9000: taken = " + ledger.pay(account, "PAY-1", 9_000));
            System.out.println("paying 9000 more: taken = " + ledger.pay(account, "PAY-2", 9_000));
            System.out.println("balance: " + ledger.account(account, null).owedCents() + " cents owed");

            Files.writeString(Path.of("target", "invoice.receipt"),
                    client.receipt("acme", invoice.name(), "order-2041"));

            MailRun.run(client, ledger, 1);
        }
    }
}
