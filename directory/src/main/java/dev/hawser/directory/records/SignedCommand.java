package dev.hawser.directory.records;

import dev.hawser.protocol.crypto.Domain;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Sha256;
import dev.hawser.protocol.crypto.SigningKey;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * An operator's changes, applied all or not at all. Every node checks the authority's signature for itself, so no node
 * and no bearer key can change the directory.
 *
 * @param id random; an order is applied once, however often it is sent
 * @param actor who ran it, on the word of whoever holds the authority's key
 */
public record SignedCommand(Id128 id, String actor, long timeMillis, List<Change> changes) {
    static final int MAX_CHANGES = 1 << 17;

    /** The record to submit to the directory's leader. */
    public byte[] sign(Hash cluster, int authority, SigningKey key) {
        WireWriter out = new WireWriter();
        id.write(out).string(actor).number(timeMillis).list(changes, Change::write);
        byte[] body = out.toBytes();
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
                .collect(Collectors.groupingBy(Change::getClass, LinkedHashMap::new, Collectors.toList()));
        return kinds.values().stream()
                .map(same -> same.getFirst().summary() + (same.size() > 1 ? " and " + (same.size() - 1) + " more" : ""))
                .collect(Collectors.joining("; "));
    }
}
