import dev.hawser.cli.proofs.Exporter;
import dev.hawser.client.HawserClient;

/** Exports of one tenant, side by side and over and over. Each has 32 checkpoints or 16 pages under way. */
final class Exports {
    static void press(Site site, int exporters, Crowd counts) {
        for (int i = 0; i < exporters; i++) {
            Thread.ofPlatform().daemon().start(() -> {
                HawserClient client = HawserClient.connect(site.profile("hog"));
                while (true) {
                    try {
                        export(new Exporter(client, "hog"), counts);
                    } catch (InterruptedException | RuntimeException e) {
                        counts.refused(false, "export");
                    }
                }
            });
        }
    }

    private static void export(Exporter exporter, Crowd counts) throws InterruptedException {
        var bodies = exporter.head().checkpoints().stream().map(each -> each.body()).toList();
        for (int i = 0; i < bodies.size(); i++) {
            for (long next = 1; next <= bodies.get(i).position().index(); counts.served.increment()) {
                next += exporter.page(bodies.subList(i, bodies.size()), next).count();
            }
        }
    }
}
