package dev.hawser.archive.volume;

import dev.hawser.archive.pages.PageReader;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.Body;
import dev.hawser.protocol.log.ControlEntry;
import dev.hawser.protocol.log.Header;
import dev.hawser.protocol.log.RulingEntry;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive entries without their events: what their hashes are made of, their seals, and the control entries, removals and holds in full. Tokens are
 * checked, and neighbours passed over, with this alone.
 *
 * @param volumeEnd the last index of its volume
 */
public record ChainPage(long volumeEnd, List<Link> links) implements PageReader.Decoded {
    private static final int LINK_HEAP_BYTES = 300;

    /**
     * One entry.
     *
     * @param page the number of the {@link BodyPage} that has it, in its volume
     * @param body if it is in no such page
     * @param seal if it is the last of a stretch
     */
    public record Link(Header header, LogPosition position, Id128 owner, int page, @Nullable Body body,
            @Nullable Seal seal) {}

    /** What the first few bytes of a page say of its first entry. Nothing proves it. */
    public record Start(int shard, long index, long term) {
        /** Every page is longer. */
        public static final int MOST_BYTES = 80;

        public static Start read(WireReader in) {
            int shard = Shards.read(in);
            var _ = in.number();
            long index = in.number();
            var _ = Hash.read(in);
            var _ = in.smallNumber();
            return new Start(shard, index, in.number());
        }
    }

    public static PageReader.Kind<ChainPage> kind(Hash cluster) {
        return new PageReader.Kind<>(ChainPage.class, page -> read(cluster, new WireReader(page)));
    }

    /** Of all the pages of an object. */
    public static List<Link> links(Hash cluster, byte[] object) {
        List<Link> links = new ArrayList<>();
        for (WireReader in = new WireReader(object); in.hasMore();) {
            links.addAll(read(cluster, in).links());
        }
        return links;
    }

    /** Takes the next page of an object, and computes its entries' hashes. */
    public static ChainPage read(Hash cluster, WireReader in) {
        int shard = Shards.read(in);
        long volumeEnd = in.number();
        long index = in.number();
        Hash previous = Hash.read(in);
        List<Id128> owners = new ArrayList<>(List.of(Id128.ZERO));
        List<Link> links = new ArrayList<>();
        for (int count = in.smallNumber(); count > 0; count = in.smallNumber()) {
            WireReader.require(count <= SealedBatch.MAX_ENTRIES && links.size() <= SealedBatch.MAX_ENTRIES,
                    "a page is too long");
            long term = in.number();
            Seal seal = Seal.read(in);
            for (long end = index + count; index < end; index++) {
                int known = in.smallNumber();
                WireReader.require(known <= owners.size(), "an owner is not known");
                if (known == owners.size()) {
                    owners.add(Id128.read(in));
                }
                Body body = known == 0 ? Body.read(in) : null;
                WireReader.require(body == null || holds(body), "a chain holds events");
                Id128 owner = body == null ? owners.get(known) : body.owner();
                Header header = new Header(shard, term, index, previous, Header.ownerTag(owner, index),
                        body == null ? Hash.read(in) : body.digest());
                links.add(new Link(header, header.position(cluster), owner, body == null ? in.smallNumber() : -1, body,
                        index == end - 1 ? seal : null));
                previous = links.getLast().position.hash();
            }
        }
        WireReader.require(!links.isEmpty(), "a page has no entry");
        return new ChainPage(volumeEnd, links);
    }

    static boolean holds(Body body) {
        return body instanceof ControlEntry || body instanceof RulingEntry;
    }

    public long firstIndex() {
        return links.getFirst().position.index();
    }

    public boolean has(long index) {
        return index >= firstIndex() && index - firstIndex() < links.size();
    }

    public Link link(long index) {
        return links.get((int) (index - firstIndex()));
    }

    /** From an entry that it has to its own end. */
    public List<Link> from(long index) {
        return links.subList((int) (index - firstIndex()), links.size());
    }

    /** The stretch that holds an entry. */
    public List<Link> stretch(long index) {
        int first = (int) (index - firstIndex());
        int last = first;
        while (first > 0 && links.get(first - 1).seal == null) {
            first--;
        }
        while (links.get(last).seal == null) {
            last++;
        }
        return links.subList(first, last + 1);
    }

    @Override
    public int heapBytes() {
        return links.stream().mapToInt(link -> LINK_HEAP_BYTES + (link.seal == null ? 0 : SealedBatch.OVERHEAD_WEIGHT)
                + (link.body == null ? 0 : link.body.weight())).sum();
    }

    /** Writes a volume's chain, as pages of whole stretches. */
    static final class Writer {
        private static final int PAGE_BYTES = 16 << 10;

        private final WireWriter out;
        private final long volumeEnd;
        private final Map<Id128, Integer> owners = new HashMap<>();
        /** -1 before the first. */
        private int pageStart = -1;

        Writer(WireWriter out, long volumeEnd) {
            this.out = out;
            this.volumeEnd = volumeEnd;
        }

        /** So many entries must be added next. */
        void beginStretch(Header first, int count, Seal seal) {
            if (pageStart < 0 || out.size() - pageStart >= PAGE_BYTES) {
                endPage();
                pageStart = out.size();
                owners.clear();
                first.previous().write(Shards.write(first.shard(), out).number(volumeEnd).number(first.index()));
            }
            seal.write(out.number(count).number(first.term()));
        }

        void add(Body body) {
            body.write(out.number(0));
        }

        void add(Id128 owner, Hash bodyDigest, int page) {
            Integer known = owners.putIfAbsent(owner, owners.size() + 1);
            bodyDigest.write(known == null ? owner.write(out.number(owners.size())) : out.number(known)).number(page);
        }

        void endPage() {
            if (pageStart >= 0) {
                out.number(0);
            }
        }
    }
}
