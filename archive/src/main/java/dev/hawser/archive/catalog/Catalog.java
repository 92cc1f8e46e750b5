package dev.hawser.archive.catalog;

import dev.hawser.archive.store.Content;
import dev.hawser.archive.store.ObjectStore;
import dev.hawser.archive.store.StoreException;
import dev.hawser.directory.Directory;
import dev.hawser.peer.message.Delta;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Sha256;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.quorum.ArchiveCertificate;
import dev.hawser.protocol.quorum.RecoveryRecord;
import dev.hawser.wire.MalformedException;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The objects by which a restore finds everything else: one era's genesis, directory, certificates and recoveries. They prove
 * themselves, so their names only say where to look first. Every call may wait, and throw {@link StoreException}.
 *
 * @param era its first term, or 0 for a cluster that was never restored
 */
public record Catalog(ObjectStore store, long era) {
    /** An object of the directory, and the indexes that its name says it holds. */
    public record Part(ObjectStore.Item item, long first, long last) {
        public String mark() {
            return markAfter(item, 2);
        }
    }

    private static final String GENESIS = "genesis/";
    private static final String ERAS = "eras/";
    private static final HexFormat HEX = HexFormat.of();
    private static final String NUMBER = "[0-3][0-9a-f]{15}";
    private static final int DIGITS = 16;
    private static final int MAX_BYTES = 64 << 20;
    private static final String OF_DIRECTORY = "directory";
    private static final Pattern RECOVERY = Pattern.compile("(" + OF_DIRECTORY + "|[0-9]{1,9})/([0-9a-f]{16})-[^/]*");

    /** Each era that has its genesis here, oldest first. That is stored after all else that begins an era. */
    public static List<Catalog> all(ObjectStore store) {
        return store.listAll(GENESIS, "").stream().filter(item -> item.name().matches(GENESIS + NUMBER + "-.*"))
                .map(item -> new Catalog(store, number(item, GENESIS.length()))).distinct().toList();
    }

    /** Each era of which there is any object, oldest first. Without a genesis, it has lost that, or its restore was interrupted. */
    public static List<Catalog> begun(ObjectStore store) {
        SortedSet<Long> eras = all(store).stream().map(Catalog::era).collect(Collectors.toCollection(TreeSet::new));
        String after = "";
        for (List<ObjectStore.Item> page = store.list(ERAS, after); !page.isEmpty(); page = store.list(ERAS, after)) {
            ObjectStore.Item first = page.getFirst();
            if (first.name().compareTo(after) <= 0) {
                throw StoreException.wrong("listing", "it is out of order");
            }
            after = first.name();
            if (after.matches(ERAS + NUMBER + "/.*")) {
                eras.add(number(first, ERAS.length()));
                // This sorts just after all that the folder holds.
                after = after.substring(0, ERAS.length() + DIGITS) + "0";
            }
        }
        return eras.stream().map(era -> new Catalog(store, era)).toList();
    }

    private static long number(ObjectStore.Item item, int at) {
        return HexFormat.fromHexDigitsToLong(item.name(), at, at + DIGITS);
    }

    public String name() {
        return HEX.toHexDigits(era);
    }

    /** A restore finds everything by listing, so a store that cannot list this era, such as an empty mount point, is of no use. */
    public void requireListed() {
        if (!all(store).contains(this)) {
            throw StoreException.wrong("listing", "it lacks the genesis, so nothing could be restored");
        }
    }

    /** The whole of a listed object, unchecked. */
    public byte[] read(ObjectStore.Item item) {
        if (item.size() < 0 || item.size() > MAX_BYTES) {
            throw StoreException.wrong(item.name(), "it is too large");
        }
        return store.get(item.name(), 0, (int) item.size());
    }

    public void putGenesis(byte[] genesis, RandomGenerator random) {
        settle(GENESIS + name(), genesis, random);
    }

    /** Every era's copies, since all are the same. */
    public List<ObjectStore.Item> genesisCopies() {
        return store.listAll(GENESIS, "");
    }

    /** {@code deltas} are encoded, and together reach from {@code first} to {@code last}. */
    public void putDirectory(long first, long last, List<byte[]> deltas, RandomGenerator random) {
        settle(directoryFolder() + HEX.toHexDigits(first) + "-" + HEX.toHexDigits(last),
                packed(deltas), random);
    }

    private static byte[] packed(List<byte[]> deltas) {
        return new WireWriter().list(deltas, (delta, out) -> out.bytes(delta)).toBytes();
    }

    /** Throws {@link StoreException} unless the object is what its name says. A directory checks each delta as it takes it. */
    public List<Delta> deltas(Part part, Hash cluster) {
        return Fetch.checked(this, part.item(), bytes -> decode(part, bytes, cluster));
    }

    /** The same for some small objects, which are fetched together. It gives none if any fails: read them one by one then. */
    Map<Part, List<Delta>> deltas(List<Part> parts, Hash cluster) {
        try {
            Iterator<byte[]> read = store.getAll(parts.stream()
                    .map(part -> new ObjectStore.Part(part.item.name(), 0, (int) part.item.size())).toList())
                    .iterator();
            Map<Part, List<Delta>> all = new HashMap<>();
            parts.forEach(part -> all.put(part, decode(part, read.next(), cluster)));
            return all;
        } catch (StoreException | MalformedException _) {
            return Map.of();
        }
    }

    private static List<Delta> decode(Part part, byte[] bytes, Hash cluster) {
        List<byte[]> encoded = WireReader.whole(bytes, in -> in.list(Integer.MAX_VALUE, WireReader::bytes));
        WireReader.require(mark(encoded).equals(part.mark()), "it is not what its name says");
        return encoded.stream().map(each -> WireReader.whole(each, in -> Delta.read(cluster, in))).toList();
    }

    /** Of the directory's object that holds these. */
    public static String mark(List<byte[]> deltas) {
        return mark(packed(deltas));
    }

    /** The part of an object's name that follows from its bytes. Its copies have the same. */
    public static String mark(byte[] bytes) {
        return HEX.toHexDigits(Sha256.of(Sha256.scratch(), bytes).a());
    }

    public static String mark(ObjectStore.Item certificate) {
        return markAfter(certificate, 1);
    }

    private static String markAfter(ObjectStore.Item item, int numbers) {
        return item.name().substring(item.name().lastIndexOf('/') + 1).split("-", -1)[numbers];
    }

    /** What the restore that began this era saw of the one before. */
    public void putParting(byte[] parting, RandomGenerator random) {
        settle(partingFolder() + "seen", parting, random);
    }

    public List<ObjectStore.Item> partings() {
        return store.listAll(partingFolder(), "");
    }

    private String partingFolder() {
        return ERAS + name() + "/parting/";
    }

    /** Says that an order has moved the archive from this place, which has the directory only through that version. */
    public void putFarewell(long version, Id128 order, RandomGenerator random) {
        settle(farewellFolder() + HEX.toHexDigits(version), bytesOf(order), random);
    }

    /** For the new place. A copy of the old one brings that farewell here, and a copy of this one would take it back, and this with it. */
    public void putArrival(Id128 order, RandomGenerator random) {
        settle(arrivalFolder() + "order", bytesOf(order), random);
    }

    /** Whether a name says that the archive has left this place, or one that this is a copy of, after a version. It proves nothing. */
    public boolean mayHaveBeenLeftAfter(long version) {
        return farewells(version + 1).findAny().isPresent();
    }

    /** Whether the directory here ends where its last move took the archive away, and this is no copy of the new place. */
    public boolean endsAtAFarewell(Directory archived) {
        Id128 order = archived.archiveOrder();
        return order != null && farewells(archived.version()).anyMatch(mark(bytesOf(order))::equals);
    }

    /** The marks of those from a version on that no arrival withdraws. */
    private Stream<String> farewells(long version) {
        String folder = farewellFolder();
        return store.stream(folder, folder + HEX.toHexDigits(version))
                .filter(item -> item.name().matches(folder + NUMBER + "-[^/]*")).map(Catalog::mark)
                .filter(mark -> store.stream(arrivalFolder(), "")
                        .noneMatch(item -> item.name().startsWith(arrivalFolder() + "order-" + mark)));
    }

    private static byte[] bytesOf(Id128 order) {
        return order.write(new WireWriter()).toBytes();
    }

    private String arrivalFolder() {
        return ERAS + name() + "/arrived/";
    }

    private String farewellFolder() {
        return ERAS + name() + "/left/";
    }

    /** By first index. They may overlap. */
    public List<Part> directory() {
        return directoryFrom("").toList();
    }

    /** Those that go past an index, but for a long one that begins well before it. Pages are fetched as they are needed. */
    public Stream<Part> directoryAfter(long index) {
        return directoryFrom(directoryFolder() + HEX.toHexDigits(Math.max(0, index - DirectoryPacks.PACK_INDEXES)))
                .filter(part -> part.last() > index);
    }

    private Stream<Part> directoryFrom(String name) {
        String folder = directoryFolder();
        return store.stream(folder, name)
                .filter(item -> item.name().matches(folder + NUMBER + "-" + NUMBER + "-[^/]*"))
                .map(item -> new Part(item, number(item, folder.length()), number(item, folder.length() + DIGITS + 1)));
    }

    private String directoryFolder() {
        return ERAS + name() + "/directory/";
    }

    public void put(ArchiveCertificate certificate, RandomGenerator random) {
        // A store lists only upwards, and a restore wants the newest of millions.
        settle(certificateFolder(certificate.statement().shard())
                + HEX.toHexDigits(WireReader.MAX_NUMBER - certificate.through()),
                certificate.write(new WireWriter()).toBytes(), random);
    }

    /** A shard's certificates, newest first. Pages are fetched as they are needed. */
    public Stream<ObjectStore.Item> certificates(int shard) {
        return certificates(shard, WireReader.MAX_NUMBER);
    }

    /** The same, from the newest that covers no more than this index. */
    public Stream<ObjectStore.Item> certificates(int shard, long through) {
        String folder = certificateFolder(shard);
        return store.stream(folder, folder + HEX.toHexDigits(WireReader.MAX_NUMBER - through))
                .filter(item -> item.name().matches(folder + NUMBER + "-[^/]*"));
    }

    /** The last index that a certificate's name says it covers. */
    public static long through(ObjectStore.Item certificate) {
        return WireReader.MAX_NUMBER - number(certificate, certificate.name().lastIndexOf('/') + 1);
    }

    private String certificateFolder(int shard) {
        return ERAS + name() + "/certificates/" + shard + "/";
    }

    public void put(RecoveryRecord recovery, RandomGenerator random) {
        settle(recoveryFolder(recovery.shard()) + RecoveryRecord.name(recovery.id()),
                recovery.write(new WireWriter()).toBytes(), random);
    }

    /** Those of every shard. */
    public List<RecoveryItem> recoveries() {
        return recoveriesIn(recoveryFolder());
    }

    public List<RecoveryItem> recoveries(int shard) {
        return recoveriesIn(recoveryFolder(shard));
    }

    private List<RecoveryItem> recoveriesIn(String folder) {
        List<RecoveryItem> found = new ArrayList<>();
        for (ObjectStore.Item item : store.listAll(folder, "")) {
            Matcher name = RECOVERY.matcher(item.name().substring(recoveryFolder().length()));
            if (name.matches()) {
                found.add(new RecoveryItem(item,
                        name.group(1).equals(OF_DIRECTORY) ? Shards.DIRECTORY : Integer.parseInt(name.group(1)),
                        name.group(2)));
            }
        }
        return found;
    }

    private String recoveryFolder() {
        return ERAS + name() + "/recoveries/";
    }

    private String recoveryFolder(int shard) {
        return recoveryFolder() + (shard == Shards.DIRECTORY ? OF_DIRECTORY : String.valueOf(shard)) + "/";
    }

    /**
     * Returns once the bytes have been read back. Many nodes settle the same bytes, and all but the first only read. A
     * name that holds anything else is spoilt for good, so the bytes then get another. The second is always the same, since
     * they are settled again and again.
     */
    private void settle(String stem, byte[] bytes, RandomGenerator random) {
        String name = stem + "-" + mark(bytes);
        if (!isStored(name, bytes) && !isStored(name + "-" + HEX.toHexDigits(0L), bytes)
                && !isStored(name + "-" + HEX.toHexDigits(random.nextLong()), bytes)) {
            throw StoreException.wrong(name, "it is not what was to be stored");
        }
    }

    private boolean isStored(String name, byte[] bytes) {
        try {
            return holds(name, bytes);
        } catch (StoreException absent) {
            if (absent.kind() != StoreException.Kind.MISSING) {
                throw absent;
            }
        }
        store.put(name, Content.of(bytes));
        return holds(name, bytes);
    }

    private boolean holds(String name, byte[] bytes) {
        try {
            return Arrays.equals(store.get(name, 0, bytes.length), bytes);
        } catch (StoreException failure) {
            if (failure.kind() != StoreException.Kind.WRONG) {
                throw failure;
            }
            return false;
        }
    }
}
