package dev.hawser.archive.volume;

import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.protocol.log.Coverage;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.Stubs;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The entries of a page, as a purge reads and writes them. One that it has changed is a {@link BodyPage} in either layout.
 *
 * @param seal if it stands for a stretch of a volume in log order
 */
public record PurgedPage(List<Entry> entries, @Nullable Seal seal) {
    public static PurgedPage read(Hash cluster, byte[] bytes) {
        return WireReader.whole(bytes, in -> {
            BodyPage page = BodyPage.read(bytes, in);
            return new PurgedPage(
                    IntStream.range(0, page.size()).mapToObj(at -> entry(cluster, page.reader(at))).toList(),
                    in.hasMore() ? Seal.read(in) : null);
        });
    }

    /** All that the reader has. */
    public static Entry entry(Hash cluster, WireReader in) {
        Entry entry = Entry.readWithStubs(cluster, in);
        WireReader.require(!in.hasMore(), "an entry has bytes after it");
        return entry;
    }

    /** Throws {@link MalformedException} unless it is the entry of the chain, and lacks only what has been removed. */
    public static void prove(Entry entry, LogPosition inChain, Coverage removals) {
        WireReader.require(entry.position().equals(inChain), "an entry is not that of its chain");
        WireReader.require(Stubs.areCovered(entry, removals), "it lacks events that no known removal covers");
    }

    public boolean hasExcess(Coverage removals) {
        return entries.stream().anyMatch(entry -> Stubs.hasExcess(entry, removals));
    }

    /** The stored form of what the removals leave of it. */
    public byte[] stripped(Coverage removals) {
        WireWriter out = new WireWriter();
        try (BodyPage.Writer page = new BodyPage.Writer()) {
            for (Entry entry : entries) {
                Stubs.strip(entry, removals).write(out.reset());
                page.add(out.array(), 0, out.size());
            }
            page.end(Id128.ZERO, out.reset());
        }
        if (seal != null) {
            seal.write(out);
        }
        return out.toBytes();
    }
}
