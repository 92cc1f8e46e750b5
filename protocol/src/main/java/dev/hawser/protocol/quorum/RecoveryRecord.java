package dev.hawser.protocol.quorum;

import dev.hawser.protocol.Shards;
import dev.hawser.protocol.crypto.Domain;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Sha256;
import dev.hawser.protocol.crypto.SigningKey;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.ids.LogPosition;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.Arrays;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The authority's word that a shard goes on from one position, and gives up whatever came after it. That begins a new
 * <i>history</i> of the shard, which this record names. Every ballot of that history holds the record, and so does every vote,
 * control entry and base. See {@code journal/named-recoveries.md}.
 *
 * @param forks each recovery that the log has been through, oldest first and ending with this one
 * @param abandoned other histories that were known when this one began, and that it does not descend from
 * @param founders the nodes that the command handed it to
 */
public record RecoveryRecord(int shard, List<Fork> forks, List<Id128> abandoned, List<Integer> founders, int authority,
        byte[] signature) {
    /** Of forks, and of abandoned histories. */
    public static final int MAX_HISTORIES = 1024;
    /** Stands for the history that a shard is founded with, whose id is zero. It is never encoded. */
    public static final RecoveryRecord NONE = new RecoveryRecord(0, List.of(), List.of(), List.of(), 0, new byte[0]);

    /**
     * Where a history began.
     *
     * @param id random
     * @param from the last entry that it kept of the history before
     * @param committed through which that log was known to be committed. The history may have replaced the entries after it.
     * @param exact false if the log may have parted from that history even earlier, as one that was put back and then served has
     */
    public record Fork(Id128 id, LogPosition from, long committed, boolean exact) {
        public Fork(Id128 id, LogPosition from) {
            this(id, from, from.index(), true);
        }

        /** Through which the two histories surely have the same entries. */
        public long shared() {
            return exact ? committed : 0;
        }
    }

    /** The next history after this one, unsigned. {@code known} are all that the shard's nodes and its archive have shown. */
    public RecoveryRecord fork(int ofShard, Fork fork, Collection<RecoveryRecord> known, List<Integer> nodes) {
        List<Id128> others = Stream.concat(Stream.of(this), known.stream()).flatMap(RecoveryRecord::names).distinct()
                .filter(other -> forks.stream().noneMatch(own -> own.id.equals(other))).toList();
        return new RecoveryRecord(ofShard, Stream.concat(forks.stream(), Stream.of(fork)).toList(), others, nodes, 0,
                new byte[0]);
    }

    private Stream<Id128> names() {
        return Stream.concat(forks.stream().map(Fork::id), abandoned.stream());
    }

    public RecoveryRecord signed(Hash cluster, int epoch, SigningKey key) {
        Hash digest = new RecoveryRecord(shard, forks, abandoned, founders, epoch, signature).digest(cluster);
        return new RecoveryRecord(shard, forks, abandoned, founders, epoch, key.sign(digest));
    }

    /** The history's name. */
    public Id128 id() {
        return forks.isEmpty() ? Id128.ZERO : forks.get(forks.size() - 1).id;
    }

    /** A history's name, for people. */
    public static String name(Id128 history) {
        return history.equals(Id128.ZERO) ? "original" : HexFormat.of().toHexDigits(history.high());
    }

    /** The position that was chosen. {@link #NONE} has none. */
    public LogPosition from() {
        return forks.get(forks.size() - 1).from;
    }

    /** Whether this record names another history as given up: an ancestor, or one that was abandoned. */
    public boolean replaces(Id128 history) {
        return !history.equals(id()) && (history.equals(Id128.ZERO) || names().anyMatch(history::equals));
    }

    /** The last entry that this history keeps of an ancestor, or null if that is no ancestor. */
    public @Nullable LogPosition keptOf(Id128 ancestor) {
        Id128 parent = Id128.ZERO;
        for (Fork fork : forks) {
            if (parent.equals(ancestor)) {
                return fork.from;
            }
            parent = fork.id;
        }
        return null;
    }

    /** The last index that this history can share with another. */
    public long sharesThrough(RecoveryRecord other) {
        return Stream.concat(forks.stream(), other.forks.stream())
                .filter(fork -> !forks.contains(fork) || !other.forks.contains(fork))
                .mapToLong(Fork::committed).min().orElse(Long.MAX_VALUE);
    }

    /** The last index that this history is sure to share with another. After a put-back they may have parted anywhere. */
    public long surelyShares(RecoveryRecord other) {
        return equals(other) || Stream.concat(forks.stream(), other.forks.stream()).allMatch(Fork::exact)
                ? sharesThrough(other)
                : 0;
    }

    /** The ballot of the history's first term, which has no candidate. The record proves that term, in place of votes. */
    public Ballot firstBallot() {
        return new Ballot(shard, from().term() + 1, true, 0, 0, from(), new Electorate(0, 0), this);
    }

    /** The incarnation id under which its founders count, until they restart. */
    public long incarnationId() {
        return id().low() | 1;
    }

    public Hash digest(Hash cluster) {
        return Sha256.of(writeStatement(cluster.write(Domain.RECOVERY.begin())));
    }

    public WireWriter write(WireWriter out) {
        return writeStatement(out).raw(signature);
    }

    /** At least the length of its encoding. */
    public int weight() {
        return forks.isEmpty() ? 0 : 256 + 80 * forks.size() + 16 * abandoned.size();
    }

    private WireWriter writeStatement(WireWriter out) {
        return Shards.write(shard, out)
                .list(forks, (fork, to) -> fork.from.write(fork.id.write(to)).number(fork.committed).bool(fork.exact))
                .list(abandoned, Id128::write).numbers(founders).number(authority);
    }

    public static RecoveryRecord read(WireReader in) {
        RecoveryRecord record = new RecoveryRecord(Shards.read(in),
                in.list(MAX_HISTORIES,
                        from -> new Fork(Id128.read(from), LogPosition.read(from), from.number(), from.bool())),
                in.list(MAX_HISTORIES, Id128::read), in.numbers(2 * Shards.MAX_MEMBERS), in.smallNumber(),
                in.raw(SigningKey.SIGNATURE_BYTES));
        WireReader.require(!record.id().equals(Id128.ZERO), "a recovery has a name");
        return record;
    }

    /** For a field that may hold {@link #NONE}. */
    public WireWriter writeOptional(WireWriter out) {
        return out.optional(forks.isEmpty() ? null : this, RecoveryRecord::write);
    }

    public static RecoveryRecord readOptional(WireReader in) {
        return in.bool() ? read(in) : NONE;
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof RecoveryRecord that && shard == that.shard && forks.equals(that.forks)
                && abandoned.equals(that.abandoned) && founders.equals(that.founders) && authority == that.authority
                && Arrays.equals(signature, that.signature);
    }

    @Override
    public int hashCode() {
        return id().hashCode();
    }
}
