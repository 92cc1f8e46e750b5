package example;

import dev.hawser.client.HawserClient;
import dev.hawser.client.feed.Feeds;
import dev.hawser.client.feed.Positions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;

/** Keeps two mailers running as processes, and kills each in turn while invoices go out. */
final class MailRun {
    private static final int INVOICES_A_ROUND = 50;

    static void run(HawserClient client, Ledger ledger, int earlierInvoices) throws Exception {
        Path sent = Files.createTempDirectory(Path.of("target"), "sent");
        Positions positions = Feeds.of(client).positions("acme");
        ArrayDeque<Process> mailers = new ArrayDeque<>();
        try {
            mailers.add(start(sent));
            int invoices = earlierInvoices;
            for (String victim : List.of("first", "second")) {
                mailers.add(start(sent));
                await(() -> {
                    Positions.Status group = positions.status("mailers");
                    return group != null && group.workers().equals(List.of(2, 2));
                });
                for (int i = 0; i < INVOICES_A_ROUND; i++) {
                    if (i == INVOICES_A_ROUND / 2) {
                        mailers.remove().destroyForcibly().waitFor();
                    }
                    ledger.invoice("office-" + i % 10 + "/customer-" + (100 + i), "order-" + (3000 + invoices++), 500);
                }
                int issued = invoices;
                await(() -> count(sent) == issued);
                System.out.println("the " + victim + " mailer is killed: " + count(sent) + " mails for " + issued
                        + " invoices");
            }
        } finally {
            mailers.forEach(Process::destroy);
        }
    }

    private static Process start(Path sent) throws IOException {
        return new ProcessBuilder(Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED", "-cp", System.getProperty("java.class.path"),
                Mailer.class.getName(), sent.toString()).inheritIO().start();
    }

    private static long count(Path sent) throws IOException {
        try (Stream<Path> mails = Files.list(sent)) {
            return mails.count();
        }
    }

    private static void await(Callable<Boolean> condition) throws Exception {
        for (int tries = 0; !condition.call(); tries++) {
            if (tries == 600) {
                throw new IllegalStateException("the mailers are stuck; has the tenant 4 shards?");
            }
            Thread.sleep(100);
        }
    }
}
