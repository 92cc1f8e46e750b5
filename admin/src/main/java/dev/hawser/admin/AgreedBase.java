package dev.hawser.admin;

import dev.hawser.client.HawserException;
import dev.hawser.directory.DirectoryBase;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.wire.MalformedException;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Optional;

/** Fetches the base of the directory that a majority of its members have, for a new node's bundle. */
public final class AgreedBase {
    /** Bounds what a node that lies can make this hold. A longer base only means a slower first start. */
    private static final long MOST_BYTES = Math.min(1 << 30, Runtime.getRuntime().maxMemory() / 4);

    private AgreedBase() {}

    /** Empty if they agree on none, as in a young cluster, or just as they replace it. */
    public static Optional<byte[]> fetch(Evidence evidence) {
        AdminClient calls = evidence.calls;
        DirectoryQuorum quorum = calls.quorum();
        Map<Integer, Optional<Hash>> digests = Calls.await(Answers.until(quorum.members(),
                node -> calls.directoryBase(node, 0).thenApply(AgreedBase::digest),
                given -> quorum.agreed(given).isPresent(), Duration.ZERO)).given();
        return quorum.agreed(digests).flatMap(agreed -> agreed)
                .flatMap(digest -> digests.keySet().stream()
                        .filter(node -> Optional.of(digest).equals(digests.get(node)))
                        .map(node -> download(calls, node, digest)).flatMap(Optional::stream).findFirst());
    }

    private static Optional<Hash> digest(byte[] piece) {
        return piece.length == DirectoryBase.DIGEST_BYTES
                ? Optional.of(WireReader.whole(piece, Hash::read))
                : Optional.empty();
    }

    private static Optional<byte[]> download(AdminClient calls, int node, Hash digest) {
        try {
            ArrayDeque<byte[]> pieces = new ArrayDeque<>();
            int taken = 0;
            do {
                pieces.addFirst(Calls.await(calls.directoryBase(node, taken)));
                taken += pieces.getFirst().length;
            } while (pieces.getFirst().length > 0 && taken <= MOST_BYTES);
            WireWriter whole = new WireWriter(taken);
            pieces.forEach(whole::raw);
            return Optional.of(whole.toBytes()).filter(base -> DirectoryBase.digest(base).equals(digest));
        } catch (HawserException | MalformedException failed) {
            return Optional.empty();
        }
    }
}
