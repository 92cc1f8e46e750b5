package dev.hawser.storage;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.EventBatch;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.protocol.quorum.HardState;
import dev.hawser.storage.catalog.Manifest;
import dev.hawser.storage.disk.Checksums;
import dev.hawser.storage.disk.Disk;
import dev.hawser.storage.disk.FileDisk;
import dev.hawser.storage.disk.SimulatedDisk;
import dev.hawser.storage.disk.WholeFiles;
import dev.hawser.storage.impl.LogStore;
import dev.hawser.storage.recovery.FolderScan;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Real files and real threads. */
@Timeout(120)
class FileStoreTest {
    private static final StoreSettings SMALL = new StoreSettings(64 << 10, 16 << 10, 64 << 10, 256 << 10, 128, 3,
            1 << 20, 1 << 20, 256 << 10, 2, 4, Long.SIZE);

    @TempDir
    Path folder;
    private final ExecutorService pool = Executors.newFixedThreadPool(2);
    private final Semaphore progress = new Semaphore(0);
    private final Batches batches = new Batches(1);

    @AfterEach
    void stopPool() {
        pool.close();
    }

    private Store open(Disk disk, Hash cluster, int node) throws IOException {
        return LogStore.open(disk, cluster, node, SMALL, new StoreHost(pool, pool, progress::release));
    }

    private Store open() throws IOException {
        return open(FileDisk.open(folder), Batches.CLUSTER, 1);
    }

    private void sync(Store store) {
        for (long ticket = store.flush(); store.synced() < ticket;) {
            assertEquals("", store.trouble());
            progress.acquireUninterruptibly();
        }
    }

    private void fill(Store store, int entries) {
        LogPosition last = Batches.origin(0);
        store.save(0, HardState.FOUNDING);
        for (int index = 1; index <= entries; index++) {
            SealedBatch batch = batches.next(0, last, index % 500 == 0 ? 1 << 20 : 500);
            last = batch.last().position();
            store.append(batch);
            store.commit(0, index);
            if (index % 50 == 0) {
                store.tick();
                sync(store);
            }
        }
    }

    private static void assertRefused(String expected, Executable opening) {
        String message = assertThrows(IOException.class, opening).getMessage();
        assertTrue(message.contains(expected), message);
    }

    @Test
    void aReaderThatSeesAHeadFindsAllBehindItWhileFilesAreWrittenAndMerged() throws IOException {
        Id128 stream = Batches.streamKey("s");
        try (Store store = open()) {
            AtomicBoolean writing = new AtomicBoolean(true);
            List<CompletableFuture<Void>> readers = IntStream.range(0, 2).mapToObj(SplittableRandom::new)
                    .map(random -> CompletableFuture.runAsync(() -> {
                        for (long newest = 0; writing.get();) {
                            Store.Head head = store.head(0, stream);
                            assertTrue(head.version() >= newest);
                            newest = head.version();
                            long version = Math.max(0, newest - (random.nextBoolean() ? 0 : random.nextLong(2000)));
                            assertEquals(version, store.findVersion(0, stream, version));
                            if (version > 0) {
                                EventBatch eventBatch = (EventBatch) store.entry(0, version).body();
                                assertEquals(version,
                                        store.findEvent(0, eventBatch.unsequenced().eventKeys().getFirst()));
                            }
                        }
                    }, task -> Thread.ofPlatform().start(task))).toList();
            try {
                fill(store, 10_000);
            } finally {
                writing.set(false);
            }
            readers.forEach(CompletableFuture::join);
        }
        try (Store store = open()) {
            assertEquals(10_000, store.takeRecovered().get(0).committed().index());
            assertEquals(new Store.Head(10_000, 10_000), store.head(0, stream));
        }
    }

    /** Cut in the middle of a page, a mapping reads as zeros to the end of that page, and faults beyond it. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1000})
    void indexFilesCutUnderTheirMappingsGiveNoWrongAnswerAndAreRebuilt(int keptBytes) throws IOException {
        Id128 stream = Batches.streamKey("s");
        try (Store store = open()) {
            fill(store, 400);
            while (!Files.exists(folder.resolve(Manifest.FILE))) {
                Thread.onSpinWait();
            }
        }
        // The store's threads wait, or a merge could replace files while they are being cut.
        CompletableFuture<Void> cut = new CompletableFuture<>();
        Executor afterCut = task -> {
            var _ = cut.thenRunAsync(task, pool);
        };
        try (Store store = LogStore.open(FileDisk.open(folder), Batches.CLUSTER, 1, SMALL,
                new StoreHost(afterCut, afterCut, progress::release))) {
            try (DirectoryStream<Path> indexes = Files.newDirectoryStream(folder, "index-*")) {
                for (Path index : indexes) {
                    try (FileChannel file = FileChannel.open(index, StandardOpenOption.WRITE)) {
                        file.truncate(keptBytes);
                    }
                }
            } finally {
                cut.complete(null);
            }
            assertThrows(DamagedException.class, () -> IntStream.rangeClosed(1, 400)
                    .forEach(version -> assertEquals(version, store.findVersion(0, stream, version))));
            assertTrue(store.needsReopening(), store.trouble());
        }
        try (Store store = open()) {
            IntStream.rangeClosed(1, 400)
                    .forEach(version -> assertEquals(version, store.findVersion(0, stream, version)));
        }
    }

    @Test
    void writesDoNotWaitForAStalledDisk() throws IOException {
        SimulatedDisk disk = new SimulatedDisk(1);
        try (Store store = open(disk.mount(), Batches.CLUSTER, 1)) {
            disk.stallSyncs(true);
            LogPosition last = Batches.origin(0);
            for (int index = 1; index <= 500; index++) {
                SealedBatch batch = batches.next(0, last, 1000);
                last = batch.last().position();
                store.append(batch);
                store.commit(0, index);
                store.flush();
            }
            assertEquals(0, store.synced());
            assertNotNull(store.entry(0, 1));
            disk.stallSyncs(false);
            sync(store);
        }
    }

    @Test
    void partsOfAColdFileAreReadWholeAndFollowItsName() throws IOException {
        byte[] content = new byte[1 << 20];
        new SplittableRandom(1).nextBytes(content);
        try (Disk disk = FileDisk.open(folder)) {
            try (Disk.Output out = disk.open("file", Disk.Access.DIRECT)) {
                out.write(0, disk.allocate(content.length).put(0, content));
            }
            for (int at = 0; at < content.length; at += 3000) {
                assertArrayEquals(Arrays.copyOfRange(content, at, at + 3000), disk.readPart("file", at, 3000));
            }
            WholeFiles.replace(disk, "file", new byte[]{7});
            assertArrayEquals(new byte[]{7, 0}, disk.readPart("file", 0, 2));
            disk.delete("file");
            assertThrows(NoSuchFileException.class, () -> disk.readPart("file", 0, 1));
        }
    }

    /** Parts that touch, share a block, lie far apart, and are more or larger than one request takes. */
    @Test
    void scatteredPartsAreReadTogether() throws IOException {
        SplittableRandom random = new SplittableRandom(2);
        byte[] content = new byte[8 << 20];
        random.nextBytes(content);
        try (Disk disk = FileDisk.open(folder)) {
            WholeFiles.replace(disk, "file", Arrays.copyOf(content, content.length - 5));
            for (int gap : new int[]{1, 5000, 40_000, 100_000}) {
                List<Disk.Part> parts = new ArrayList<>();
                ByteArrayOutputStream expected = new ByteArrayOutputStream();
                for (int at = random.nextInt(gap); at < content.length - 5; at += random.nextInt(gap)) {
                    int length = Math.min(content.length - 5 - at, random.nextInt(200) == 0 ? 700_000 : 2300);
                    parts.add(new Disk.Part(at, length, expected.size()));
                    expected.write(content, at, length);
                    at += length;
                }
                byte[] read = new byte[expected.size()];
                disk.readParts("file", parts, read);
                assertArrayEquals(expected.toByteArray(), read);
            }
            assertThrows(IOException.class, () -> disk.readParts("gone", List.of(new Disk.Part(0, 1, 0)), content));
        }
    }

    @Test
    void anInterruptedReaderDoesNotSpoilOtherReads() throws IOException {
        try (Store store = open()) {
            fill(store, 400);
            assertNotNull(store.entry(0, 1));
            Thread.currentThread().interrupt();
            assertNotNull(store.entry(0, 1));
            assertTrue(Thread.interrupted());
            assertNotNull(store.entry(0, 2));
        }
    }

    @Test
    void aFolderInUseIsRefusedByName() throws IOException {
        try (Store store = open()) {
            assertRefused(folder.toRealPath() + " is in use", this::open);
            assertRefused("is in use", () -> FileDisk.openForReading(folder));
            fill(store, 50);
        }
        open().close();
    }

    @Test
    void anotherNodesOrClustersFolderIsRefusedAndLeftAsItWas() throws IOException {
        open().close();
        assertRefused("belongs to node 1, and this is node 2", () -> open(FileDisk.open(folder), Batches.CLUSTER, 2));
        assertRefused("belongs to cluster " + Batches.CLUSTER, () -> open(FileDisk.open(folder), Hash.ZERO, 1));
        open().close();
    }

    @Test
    void aNewerFormatIsRefused() throws IOException {
        open().close();
        ByteBuffer anchor = ByteBuffer.wrap(Files.readAllBytes(folder.resolve("anchor")));
        anchor.putInt(8, 6).putInt(124, Checksums.crc(anchor, 0, 124));
        Files.write(folder.resolve("anchor"), anchor.array());
        assertRefused("is in format 6", this::open);
    }

    @Test
    void aMissingFolderOpensEmptyAndOtherFilesAreLeftAlone() throws IOException {
        Path data = folder.resolve("new folder/data");
        try (Store store = open(FileDisk.open(data), Batches.CLUSTER, 1)) {
            assertEquals(Map.of(), store.takeRecovered());
        }
        Files.writeString(data.resolve("genesis"), "kept");
        open(FileDisk.open(data), Batches.CLUSTER, 1).close();
        assertEquals("kept", Files.readString(data.resolve("genesis")));
    }

    @Test
    void anOfflineScanChangesNothing() throws IOException {
        try (Store store = open()) {
            fill(store, 600);
        }
        Map<Path, Integer> before = fingerprint();
        List<Long> indexes = new ArrayList<>();
        try (Disk disk = FileDisk.openForReading(folder)) {
            FolderScan scan = FolderScan.of(disk);
            assertEquals(Batches.CLUSTER, scan.cluster());
            scan.forEachBatch((batch, committed) -> indexes.add(committed ? batch.last().index() : -1));
        }
        assertEquals(IntStream.rangeClosed(1, 600).asLongStream().boxed().toList(), indexes);
        assertEquals(before, fingerprint());
    }

    private Map<Path, Integer> fingerprint() throws IOException {
        Map<Path, Integer> files = new TreeMap<>();
        try (Stream<Path> paths = Files.list(folder)) {
            for (Path path : paths.toList()) {
                files.put(path, Arrays.hashCode(Files.readAllBytes(path)));
            }
        }
        return files;
    }
}
