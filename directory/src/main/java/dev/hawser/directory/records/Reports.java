package dev.hawser.directory.records;

import dev.hawser.protocol.crypto.Domain;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Seal;
import dev.hawser.protocol.crypto.Sha256;
import dev.hawser.protocol.quorum.Checkpoint;
import dev.hawser.protocol.trust.HeadCertificate;
import java.util.List;
import java.util.stream.Stream;

/** What nodes tell the directory. Each report carries its own evidence, which every node checks as it applies it. */
public final class Reports {
    /** Of the shards in one report, which must stay small. */
    public static final int MOST_FOUNDED = 1024;

    private Reports() {}

    /** Reports that the generation which the checkpoint names has taken over its shard. */
    public static byte[] settled(Checkpoint checkpoint) {
        return new DirectoryRecord.Settled(checkpoint).encode();
    }

    /** Reports a peer away. A report counts for ten minutes; repeat it, with the current version, while it is true. */
    public static byte[] absence(int absentNode, long directoryVersion, Seal reporter) {
        return new DirectoryRecord.Absence(absentNode, directoryVersion, reporter).encode();
    }

    public static Hash absenceDigest(Hash cluster, int absentNode, long directoryVersion) {
        return Sha256.of(cluster.write(Domain.ABSENCE.begin()).number(absentNode).number(directoryVersion));
    }

    /** Withdraws a report of absence. */
    public static byte[] presence(int node, long directoryVersion, Seal reporter) {
        return new DirectoryRecord.Presence(node, directoryVersion, reporter).encode();
    }

    public static Hash presenceDigest(Hash cluster, int node, long directoryVersion) {
        return Sha256.of(cluster.write(Domain.PRESENCE.begin()).number(node).number(directoryVersion));
    }

    /** Reports that these shards have had a leader. */
    public static byte[] founded(List<Integer> shards, Seal reporter) {
        return new DirectoryRecord.Founded(shards, reporter).encode();
    }

    public static Hash foundedDigest(Hash cluster, List<Integer> shards) {
        return Sha256.of(cluster.write(Domain.FOUNDED.begin()).numbers(shards));
    }

    /** Reports that a node uses the key which made this seal of {@link #keyInUseDigest}; its older keys retire. */
    public static byte[] keyInUse(Seal seal) {
        return new DirectoryRecord.KeyInUse(seal).encode();
    }

    public static Hash keyInUseDigest(Hash cluster) {
        return Sha256.of(cluster.write(Domain.KEY_IN_USE.begin()));
    }

    public static boolean isSettled(byte[] record) {
        return DirectoryRecord.decode(record) instanceof DirectoryRecord.Settled;
    }

    /** The node that reports a new key, or 0 for any other record. It checks nothing. */
    public static int nodeWithNewKey(byte[] record) {
        return DirectoryRecord.decode(record) instanceof DirectoryRecord.KeyInUse(Seal seal) ? seal.node() : 0;
    }

    /** Equal for two reports that say the same thing, however their evidence differs. It checks nothing. */
    public static List<Integer> subjectOf(byte[] record) {
        return switch (DirectoryRecord.decode(record)) {
            case DirectoryRecord.Settled(Checkpoint proof) ->
                List.of(0, proof.body().shard(), proof.body().generation());
            case DirectoryRecord.Absence report -> List.of(1, report.reporter().node(), report.node());
            case DirectoryRecord.KeyInUse(Seal seal) -> List.of(2, seal.node());
            case DirectoryRecord.Certified(HeadCertificate signed) -> List.of(3, (int) signed.head().version());
            case DirectoryRecord.Presence report -> List.of(4, report.reporter().node(), report.node());
            case DirectoryRecord.Founded report -> Stream.concat(Stream.of(5), report.shards().stream()).toList();
            case null, default -> List.of();
        };
    }
}
