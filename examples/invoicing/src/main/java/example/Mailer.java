package example;

import dev.hawser.api.StoredEvent;
import dev.hawser.client.HawserClient;
import dev.hawser.client.Profile;
import dev.hawser.client.feed.FeedScope;
import dev.hawser.client.feed.Feeds;
import dev.hawser.client.feed.Group;
import dev.hawser.client.feed.Worker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;

/** Sends the mail that the ledger asks for. Run as many as you like: they share the work, and any of them may die. */
public final class Mailer {
    public static void main(String[] args) throws IOException {
        Path sent = Path.of(args[0]);
        Group mailers = Group.of("acme", "mailers").withScope(FeedScope.ofTenant("acme").withTypes("MailRequested"));
        try (HawserClient client = HawserClient.connect(Profile.load(Path.of(System.getenv("HAWSER_PROFILE"))));
                Worker worker = Feeds.of(client).join(mailers)) {
            while (true) {
                for (StoredEvent request : worker.next(Duration.ofSeconds(1)).events()) {
                    send(request, sent);
                }
            }
        }
    }

    /** A file stands for the mail. A request may come twice, so it is named by its id, as by a provider's idempotency key. */
    private static void send(StoredEvent request, Path sent) throws IOException {
        Path draft = Files.createTempFile(sent.getParent(), "draft", ".txt");
        Files.writeString(draft, request.event().text() + " " + request.event().metadataText());
        Files.move(draft, sent.resolve(request.event().id()), StandardCopyOption.ATOMIC_MOVE);
    }
}
