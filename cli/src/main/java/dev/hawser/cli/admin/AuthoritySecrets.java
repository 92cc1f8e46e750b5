package dev.hawser.cli.admin;

import dev.hawser.admin.pki.Authority;
import dev.hawser.admin.pki.AuthorityFile;
import dev.hawser.admin.pki.LastArchiveFile;
import dev.hawser.admin.pki.RosterFile;
import dev.hawser.cli.support.CliException;
import dev.hawser.client.Profile;
import dev.hawser.client.files.SettingsFile;
import dev.hawser.directory.topology.Roster;
import dev.hawser.protocol.archive.ArchiveLocation;
import dev.hawser.protocol.crypto.Hash;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The authority's secrets that go with an admin profile. They are in an {@link AuthorityFile}, or else in a profile of release 0.1.0 itself.
 */
public record AuthoritySecrets(Path profile) {
    private static final String VARIABLE = "HAWSER_AUTHORITY";

    /** Oldest first, and never empty. */
    List<Authority> read() {
        try {
            return read(Profile.load(profile));
        } catch (IOException e) {
            throw CliException.failed(String.valueOf(e.getMessage()));
        }
    }

    /** See {@link Authority#asHolder}. A command that signs nothing also runs without the secrets. */
    Profile forSession(Profile loaded) {
        try {
            return Authority.asHolder(loaded, read(loaded));
        } catch (IOException | CliException notAtHand) {
            return loaded;
        }
    }

    boolean areAtHand() {
        try {
            return !read().isEmpty();
        } catch (CliException | UncheckedIOException notAtHand) {
            return false;
        }
    }

    private List<Authority> read(Profile loaded) throws IOException {
        if (!loaded.authorities().isEmpty()) {
            return loaded.authorities().stream().map(Authority::of).toList();
        }
        Path file = file();
        if (Files.notExists(file)) {
            throw CliException.failed("this needs the cluster's authority, and there is no " + file
                    + "; use the admin profile, with its authority file beside it or named by " + VARIABLE);
        }
        return AuthorityFile.load(file, loaded.cluster());
    }

    /** Edits the secrets where they are, since that is the file that gets backed up. */
    void update(UnaryOperator<List<Authority>> edit) throws IOException {
        ProfileFile.update(profile, loaded -> {
            if (!loaded.authorities().isEmpty()) {
                return withSecrets(loaded, edit.apply(read(loaded)));
            }
            read(loaded);
            Path file = file().toRealPath();
            // Several profiles may name one file.
            return ProfileFile.inTurn(file, () -> {
                AuthorityFile.save(file, loaded.cluster(), edit.apply(read(loaded)));
                return loaded;
            });
        });
    }

    /**
     * Before the profile loses its admin key or an authority: saves each as a profile of its own beside the secrets. A copy
     * of the cluster from that time takes no later key, root or order. A file that an earlier run saved is left as it is.
     */
    void keepForBackups(Predicate<Authority> leaving) throws IOException {
        Profile loaded = Profile.load(profile);
        for (Authority each : read(loaded).stream().filter(leaving).toList()) {
            String name = "authority-" + each.epoch() + "-"
                    + each.signingKey().publicKey().bits().toString().substring(0, 8);
            Path kept = location().toRealPath().resolveSibling(name + ".retired");
            for (int copy = 2; Files.exists(kept) && !keeps(kept, each); copy++) {
                kept = kept.resolveSibling(name + "-" + copy + ".retired");
            }
            if (Files.notExists(kept)) {
                new Profile(loaded.cluster(), loaded.seeds(), List.of(each.ca()),
                        each.issueClient(Hash.parse(loaded.cluster())), loaded.key(), List.of(each.secret()))
                        .save(kept);
            }
        }
    }

    /** After a put-back such a file serves as the admin profile, and is rewritten like any other. */
    private boolean keeps(Path file, Authority authority) throws IOException {
        return !Files.isSameFile(file, profile) && new String(Files.readAllBytes(file), StandardCharsets.ISO_8859_1)
                .contains(SettingsFile.encode(authority.secret().bytes()));
    }

    /** Moves the secrets out of the profile, if it has any. It overwrites no other secret. */
    void split() throws IOException {
        ProfileFile.update(profile, loaded -> {
            List<Authority> held = read(loaded);
            Path file = file();
            if (Files.notExists(file)) {
                AuthorityFile.save(file, loaded.cluster(), held);
            } else if (!AuthorityFile.load(file, loaded.cluster()).stream().map(Authority::ca).toList()
                    .containsAll(held.stream().map(Authority::ca).toList())) {
                throw CliException.failed(file + " exists, and holds another secret than the profile; move it away");
            }
            return withSecrets(loaded, List.of());
        });
    }

    RosterFile roster(Hash cluster) throws IOException {
        return RosterFile.beside(location().toRealPath(), cluster);
    }

    /** Returns once the entries are durable. */
    void addToRoster(Hash cluster, Roster entries) {
        if (entries.equals(Roster.EMPTY)) {
            return;
        }
        try {
            RosterFile file = roster(cluster);
            ProfileFile.inTurn(file.path(), () -> file.add(entries));
        } catch (IOException e) {
            throw CliException
                    .failed("this command must first update the roster beside " + location() + ", and cannot: " + e);
        }
    }

    LastArchiveFile lastArchive(Hash cluster) throws IOException {
        return LastArchiveFile.beside(roster(cluster));
    }

    /** Returns once it is durable. */
    void noteArchive(Hash cluster, @Nullable ArchiveLocation place) {
        try {
            LastArchiveFile file = lastArchive(cluster);
            if (place == null) {
                Files.deleteIfExists(file.path());
            } else if (!file.names(place)) {
                file.save(place);
            }
        } catch (IOException e) {
            throw CliException.failed(
                    "this command must note the archive's place beside " + location() + ", and cannot: " + e);
        }
    }

    /** The file that holds the secrets now. */
    public Path location() {
        try {
            return Profile.load(profile).authorities().isEmpty() ? file() : profile;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** One beside the profile comes first, so that the variable does not get in the way of a local cluster. */
    private Path file() throws IOException {
        Path beside = AuthorityFile.beside(Files.isSymbolicLink(profile) ? profile.toRealPath() : profile);
        String named = System.getenv(VARIABLE);
        return named == null || named.isEmpty() || Files.exists(beside) ? beside : Path.of(named);
    }

    private static Profile withSecrets(Profile profile, List<Authority> held) {
        return new Profile(profile.cluster(), profile.seeds(), profile.roots(), profile.certificate(), profile.key(),
                held.stream().map(Authority::secret).toList(), profile.retirements());
    }
}
