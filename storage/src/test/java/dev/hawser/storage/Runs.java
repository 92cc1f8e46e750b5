package dev.hawser.storage;

import dev.hawser.api.Event;
import dev.hawser.protocol.crypto.Enrolment;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.crypto.Signer;
import dev.hawser.protocol.crypto.SigningKey;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.Position;
import dev.hawser.protocol.log.Batch;
import dev.hawser.protocol.log.Body;
import dev.hawser.protocol.log.Control;
import dev.hawser.protocol.log.Draft;
import dev.hawser.protocol.log.Entry;
import dev.hawser.protocol.log.Run;
import dev.hawser.protocol.quorum.Ballot;
import dev.hawser.protocol.quorum.Electorate;
import dev.hawser.protocol.quorum.Promise;
import dev.hawser.protocol.quorum.Roster;
import dev.hawser.protocol.quorum.TermProof;
import dev.hawser.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Builds runs that link. The store checks no signature, so their seals are any from two flushes. */
final class Runs {
    static final Hash CLUSTER = new Hash(1, 2, 3, 4);
    static final Id128 TENANT = new Id128(77, 78);
    private static final List<Seal> SEALS = Stream.concat(flush(1).stream(), flush(2).stream()).toList();

    private final SplittableRandom random;
    private long nextEventId;

    Runs(long seed) {
        random = new SplittableRandom(seed);
    }

    private static List<Seal> flush(int number) {
        SigningKey key = SigningKey.fromSeed(new byte[32]);
        Signer signer = new Signer(CLUSTER, Enrolment.issue(CLUSTER, key, 1, 1, key.publicKey()), key);
        return signer.seal(IntStream.range(0, 32).mapToObj(leaf -> new Hash(leaf, -number, -2, -3)).toList());
    }

    static Position origin(int shard) {
        return Position.origin(CLUSTER, shard);
    }

    static Id128 streamKey(String stream) {
        return Draft.streamKey(TENANT, stream);
    }

    static Promise promise(int shard, long term, int votedFor) {
        return new Promise(proof(shard, term), votedFor, false);
    }

    private static TermProof proof(int shard, long term) {
        return new TermProof(new Ballot(shard, term, true, 1, 1, origin(shard), new Electorate(0, 0)), List.of());
    }

    static Run control(int shard, long term, Position after) {
        return of(shard, term, after, List.of(new Control(Roster.founding(List.of(1, 2, 3)), 0, proof(shard, term))));
    }

    Batch batch(String stream, long firstVersion, int events, int bytes) {
        List<Event> list = new ArrayList<>();
        for (int i = 0; i < events; i++) {
            byte[] data = new byte[bytes];
            random.nextBytes(data);
            list.add(Event.binary("event-" + nextEventId++, "", data));
        }
        return new Batch(firstVersion, 0, new Draft(TENANT, "tenant", stream, Id128.random(random), list));
    }

    /** One event of the stream "s", whose versions are the shard's indexes. */
    Run next(int shard, Position after, int bytes) {
        return of(shard, Math.max(1, after.term()), after, List.of(batch("s", after.index() + 1, 1, bytes)));
    }

    static Run of(int shard, long term, Position after, List<? extends Body> bodies) {
        List<Entry> entries = new ArrayList<>();
        Position last = after;
        for (Body body : bodies) {
            entries.add(new Entry(CLUSTER, shard, term, last.index() + 1, last.hash(), body));
            last = entries.getLast().position();
        }
        return new Run(entries, SEALS.get(Math.floorMod(last.hash().a(), SEALS.size())));
    }

    static byte[] bytes(Run run) {
        WireWriter out = new WireWriter();
        run.write(out);
        return out.toBytes();
    }
}
