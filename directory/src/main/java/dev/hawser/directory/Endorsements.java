package dev.hawser.directory;

import dev.hawser.directory.records.DirectoryRecord;
import dev.hawser.directory.topology.Placement;
import dev.hawser.peer.gate.Proofs;
import dev.hawser.protocol.Shards;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.trust.DirectoryHead;
import dev.hawser.protocol.trust.HeadCertificate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** At the directory's leader, gathers the members' seals on a head until they make its certificate. For one thread. */
public final class Endorsements {
    private final Directory directory;
    private final Proofs proofs;
    private final Map<DirectoryHead, Map<Integer, Seal>> gathered = new HashMap<>();

    public Endorsements(Directory directory) {
        this.directory = directory;
        proofs = new Proofs(directory);
    }

    /** A member's report that it sealed the {@link DirectoryHead#digest} of this head. */
    public static byte[] report(DirectoryHead head, Seal seal) {
        return new DirectoryRecord.Endorsement(head.version(), seal).encode();
    }

    /** Returns the record of a certificate if this report completes one, and otherwise null. */
    public byte @Nullable [] add(byte[] report) {
        if (!(DirectoryRecord.decode(report) instanceof DirectoryRecord.Endorsement(long version, Seal seal))) {
            return null;
        }
        Placement members = directory.topology().placement(Shards.DIRECTORY);
        DirectoryHead head = directory.pendingHead(version);
        Predicate<Seal> counts = each -> members.current().contains(each.node()) && !proofs.isRetired(each);
        if (head == null || !counts.test(seal) || !proofs.verifies(seal, head.digest(directory.cluster()))) {
            return null;
        }
        gathered.keySet().removeIf(each -> directory.pendingHead(each.version()) == null);
        Map<Integer, Seal> seals = gathered.computeIfAbsent(head, _ -> new TreeMap<>());
        seals.put(seal.node(), seal);
        seals.values().removeIf(counts.negate());
        if (seals.size() < Shards.majority(members.current().size())) {
            return null;
        }
        gathered.remove(head);
        return new DirectoryRecord.Certified(new HeadCertificate(head, members.settled(), List.copyOf(seals.values())))
                .encode();
    }
}
