package dev.hawser.directory.records;

import dev.hawser.api.Key;
import dev.hawser.protocol.crypto.Domain;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Sha256;
import dev.hawser.protocol.crypto.SigningKey;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * An operator's changes, applied all or not at all. Every node checks the signatures for itself, so no node can
 * change the directory, and no key but a provisioner's.
 *
 * @param id random; an order is applied once, however often it is sent
 * @param actor who ran it, on the word of whoever holds the authority's key. From the second level it is not shown.
 * @param timeMillis when it was given, as the signer says, or 0 if it never expires
 */
public record SignedCommand(Id128 id, String actor, long timeMillis, List<Change> changes) {
    static final int MAX_CHANGES = 1 << 17;
    /** A node that has said no to an order still holds it. */
    public static final Duration GOOD_FOR = Duration.ofMinutes(10);

    /** Whether it is too old for an entry of this time. */
    public boolean hasExpired(long entryMillis) {
        return timeMillis != 0 && entryMillis - timeMillis > GOOD_FOR.toMillis();
    }

    /** Whether it is dated so far after an entry of this time that it would outlast its minutes. */
    public boolean isPostdated(long entryMillis) {
        return timeMillis - entryMillis > GOOD_FOR.toMillis();
    }

    public SignedCommand datedAt(long millis) {
        return new SignedCommand(id, actor, millis, changes);
    }

    /** With this {@link Change.AsOf}, in place of any that it has. */
    public SignedCommand asOf(LogPosition seen) {
        return new SignedCommand(id, actor, timeMillis, Stream.<Change>concat(Stream.of(new Change.AsOf(seen)),
                changes.stream().filter(change -> !(change instanceof Change.AsOf))).toList());
    }

    /** What takes this order's place once it has been refused as out of date. Its id follows from this one's, so a repeat is still applied once. */
    public SignedCommand renewedAt(long millis) {
        return new SignedCommand(new Id128(id.high(), id.low() + 1), actor, millis, changes);
    }

    /** The id of the order that this one renews, if it renews any. */
    public Id128 idBeforeRenewal() {
        return new Id128(id.high(), id.low() - 1);
    }

    /** The record to submit to the directory's leader, in the name of an admin credential. It needs the second level. */
    public byte[] sign(Hash cluster, Key admin, int authority, SigningKey key) {
        byte[] body = body();
        Hash digest = DirectoryRecord.NamedOrder.digest(cluster, admin.name(), authority, body);
        return new DirectoryRecord.NamedOrder(admin.name(), body, SigningKey.fromSeed(admin.seed()).sign(digest),
                new DirectoryRecord.NamedOrder.Countersignature(authority, key.sign(digest))).encode();
    }

    /** The same for a provisioner, whose order's id must begin with its credential's. */
    public byte[] sign(Hash cluster, Key provisioner) {
        byte[] body = body();
        Hash digest = DirectoryRecord.NamedOrder.digest(cluster, provisioner.name(), null, body);
        return new DirectoryRecord.NamedOrder(provisioner.name(), body,
                SigningKey.fromSeed(provisioner.seed()).sign(digest), null).encode();
    }

    private byte[] body() {
        return id.write(new WireWriter()).string(actor).number(timeMillis).list(changes, Change::write).toBytes();
    }

    /** The same with no credential: for the first level, and for an operator who is locked out. */
    public byte[] sign(Hash cluster, int authority, SigningKey key) {
        byte[] body = body();
        return new DirectoryRecord.Ordered(authority, body, key.sign(digest(cluster, authority, body))).encode();
    }

    public static Hash digest(Hash cluster, int authority, byte[] body) {
        return Sha256.of(cluster.write(Domain.ORDER.begin()).number(authority), body);
    }

    public static SignedCommand read(WireReader in) {
        return new SignedCommand(Id128.read(in), in.string(), in.number(), in.list(MAX_CHANGES, Change::read));
    }

    /** The first change of each kind, and how many more there are of it. */
    public String summary() {
        Map<Class<?>, List<Change>> kinds = changes.stream()
                .filter(change -> !(change instanceof Change.Premise || change instanceof Change.AsOf))
                .collect(Collectors.groupingBy(Change::getClass, LinkedHashMap::new, Collectors.toList()));
        return kinds.values().stream()
                .map(same -> same.getFirst().summary() + (same.size() > 1 ? " and " + (same.size() - 1) + " more" : ""))
                .collect(Collectors.joining("; "));
    }
}
