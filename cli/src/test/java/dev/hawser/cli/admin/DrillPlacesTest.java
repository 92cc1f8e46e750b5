package dev.hawser.cli.admin;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.protocol.archive.ArchiveLocation;
import org.junit.jupiter.api.Test;

class DrillPlacesTest {
    @Test
    void aBucketMayBeTheRealOneUnderAnyNameOfItsServer() {
        ArchiveLocation real = new ArchiveLocation("s3://billing/log", "https://s3.example.net", "r1");
        assertTrue(ClusterRestore.mayBeSamePlace(new ArchiveLocation(real.url(), "https://192.0.2.7", "r1"), real));
        assertFalse(
                ClusterRestore.mayBeSamePlace(new ArchiveLocation("s3://billing/drill", real.endpoint(), "r1"), real));
    }
}
