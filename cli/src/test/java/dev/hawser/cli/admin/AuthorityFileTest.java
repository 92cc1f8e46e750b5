package dev.hawser.cli.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import dev.hawser.admin.pki.Authority;
import dev.hawser.admin.pki.AuthorityFile;
import dev.hawser.client.Profile;
import dev.hawser.client.files.SettingsFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

@ExtendWith(ShortWaits.class)
class AuthorityFileTest {
    @TempDir
    Path dir;

    @Test
    void onlyOrdersNeedTheSecretAndAProfileThatHoldsItKeepsWorking() throws Exception {
        try (var cluster = new OperatedCluster(dir, 1, 1, Map.of())) {
            assertEquals(List.of(), Profile.load(cluster.profile).authorities());
            cluster.ok("tenant create acme");
            Path file = dir.resolve("admin.authority");
            Authority authority = new AuthoritySecrets(cluster.profile).read().getFirst();
            Files.delete(file);

            assertEquals(0,
                    cluster.run(cluster.profile, "{}".getBytes(StandardCharsets.UTF_8), "append acme s").exit());
            for (String line : List.of("read acme", "status --check", "tenant list", "credential list", "audit",
                    "receipt acme s 1", "export acme --out " + dir.resolve("export"))) {
                cluster.ok(line);
            }
            cluster.refused("tenant create globex", "there is no " + file);
            AuthorityFile.save(file, "0".repeat(64), List.of(authority));
            cluster.refused("tenant create globex", "another cluster");
            Files.delete(file);

            Files.writeString(cluster.profile, "authority = " + SettingsFile.encode(authority.secret().bytes()) + "\n",
                    StandardOpenOption.APPEND);
            cluster.ok("keys rotate --authority");
            assertFalse(Files.exists(file));
            cluster.ok("tenant create globex");

            AuthorityFile.save(file, Profile.load(cluster.profile).cluster(), List.of(authority));
            cluster.refused("keys split", "holds another secret");
            Files.delete(file);
            cluster.ok("keys split");
            assertEquals(List.of(), Profile.load(cluster.profile).authorities());
            cluster.ok("tenant create initech");
        }
    }
}
