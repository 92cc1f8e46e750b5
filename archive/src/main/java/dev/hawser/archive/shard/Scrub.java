package dev.hawser.archive.shard;

import dev.hawser.archive.pages.PageReader;
import dev.hawser.archive.pages.ShardObjects;
import dev.hawser.archive.store.StoreException;
import dev.hawser.protocol.archive.Base;
import dev.hawser.protocol.log.SealedBatch;
import dev.hawser.protocol.quorum.ArchiveCertificate;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One sample of an archive that may be the only copy. It reads as a reader with nothing cached would. Not thread-safe. */
public final class Scrub {
    private static final int SAMPLE_BYTES = 256 << 10;

    private volatile ArchiveCertificate certificate;
    private long next;
    private int bytes;

    private Scrub(ArchiveCertificate certificate, long first) {
        this.certificate = certificate;
        next = first;
    }

    /** Every entry that the certificates cover is as likely as any other. Null if there are none. */
    public static @Nullable Scrub draw(List<ArchiveCertificate> certificates, RandomGenerator random) {
        long entries = certificates.stream().mapToLong(ArchiveCertificate::through).sum();
        long drawn = entries == 0 ? 0 : random.nextLong(entries);
        for (ArchiveCertificate shard : certificates) {
            if (drawn < shard.through()) {
                return new Scrub(shard, drawn + 1);
            }
            drawn -= shard.through();
        }
        return null;
    }

    public ArchiveCertificate certificate() {
        return certificate;
    }

    /** A purge may have deleted the heads of the base that it was drawn from, and left stubs that only a later one accounts for. */
    public void goOnUnder(ArchiveCertificate newest) {
        certificate = newest;
    }

    /** The entry that it reads next. */
    public long place() {
        return next;
    }

    /** Throws {@link StoreException} if it fails, and goes on from there at the next call. */
    public void read(ShardObjects objects) {
        PageReader pages = new PageReader(objects.shard(), objects, PageReader.cacheForScans(1));
        Base base = objects.base(certificate.statement().base());
        ArchivedLog log = new ArchivedLog(objects.cluster(), base, pages, pages);
        log.slot(Math.min(next, certificate.through()));
        while (bytes < SAMPLE_BYTES && next <= certificate.through()) {
            SealedBatch run = log.run(next);
            bytes += run.weight();
            next = run.end().index() + 1;
        }
        requireHeads(objects, base);
    }

    /** Throws if the store has lost one. No reader would notice, since replicas have their own copies. */
    public static void requireHeads(ShardObjects objects, Base base) {
        base.kept().forEach(heads -> objects.read(heads.object(), 0, 1));
    }
}
