package dev.hawser.lab.torture.rig;

import dev.hawser.protocol.archive.ArchiveLocation;
import dev.hawser.stores.FolderStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;

/** The rig's archive. Nodes reach it through a link, which can lead to an empty folder, as a lost mount does. */
public final class ArchiveFolder {
    private final Path link;
    final Path objects;
    private final Path underTheMount;

    ArchiveFolder(Path dir) throws IOException {
        link = dir.resolve("archive");
        objects = dir.resolve("archive-objects");
        underTheMount = Files.createDirectory(dir.resolve("archive-unmounted"));
        FolderStore.mark(objects);
        mount(true);
    }

    public ArchiveLocation location() {
        return ArchiveLocation.folder(link.toString());
    }

    FolderStore store() {
        return new FolderStore(link, "");
    }

    public void mount(boolean mounted) throws IOException {
        Path next = Files.createSymbolicLink(link.resolveSibling("archive.next"), mounted ? objects : underTheMount);
        Files.move(next, link, StandardCopyOption.ATOMIC_MOVE);
    }

    /** Every object, by name. Uploads that are under way come and go meanwhile. */
    public List<Path> objects() {
        return new FolderStore(objects, "").listAll("", "").stream().map(item -> item.name())
                .filter(name -> !name.equals(FolderStore.MARKER)).map(objects::resolve).toList();
    }
}
