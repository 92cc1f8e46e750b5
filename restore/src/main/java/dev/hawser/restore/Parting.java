package dev.hawser.restore;

import dev.hawser.archive.catalog.Catalog;
import dev.hawser.archive.catalog.Fetch;
import dev.hawser.directory.Directory;
import dev.hawser.directory.topology.Era;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * What a restore saw of the era that it went on from. What it left behind there, with the operator's word, is then no
 * sign that the old cluster went on. It is not signed: a store that would forge it can as well hide that sign.
 *
 * @param certificates of shards 0, 1, 2 and so on
 * @param ordersLeft those of the directory's other histories
 */
public record Parting(List<Listing> certificates, List<Id128> ordersLeft) {
    void put(Catalog begun, RandomGenerator random) {
        begun.putParting(new WireWriter().list(certificates, Listing::write).list(ordersLeft, Id128::write).toBytes(),
                random);
    }

    /** Of an era in this directory. One that has none is taken to have seen nothing past its cuts. */
    static Parting of(Catalog begun, Era era, Directory directory) {
        return Fetch.patiently(begun::partings).stream()
                .map(item -> Fetch.unlessDamaged(() -> Fetch.checked(begun, item,
                        bytes -> WireReader.whole(bytes, in -> read(in, directory.shardCount()))), _ -> {}))
                .filter(Objects::nonNull).findFirst()
                .orElseGet(() -> new Parting(IntStream.range(0, directory.shardCount())
                        .mapToObj(shard -> new Listing(Long.MAX_VALUE, era.cut(shard).index(), 0)).toList(),
                        List.of()));
    }

    private static Parting read(WireReader in, int shards) {
        Parting parting = new Parting(in.list(shards, Listing::read), in.list(Integer.MAX_VALUE, Id128::read));
        WireReader.require(parting.certificates.size() == shards, "it is not of every shard");
        return parting;
    }

    /** Whether the older era has since gained a certificate, or an order that the newest directory lacks. */
    boolean wentOn(Catalog older, Directory newest) {
        return IntStream.range(0, certificates.size())
                .anyMatch(shard -> Listing.of(older, shard).hasMoreThan(certificates.get(shard)))
                || DirectoryBranches.read(older, newest.cluster()).stream()
                        .flatMap(branch -> branch.whileItHadMembers().audit().stream())
                        .anyMatch(line -> ArchivedDirectory.lacks(newest, line) && !ordersLeft.contains(line.order()));
    }
}
