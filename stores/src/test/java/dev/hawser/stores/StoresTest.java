package dev.hawser.stores;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.protocol.archive.ArchiveLocation;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Only parsing: nothing here is dialled. */
class StoresTest {
    @Test
    void aFolderBecomesAnAbsolutePath() {
        assertEquals(ArchiveLocation.folder(Path.of("a b").toAbsolutePath().toString()),
                Stores.parse("./a b/", null, null));
        assertEquals(ArchiveLocation.folder("/mnt/a b"), Stores.parse("file:///mnt/a b", null, null));
    }

    @Test
    void anotherRegionIsNotAnotherPlace() {
        ArchiveLocation real = Stores.parse("s3://bucket/a", "https://host", "dc-1");
        assertTrue(real.isSamePlaceAs(Stores.parse("s3://bucket/a/", "https://HOST/", null)));
        assertFalse(real.isSamePlaceAs(Stores.parse("s3://bucket/a", "https://other", "dc-1")));
        assertFalse(real.isSamePlaceAs(Stores.parse("s3://bucket/b", "https://host", "dc-1")));
    }

    @ParameterizedTest
    @CsvSource({"https://s3.eu-west-1.amazonaws.com/,eu-west-1",
            "https://s3.dualstack.us-gov-east-1.amazonaws.com,us-gov-east-1",
            "https://s3-fips.us-east-2.amazonaws.com,us-east-2", "https://s3.amazonaws.com,us-east-1",
            "http://store.example:9000,us-east-1"})
    void theRegionComesFromAnAwsEndpoint(String endpoint, String region) {
        assertEquals(new ArchiveLocation("s3://bucket/a/b", endpoint.replaceFirst("/$", ""), region),
                Stores.parse("s3://bucket/a/b/", endpoint, null));
    }

    @ParameterizedTest
    @CsvSource({"s3://bucket,,needs --archive-endpoint", "s3://B,https://h,3 to 63",
            "s3://bucket//a,https://h,is empty",
            "s3://bucket/../a,https://h,s3://BUCKET", "s3://bucket,h:9000,https://HOST",
            "s3://bucket,https://h/bucket,at most a port", "s3://bucket,https://id:hidden@h,at most a port",
            "s3://a--use1-az5--x-s3/p,https://h,general purpose", "gs://bucket,,a folder", "S3://bucket,,a folder",
            "'',,a folder", "~/a,,without ~",
            "/a,https://h,goes with"})
    void aMistakeIsNamed(String url, String endpoint, String saying) {
        String message = assertThrows(IllegalArgumentException.class, () -> Stores.parse(url, endpoint, null))
                .getMessage();
        assertTrue(message.contains(saying), message);
        assertFalse(message.contains("hidden"));
    }
}
