package dev.hawser.cli.admin;

import dev.hawser.admin.pki.Fingerprint;
import dev.hawser.cli.support.CliException;
import dev.hawser.client.files.SettingsFile;
import dev.hawser.node.config.Bundle;
import dev.hawser.node.config.ClusterFounder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Decides whether a node that shows a retired key is the operator's, before it is given a new one. */
final class Fingerprints {
    static final String HELP = "The lines of the nodes' `fingerprint` files, read on their machines since they started."
            + " By default, those of the bundles beside the profile.";

    private final @Nullable Path given;
    private final Path profile;
    /** A pipe can be read only once. */
    private final Map<Path, List<Fingerprint>> files = new HashMap<>();

    Fingerprints(@Nullable Path given, Path profile) {
        this.given = given;
        this.profile = profile;
    }

    /** The body of one call that nodes sign. */
    static byte[] challenge() {
        byte[] challenge = new byte[16];
        new SecureRandom().nextBytes(challenge);
        return challenge;
    }

    /** Makes a call that nodes sign, and returns what those of them gave that answered. */
    Map<Integer, byte[]> ask(Admin admin, List<Integer> nodes, String operation) {
        byte[] challenge = challenge();
        return Admin.await(admin.calls().callEach(nodes, operation, challenge, answer -> answer)).given().entrySet()
                .stream()
                .collect(Collectors.toMap(Map.Entry::getKey,
                        answer -> open(answer.getKey(), challenge, answer.getValue())));
    }

    /** Refuses an answer that the operator's node did not give. */
    byte[] open(int node, byte[] challenge, byte[] answer) {
        for (Fingerprint fingerprint : require(node)) {
            byte[] signed = fingerprint.open(challenge, answer);
            if (signed != null) {
                return signed;
            }
        }
        throw CliException.failed("what answers as node " + node + " does not have the fingerprint in " + file(node)
                + ", so it gets no key. If the node has restarted, copy its `fingerprint` file again, and give it with"
                + " --fingerprints FILE. Otherwise someone else has its retired key, and answers at its address");
    }

    /** The node's lines, of which there is at least one. */
    private List<Fingerprint> require(int node) {
        Path file = file(node);
        List<Fingerprint> known = given == null && !Files.exists(file)
                ? List.of()
                : files.computeIfAbsent(file, Fingerprints::read).stream().filter(each -> each.node() == node).toList();
        if (known.isEmpty()) {
            throw CliException.failed("a retired key cannot show that node " + node + " is yours. Copy the file"
                    + " `fingerprint` from its bundle, on its machine, and give it with --fingerprints FILE."
                    + " If the running node has no such file, upgrade it first");
        }
        return known;
    }

    private Path file(int node) {
        return given != null
                ? given
                : new Bundle(ClusterFounder.bundleFolder(profile.resolveSibling(""), node)).fingerprint();
    }

    private static List<Fingerprint> read(Path file) {
        try {
            return SettingsFile.text(file, "fingerprints").lines().map(String::strip).filter(line -> !line.isEmpty())
                    .map(Fingerprint::parse).toList();
        } catch (IOException e) {
            throw CliException.failed(String.valueOf(e.getMessage()));
        } catch (IllegalArgumentException e) {
            throw CliException.failed("a line of " + file + " " + e.getMessage());
        }
    }
}
