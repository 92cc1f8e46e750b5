package dev.hawser.cli.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hawser.admin.pki.Authority;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** After a put-back, a {@code .retired} file is the admin profile. */
class RetiredFileTest {
    @TempDir
    Path dir;

    @Test
    void itsSecretOutlivesEveryRotationThatRewritesIt() throws Exception {
        new OperatedCluster(dir, 1, 1, Map.of()).close();
        AuthoritySecrets secrets = new AuthoritySecrets(dir.resolve("admin.profile"));
        Authority first = secrets.read().getFirst();
        for (int putBack = 0; putBack < 3; putBack++) {
            // As an interrupted run and the next do.
            secrets.keepForBackups(_ -> true);
            secrets.keepForBackups(_ -> true);
            secrets.update(_ -> List.of(first.next()));
            List<AuthoritySecrets> keepers = keepersOf(first);
            assertEquals(1, keepers.size());
            secrets = keepers.getFirst();
        }
    }

    private List<AuthoritySecrets> keepersOf(Authority authority) throws IOException {
        try (Stream<Path> files = Files.list(dir)) {
            return files.filter(file -> file.toString().endsWith(".retired")).map(AuthoritySecrets::new)
                    .filter(each -> each.read().getFirst().ca().equals(authority.ca())).toList();
        }
    }
}
