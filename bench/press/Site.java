import dev.hawser.api.Event;
import dev.hawser.client.HawserClient;
import dev.hawser.client.HawserException;
import dev.hawser.client.Profile;
import dev.hawser.client.ReadOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;

/** The local cluster that {@code run} has made. Node 1 is the one that is pressed. */
record Site(Path folder, int basePort) {
    static final String HOST = "127.0.0.1";
    private static final int LEAD_SECONDS = 600;

    int clientPort() {
        return basePort + 1;
    }

    int httpPort() {
        return basePort + 2;
    }

    Path cluster() {
        return folder.resolve("cluster");
    }

    Profile profile(String name) {
        try {
            return Profile.load((name.equals("admin") ? cluster() : folder).resolve(name + ".profile"));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The name of the stream that was prepared for a purpose. */
    String stream(String tenant, String purpose) {
        try {
            return Files.readString(folder.resolve(tenant + "." + purpose));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Fills a stream that node 1 leads or, for the purpose "far", holds no replica of. */
    void prepare(HawserClient client, String tenant, String purpose, int appends, int events, int bytes)
            throws IOException {
        String stream = Stream.iterate(0, i -> i < 1000, i -> i + 1).map(i -> purpose + i)
                .filter(name -> purpose.equals("far")
                        ? !works(() -> client.atNode(1).read(tenant, name, ReadOptions.forward()))
                        : works(() -> client.atNode(1).append(tenant, name, events(1, bytes))))
                .findFirst().orElseThrow();
        for (int i = 0; i < appends; i++) {
            client.append(tenant, stream, events(events, bytes));
        }
        Files.writeString(folder.resolve(tenant + "." + purpose), stream);
    }

    /** A node that was slow has handed its shards over. Waits a limited time for node 1 to lead a prepared stream again. */
    void awaitLead(String tenant, String purpose) throws InterruptedException {
        Instant deadline = Instant.now().plusSeconds(LEAD_SECONDS);
        try (HawserClient client = HawserClient.connect(profile(tenant))) {
            while (!works(() -> client.atNode(1).append(tenant, stream(tenant, purpose), events(1, 1)))) {
                if (Instant.now().isAfter(deadline)) {
                    throw new IllegalStateException("node 1 has not taken its shards back in " + LEAD_SECONDS + " s");
                }
                Thread.sleep(200);
            }
        }
    }

    static List<Event> events(int count, int bytes) {
        return Stream.generate(() -> {
            byte[] data = new byte[bytes];
            // The largest are zeros, which a receipt must spell out in six bytes each.
            if (bytes < 1 << 20) {
                ThreadLocalRandom.current().nextBytes(data);
            }
            return Event.binary(UUID.randomUUID().toString(), "", data);
        }).limit(count).toList();
    }

    private static boolean works(Runnable call) {
        try {
            call.run();
            return true;
        } catch (HawserException refused) {
            return false;
        }
    }
}
