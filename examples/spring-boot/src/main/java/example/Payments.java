package example;

import dev.hawser.api.Event;
import dev.hawser.client.HawserClient;
import dev.hawser.client.Profile;
import dev.hawser.client.ReadOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.springframework.beans.factory.annotation.Value;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.context.annotation.Bean;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.PutMapping;
import org.springframework.web.bind.annotation.RequestBody;
import org.springframework.web.bind.annotation.RestController;

/** A web service that records each payment once. */
@SpringBootApplication
public class Payments {
    public static void main(String[] args) {
        SpringApplication.run(Payments.class, args);
    }

    /** One client serves the whole application. Spring closes it at shutdown. */
    @Bean
    HawserClient hawser(@Value("${hawser.profile}") String profile) throws IOException {
        return HawserClient.connect(Profile.load(Path.of(profile)));
    }

    record Recorded(long version, boolean duplicate) {}

    @RestController
    static class Accounts {
        private final HawserClient hawser;

        Accounts(HawserClient hawser) {
            this.hawser = hawser;
        }

        @PutMapping("/accounts/{account}/payments/{id}")
        CompletableFuture<Recorded> pay(@PathVariable String account, @PathVariable String id,
                @RequestBody String payment) {
            return hawser.appendAsync("acme", account, List.of(Event.json(id, "Paid", payment)))
                    .thenApply(saved -> new Recorded(saved.version(), saved.duplicate()));
        }

        @GetMapping("/accounts/{account}/payments")
        CompletableFuture<List<String>> latest(@PathVariable String account) {
            return hawser.readAsync("acme", account, ReadOptions.backward())
                    .thenApply(page -> page.events().stream().map(stored -> stored.event().id()).toList());
        }
    }
}
