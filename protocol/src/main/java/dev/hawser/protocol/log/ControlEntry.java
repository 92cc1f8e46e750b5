package dev.hawser.protocol.log;

import dev.hawser.protocol.crypto.Domain;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.protocol.crypto.Sha256;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.protocol.quorum.ArchiveCertificate;
import dev.hawser.protocol.quorum.ColdStart;
import dev.hawser.protocol.quorum.Configuration;
import dev.hawser.protocol.quorum.ElectionCertificate;
import dev.hawser.protocol.quorum.RecoveryRecord;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An entry that opens a term or changes the configuration. Each repeats its term's proof, so the newest one alone says
 * who leads and who the members are.
 *
 * @param directoryVersion what a member that this entry admits must know of the directory before it answers
 * @param archived the shard's newest certificate, which every later one of these repeats. From level 2.
 * @param coldStarts the log's latest, oldest first. From level 5, and not in the directory.
 */
public record ControlEntry(Configuration configuration, long directoryVersion, ElectionCertificate proof,
        @Nullable ArchiveCertificate archived, List<ColdStart> coldStarts) implements Body {
    /** The first byte of its encoding, without a certificate, with one, and with cold starts. */
    private static final int KIND = 1;
    private static final int ARCHIVED_KIND = 3;
    private static final int RESTARTED_KIND = 16;

    public ControlEntry(Configuration configuration, long directoryVersion, ElectionCertificate proof) {
        this(configuration, directoryVersion, proof, null);
    }

    public ControlEntry(Configuration configuration, long directoryVersion, ElectionCertificate proof,
            @Nullable ArchiveCertificate archived) {
        this(configuration, directoryVersion, proof, archived, List.of());
    }

    /** The history that this entry is in, with all its ancestors. */
    public RecoveryRecord history() {
        return proof.ballot().history();
    }

    static boolean isKind(int kind) {
        return kind == KIND || kind == ARCHIVED_KIND || kind == RESTARTED_KIND;
    }

    @Override
    public Hash digest() {
        WireWriter out = Domain.CONTROL.begin();
        write(out);
        return Sha256.of(out);
    }

    @Override
    public Id128 owner() {
        return Id128.ZERO;
    }

    @Override
    public int weight() {
        return (archived == null ? 2048 : 4096) + history().weight();
    }

    @Override
    public void write(WireWriter out) {
        configuration.write(out.u8(!coldStarts.isEmpty() ? RESTARTED_KIND : archived == null ? KIND : ARCHIVED_KIND));
        proof.write(out.number(directoryVersion));
        if (!coldStarts.isEmpty()) {
            out.optional(archived, ArchiveCertificate::write).list(coldStarts, ColdStart::write);
        } else if (archived != null) {
            archived.write(out);
        }
    }

    static ControlEntry read(int kind, WireReader in) {
        boolean restarted = kind == RESTARTED_KIND;
        ControlEntry entry = new ControlEntry(Configuration.read(in), in.number(), ElectionCertificate.read(in),
                (restarted ? in.bool() : kind == ARCHIVED_KIND) ? ArchiveCertificate.read(in) : null,
                restarted ? in.list(ColdStart.MOST, ColdStart::read) : List.of());
        WireReader.require(restarted != entry.coldStarts.isEmpty(), "an empty list of cold starts is left out");
        return entry;
    }
}
