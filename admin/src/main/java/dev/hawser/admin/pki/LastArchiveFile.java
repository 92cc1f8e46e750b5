package dev.hawser.admin.pki;

import dev.hawser.client.files.PrivateFiles;
import dev.hawser.client.files.SettingsFile;
import dev.hawser.protocol.archive.ArchiveLocation;
import dev.hawser.wire.MalformedException;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The place that the authority last named for the archive, kept beside the roster. Old disks know only an earlier place, which may not
 * have been told of the move, or none at all. It is a file of its own, since earlier releases refuse a roster with other lines.
 */
public record LastArchiveFile(Path path) {
    public static LastArchiveFile beside(RosterFile roster) {
        Path path = roster.path();
        return new LastArchiveFile(path.resolveSibling(path.getFileName() + "-archive"));
    }

    public @Nullable ArchiveLocation load() throws IOException {
        if (Files.notExists(path)) {
            return null;
        }
        return new SettingsFile(path, "note of the archive's place", List.of("place")).required("place", text -> {
            try {
                return WireReader.whole(SettingsFile.decode(text), ArchiveLocation::read);
            } catch (MalformedException e) {
                throw new IllegalArgumentException("it is damaged", e);
            }
        });
    }

    /** False if it cannot be read. */
    public boolean names(ArchiveLocation place) {
        try {
            return place.equals(load());
        } catch (IOException damaged) {
            return false;
        }
    }

    public void save(ArchiveLocation place) throws IOException {
        PrivateFiles.replace(path, "# A recovery reads this file. Keep it with the roster.\nplace = "
                + SettingsFile.encode(place.write(new WireWriter()).toBytes()) + "\n");
    }
}
