package dev.hawser.admin;

import dev.hawser.client.HawserClient;
import dev.hawser.client.HawserException;
import dev.hawser.protocol.log.Removal;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Some of a tenant's removals on one shard.
 *
 * @param next the stream's name to go on after, or null on the last page
 */
public record ErasurePage(List<Item> items, @Nullable String next) {
    public static final String OPERATION = "erasures";

    /** A removal, with the index and the time of its entry. */
    public record Item(long index, long timeMillis, Removal removal) {}

    /** All that were committed before the call, in the order of the log. It asks the members in turn until one answers. */
    public static List<Item> fetchAll(HawserClient client, String tenant, int shard, List<Integer> members) {
        List<Item> all = new ArrayList<>();
        Iterator<Integer> nodes = members.iterator();
        int node = nodes.next();
        for (String after = ""; after != null;) {
            try {
                ErasurePage page = WireReader.leading(
                        client.call(node, OPERATION,
                                new WireWriter().string(tenant).number(shard).string(after).toBytes()),
                        ErasurePage::read);
                all.addAll(page.items);
                after = page.next;
            } catch (HawserException refusal) {
                if (!refusal.code().isPassing() || !nodes.hasNext()) {
                    throw refusal;
                }
                node = nodes.next();
            }
        }
        all.sort(Comparator.comparingLong(Item::index));
        return all;
    }

    public byte[] encode() {
        return new WireWriter()
                .list(items, (item, out) -> item.removal.write(out.number(item.index).number(item.timeMillis)))
                .optional(next, (name, out) -> out.string(name)).toBytes();
    }

    private static ErasurePage read(WireReader in) {
        return new ErasurePage(
                in.list(Integer.MAX_VALUE, from -> new Item(from.number(), from.number(), Removal.read(from))),
                in.optional(WireReader::string));
    }
}
