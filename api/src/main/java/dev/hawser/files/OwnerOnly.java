package dev.hawser.files;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;

/** Files and folders that hold events or secrets are 0600 and 0700 from the moment they exist, whatever the umask. */
public final class OwnerOnly {
    private static final int GROUP_AND_OTHERS = 0077;
    private static final int STICKY = 01000;
    private static final int PERMISSION_BITS = 07777;

    private OwnerOnly() {}

    /** Opens a file. If that creates it, only its owner may read and write it. */
    public static FileChannel open(Path file, OpenOption... options) throws IOException {
        return FileChannel.open(file, Set.of(options), creating(file, "rw-------"));
    }

    /** Writes a file that a user has named. It may exist, or be a link, a pipe or a device. */
    public static void write(Path file, String text) throws IOException {
        try (OutputStream out = Channels.newOutputStream(open(file, StandardOpenOption.CREATE,
                StandardOpenOption.WRITE, StandardOpenOption.TRUNCATE_EXISTING))) {
            if (Files.isRegularFile(file)) {
                tighten(file);
            }
            out.write(text.getBytes(StandardCharsets.UTF_8));
        }
    }

    /** Creates the folder and its missing parents. One that exists is left as it is. */
    public static Path createFolders(Path folder) throws IOException {
        return Files.createDirectories(folder, creating(folder, "rwx------"));
    }

    /**
     * Takes every right from the group and from others, and returns whether they now have none. It leaves a
     * {@linkplain #isShared shared} folder, and cannot change what another user owns.
     */
    public static boolean tighten(Path path) throws IOException {
        int mode = modeOf(path);
        if ((mode & GROUP_AND_OTHERS) == 0) {
            return true;
        }
        if (isShared(path)) {
            return false;
        }
        try {
            Files.setAttribute(path, "unix:mode", mode & ~GROUP_AND_OTHERS);
            return true;
        } catch (IOException notPermitted) {
            return false;
        }
    }

    /** Whether the folder is for all users on purpose, as {@code /tmp} is. */
    public static boolean isShared(Path folder) throws IOException {
        return (modeOf(folder) & STICKY) != 0;
    }

    private static int modeOf(Path path) throws IOException {
        return (int) Files.getAttribute(path, "unix:mode") & PERMISSION_BITS;
    }

    private static FileAttribute<?>[] creating(Path path, String permissions) {
        return Syncs.isPosix(path)
                ? new FileAttribute<?>[]{
                        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(permissions))}
                : new FileAttribute<?>[0];
    }
}
