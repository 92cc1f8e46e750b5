package dev.hawser.protocol.log;

import dev.hawser.api.StoredEvent;
import dev.hawser.protocol.Invariant;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.List;
import java.util.stream.LongStream;

/** One entry of a shard's log. Its hash is never sent or taken on trust: it is computed from the content, here. */
public final class Entry {
    private final Header header;
    private final LogPosition position;
    private final Body body;

    public Entry(Hash cluster, int shard, long term, long index, Hash previous, Body body) {
        this.header = new Header(shard, term, index, previous, Header.ownerTag(body.owner(), index), body.digest());
        this.position = header.position(cluster);
        this.body = body;
    }

    private Entry(Entry whole, Body stripped) {
        header = whole.header;
        position = whole.position;
        body = stripped;
    }

    Entry with(Body stripped) {
        Invariant.check(stripped.digest().equals(header.bodyDigest()), "a stub has the digest of what it stands for");
        return new Entry(this, stripped);
    }

    public Header header() {
        return header;
    }

    public LogPosition position() {
        return position;
    }

    public Body body() {
        return body;
    }

    public int shard() {
        return header.shard();
    }

    public long term() {
        return position.term();
    }

    public long index() {
        return position.index();
    }

    public Hash hash() {
        return position.hash();
    }

    /** All its events that have not been removed, section by section, as a client sees them. */
    public List<StoredEvent> events() {
        return events(Coverage.NONE);
    }

    /** The same without those that some removals cover. */
    public List<StoredEvent> events(Coverage removals) {
        return body.sections().stream().filter(section -> !section.hasStubs()
                && removals.leaves(section.owner(), section.unsequenced().stream(), index()) == Remains.EVENTS)
                .flatMap(section -> LongStream.rangeClosed(section.firstVersion(), section.lastVersion())
                        .mapToObj(version -> section.stored(version, index())))
                .toList();
    }

    public boolean follows(LogPosition before) {
        return index() == before.index() + 1 && term() >= before.term() && header.previous().equals(before.hash());
    }

    public void write(WireWriter out) {
        body.write(writeLink(shard(), term(), index(), header.previous(), out));
    }

    /** Writes what comes before the body. */
    static WireWriter writeLink(int shard, long term, long index, Hash previous, WireWriter out) {
        return previous.write(Shards.write(shard, out).number(term).number(index));
    }

    /** Passes over what {@link #writeLink} wrote. */
    static WireReader skipLink(WireReader in) {
        Shards.read(in);
        in.number();
        in.number();
        in.skip(Hash.BYTES);
        return in;
    }

    /** Refuses a stub, as a replica's log and its peers must. */
    public static Entry read(Hash cluster, WireReader in) {
        Entry entry = readWithStubs(cluster, in);
        BodyLayout.requireWhole(entry.body.hasStubs());
        return entry;
    }

    /** For the archive and for exports. The caller must find a committed removal for each stub. */
    public static Entry readWithStubs(Hash cluster, WireReader in) {
        Entry entry = new Entry(cluster, Shards.read(in), in.number(), in.number(), Hash.read(in),
                Body.readWithStubs(in));
        WireReader.require(entry.term() >= 1 && entry.index() >= 1, "an entry's term and index count from 1");
        return entry;
    }
}
