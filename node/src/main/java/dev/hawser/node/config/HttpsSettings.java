package dev.hawser.node.config;

import dev.hawser.admin.pki.HttpsNames;
import dev.hawser.client.files.SettingsFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the HTTPS port shows.
 *
 * @param own the operator's files, or null for the certificate that the cluster's authority issues
 * @param names what that certificate should name beside the node's hosts
 */
public record HttpsSettings(@Nullable Own own, List<String> names) {
    static final String CERTIFICATE = "https-certificate";
    static final String KEY = "https-key";
    public static final String NAMES = "https-names";

    public record Own(Path certificate, Path key) {}

    static HttpsSettings read(Path file, SettingsFile settings) throws IOException {
        List<String> names = settings.optional(NAMES, HttpsNames::parse, List.of());
        boolean hasCertificate = settings.optional(CERTIFICATE, _ -> true, false);
        if (hasCertificate != settings.optional(KEY, _ -> true, false)) {
            throw new IOException(file + ": give both " + CERTIFICATE + " and " + KEY + "; they may name one file");
        }
        if (hasCertificate && !names.isEmpty()) {
            throw new IOException(file + ": " + NAMES + " adds names to Hawser's certificate, which " + CERTIFICATE
                    + " replaces; give only one of them");
        }
        return new HttpsSettings(
                hasCertificate ? new Own(settings.path(CERTIFICATE, ""), settings.path(KEY, "")) : null, names);
    }
}
