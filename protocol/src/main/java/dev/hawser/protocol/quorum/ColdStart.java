package dev.hawser.protocol.quorum;

import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.List;
import java.util.stream.Stream;

/**
 * A term that only restarted members elected. Their disks may all have been put back, and then another log has the same entries before
 * this one and others after it, with no recovery to tell the two apart.
 *
 * @param index of the term's first entry
 * @param name from the leader's incarnation id, so the shards that one process leads share it. It is not 0.
 */
public record ColdStart(long index, int name) {
    /** A log keeps only its latest. */
    public static final int MOST = 16;
    public static final int NAME_BITS = 20;

    /** The log's list once this election has opened a term after the configuration {@code before}. */
    public static List<ColdStart> after(List<ColdStart> earlier, Configuration before, ElectionCertificate proof) {
        Ballot ballot = proof.ballot();
        if (ballot.last().index() == 0 || proof.votes().stream()
                .anyMatch(vote -> before.seats(vote.seal().node(), vote.incarnation().incarnationId()))) {
            return earlier;
        }
        ColdStart start = new ColdStart(ballot.last().index() + 1,
                1 + Math.floorMod(ballot.candidateIncarnationId(), (1 << NAME_BITS) - 1));
        return Stream.concat(earlier.stream().skip(earlier.size() == MOST ? 1 : 0), Stream.of(start)).toList();
    }

    public void write(WireWriter out) {
        out.number(index).number(name);
    }

    public static ColdStart read(WireReader in) {
        ColdStart start = new ColdStart(in.number(), in.smallNumber());
        WireReader.require(start.index > 1 && start.name > 0 && start.name >> NAME_BITS == 0, "no such cold start");
        return start;
    }
}
