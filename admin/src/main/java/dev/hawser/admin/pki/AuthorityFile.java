package dev.hawser.admin.pki;

import dev.hawser.client.Profile;
import dev.hawser.client.files.PrivateFiles;
import dev.hawser.client.files.SettingsFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;

/** The file of a cluster's authority. It has more than one secret only during a rotation, oldest first. */
public final class AuthorityFile {
    private AuthorityFile() {}

    /** The usual place: {@code NAME.authority} for {@code NAME.profile}. */
    public static Path beside(Path profile) {
        return profile
                .resolveSibling(String.valueOf(profile.getFileName()).replaceFirst("(\\.profile)?$", ".authority"));
    }

    /** {@code cluster} is the id that the file must name. */
    public static List<Authority> load(Path path, String cluster) throws IOException {
        SettingsFile file = new SettingsFile(path, "authority file", List.of("cluster", "authority"));
        if (!file.required("cluster", value -> value).equals(cluster)) {
            throw new IOException(path + " holds the authority of another cluster than the profile's");
        }
        return file.atLeastOne("authority",
                value -> Authority.of(new Profile.AuthoritySecret(SettingsFile.decode(value))));
    }

    public static void save(Path path, String cluster, List<Authority> authorities) throws IOException {
        PrivateFiles.replace(path,
                "# The authority of a Hawser cluster. Whoever has this file owns the cluster, and no node has a copy.\n"
                        + "cluster = " + cluster + "\n" + authorities.stream()
                                .map(each -> "authority = " + SettingsFile.encode(each.secret().bytes()) + "\n")
                                .collect(Collectors.joining()));
    }
}
