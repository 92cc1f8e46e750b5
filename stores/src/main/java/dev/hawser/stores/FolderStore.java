package dev.hawser.stores;

import dev.hawser.archive.store.Content;
import dev.hawser.archive.store.ObjectStore;
import dev.hawser.archive.store.Shredder;
import dev.hawser.archive.store.StoreException;
import dev.hawser.archive.store.StoreException.Kind;
import dev.hawser.files.OwnerOnly;
import dev.hawser.files.Syncs;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.AccessDeniedException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.TimeUnit;

/**
 * Objects as files in a folder, which is usually a shared mount. The folder holds a marker, so that the empty folder
 * under a lost mount is taken neither for an empty archive nor for a place to write.
 */
public final class FolderStore implements ObjectStore, Shredder {
    public static final String MARKER = "hawser-archive";
    private static final byte[] MARKER_TEXT = """
            This folder is a Hawser archive. It may hold the only copy of old events: change nothing in it.
            """.getBytes(StandardCharsets.UTF_8);
    /** Listings leave out names that begin so: uploads under way, and a file server's own folders. */
    private static final String HIDDEN = ".";
    private static final String PARTIAL = ".partial";
    private static final int COPY_BYTES = 1 << 17;
    /** Each item of a listing may take a round trip to a file server, and most callers want only the first few. */
    private static final int FEWEST_ITEMS = 100;
    /** Every page reads its folder's names again, so a long folder is listed in about so many. */
    private static final int PAGES_A_FOLDER = 16;
    private static final long PAGE_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final Path root;
    private final Path objects;

    /** Keeps its objects in a folder under the root. It touches nothing until it is used. */
    public FolderStore(Path root, String under) {
        this.root = root.toAbsolutePath().normalize();
        objects = this.root.resolve(under);
    }

    /** Makes the folder an archive. Only an operator's command may: a node cannot tell whether it is mounted. */
    public static void mark(Path root) {
        FolderStore store = new FolderStore(root, "");
        try {
            if (!Files.isDirectory(store.root)) {
                OwnerOnly.createFolders(store.root);
            }
            store.write(store.root.resolve(MARKER), Content.of(MARKER_TEXT));
            Syncs.syncParents(store.root);
        } catch (IOException e) {
            throw store.failure("make", e);
        }
    }

    @Override
    public void put(String name, Content content) {
        requireMounted();
        try {
            write(path(name), content);
        } catch (IOException e) {
            throw failure("write " + name + " to", e);
        }
        requireMounted();
    }

    private void write(Path file, Content content) throws IOException {
        Path folder = file.resolveSibling(".").normalize();
        if (!Files.exists(file)) {
            createFolders(folder);
            Path partial = folder.resolve(HIDDEN + UUID.randomUUID() + PARTIAL);
            try {
                copy(content, partial);
                handOver(partial);
                // The copy may have hung for hours, and a move replaces.
                if (!Files.exists(file)) {
                    Files.move(partial, file, StandardCopyOption.ATOMIC_MOVE);
                }
            } finally {
                Files.deleteIfExists(partial);
            }
        }
        // Also for a file or folder that was there: whoever made it may have stopped before syncing.
        for (Path each = folder; each != null && each.startsWith(root); each = each.getParent()) {
            Syncs.sync(each);
        }
    }

    private static void createFolders(Path folder) throws IOException {
        if (!Files.isDirectory(folder)) {
            createFolders(Objects.requireNonNull(folder.getParent()));
            handOver(Files.createDirectories(folder));
        }
    }

    /** What an operator makes, as root or as one of a group, must be as open to the nodes' user as the folder that it is in. */
    private static void handOver(Path made) throws IOException {
        PosixFileAttributeView view = Files.getFileAttributeView(made, PosixFileAttributeView.class,
                LinkOption.NOFOLLOW_LINKS);
        PosixFileAttributes own = view.readAttributes();
        PosixFileAttributes folder = Files.readAttributes(made.resolveSibling("."), PosixFileAttributes.class);
        if (!own.owner().equals(folder.owner()) || own.owner().getName().equals("root")) {
            try {
                view.setGroup(folder.group());
                Files.setAttribute(made, "unix:mode", mode(made.resolveSibling("."), own.isDirectory()),
                        LinkOption.NOFOLLOW_LINKS);
                view.setOwner(folder.owner());
            } catch (FileSystemException notPermitted) {
                // Only root can give a file away, and some mounts have no owners.
            }
        }
    }

    /** A folder's mode; or for a file in it, the same readers and no writer but its owner. */
    private static int mode(Path folder, boolean forFolder) throws IOException {
        return (int) Files.getAttribute(folder, "unix:mode") & (forFolder ? 07777 : 0644);
    }

    private static void copy(Content content, Path to) throws IOException {
        try (InputStream in = content.open();
                FileChannel file = FileChannel.open(to, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
            byte[] buffer = new byte[(int) Math.min(COPY_BYTES, content.size() + 1)];
            for (int count; (count = in.readNBytes(buffer, 0, buffer.length)) > 0;) {
                Channels.newOutputStream(file).write(buffer, 0, count);
            }
            if (file.size() != content.size()) {
                throw new IOException("the upload has " + file.size() + " of its " + content.size() + " bytes");
            }
            file.force(true);
        }
    }

    @Override
    public byte[] get(String name, long offset, int length) {
        byte[] bytes = new byte[length];
        get(new Part(name, offset, length), bytes, 0);
        return bytes;
    }

    @Override
    public void get(Part part, byte[] into, int from) {
        String name = part.name();
        int length = part.length();
        try (InputStream in = open(name, part.offset())) {
            if (in.readNBytes(into, from, length) < length) {
                throw StoreException.tooShort(name);
            }
        } catch (IOException e) {
            throw failure("read " + name + " from", e);
        }
    }

    @Override
    public InputStream open(String name, long offset) {
        try {
            return new Reading(Channels.newInputStream(FileChannel.open(path(name)).position(offset)));
        } catch (NoSuchFileException e) {
            requireMounted();
            throw StoreException.missing(name);
        } catch (IOException e) {
            throw failure("read " + name + " from", e);
        }
    }

    /** Closes only between reads. A channel that is closed under a hung read queues 20 signals a second, for as long as it hangs. */
    private static final class Reading extends FilterInputStream {
        Reading(InputStream in) {
            super(in);
        }

        @Override
        public synchronized int read(byte[] into, int from, int length) throws IOException {
            StandIn.requireAwaited();
            return in.read(into, from, length);
        }

        @Override
        public synchronized void close() throws IOException {
            in.close();
        }
    }

    @Override
    public List<Item> list(String folder, String after) {
        return list(folder, after, false);
    }

    private List<Item> list(String folder, String after, boolean withHiddenFiles) {
        List<Item> items = new ArrayList<>();
        try {
            collect(folder, after, withHiddenFiles, items);
        } catch (IOException e) {
            throw failure("list", e);
        } catch (DirectoryIteratorException e) {
            throw failure("list", Objects.requireNonNull(e.getCause()));
        }
        requireMounted();
        return items;
    }

    /** A folder's name sorts before all that it holds, so taking the least name each time gives the files in order. */
    private void collect(String folder, String after, boolean withHiddenFiles, List<Item> items) throws IOException {
        Queue<String> due = new PriorityQueue<>();
        long names = readNames(folder, after, withHiddenFiles, due);
        long began = System.nanoTime();
        while (!due.isEmpty() && items.size() < Math.max(FEWEST_ITEMS, names / PAGES_A_FOLDER)
                && (items.isEmpty() || System.nanoTime() - began < PAGE_NANOS)) {
            StandIn.requireAwaited();
            String name = due.remove();
            BasicFileAttributes file;
            try {
                file = Files.readAttributes(path(name), BasicFileAttributes.class);
            } catch (NoSuchFileException deletedMeanwhile) {
                continue;
            }
            if (file.isDirectory()) {
                names += readNames(name + "/", after, withHiddenFiles, due);
            } else if (name.compareTo(after) > 0) {
                items.add(new Item(name, file.size()));
            }
        }
    }

    /** Adds a folder's names that may be or hold something after {@code after}, and returns how many it has in all. */
    private long readNames(String folder, String after, boolean withHiddenFiles, Queue<String> due) throws IOException {
        if (!Files.isDirectory(path(folder)) && Files.notExists(path(folder))) {
            return 0;
        }
        long names = 0;
        try (DirectoryStream<Path> children = Files.newDirectoryStream(path(folder))) {
            for (Path child : children) {
                String name = folder + child.getFileName();
                boolean passed = (name + "/").compareTo(after) < 0 && !after.startsWith(name + "/");
                if (!passed && (withHiddenFiles || !name.startsWith(HIDDEN, folder.length()))) {
                    due.add(name);
                }
                names++;
            }
        }
        return names;
    }

    @Override
    public Shredder.Page page(String folder, List<String> from) {
        return Shredder.Page.of(list(folder, from.isEmpty() ? "" : from.getFirst(), true));
    }

    @Override
    public void delete(Shredder.Copy copy) {
        try {
            Files.deleteIfExists(path(copy.name()));
            Syncs.sync(path(copy.name() + "/.."));
        } catch (IOException e) {
            throw failure("delete " + copy.name() + " from", e);
        }
        requireMounted();
    }

    private Path path(String name) {
        Path path = objects.resolve(name).normalize();
        if (!path.startsWith(objects)) {
            throw new IllegalArgumentException("an object's name leads out of the archive: " + name);
        }
        return path;
    }

    private void requireMounted() {
        try {
            Files.size(root.resolve(MARKER));
        } catch (NoSuchFileException e) {
            throw new StoreException(Kind.UNAVAILABLE,
                    "the folder " + root + " has no file `" + MARKER + "`: it is not mounted, or is not an archive");
        } catch (IOException e) {
            throw failure("open", e);
        }
    }

    private StoreException failure(String verb, IOException cause) {
        boolean denied = cause instanceof AccessDeniedException;
        String reason = denied ? "permission denied for " + cause.getMessage() : String.valueOf(cause.getMessage());
        return new StoreException(denied ? Kind.DENIED : Kind.UNAVAILABLE,
                "cannot " + verb + " the archive " + root + ": " + reason, cause);
    }

    @Override
    public String toString() {
        return root.toString();
    }
}
