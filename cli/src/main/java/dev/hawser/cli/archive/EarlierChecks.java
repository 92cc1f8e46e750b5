package dev.hawser.cli.archive;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.JsonNode;
import dev.hawser.cli.support.CliException;
import dev.hawser.cli.support.Json;
import dev.hawser.cli.support.Terminal;
import dev.hawser.protocol.archive.ArchiveLocation;
import dev.hawser.protocol.crypto.Hash;
import dev.hawser.wire.WireReader;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;

/** Reads what {@code archive verify --json} printed earlier. */
final class EarlierChecks {
    private EarlierChecks() {}

    /** The bases through which those runs read every volume. A digest covers all that came before it, so no other history has one.
     * But a copy of the archive has the same, and may lack any volume, so a run speaks only for its own place. */
    static Set<Hash> bases(List<Path> reports, Hash cluster, ArchiveLocation place, Terminal terminal)
            throws IOException {
        Set<Hash> bases = new HashSet<>();
        for (Path file : reports) {
            JsonNode report = read(file);
            if (!report.path("cuts").isArray() || !report.has("valid")) {
                throw notAReport(file);
            } else if (!report.path("cluster").asText().equals(cluster.toString())) {
                throw CliException.usage(file + " is about another cluster's archive");
            } else if (!report.path("place").asText().equals(place.toString())) {
                terminal.note("hawser: " + file + " is not of a run at " + place
                        + ", or is of an earlier release, so it spares no volume");
                continue;
            }
            for (JsonNode cut : report.path("cuts")) {
                JsonNode base = cut.path("verified_base");
                if (base.asText().matches("[0-9a-f]{64}")) {
                    bases.add(WireReader.whole(HexFormat.of().parseHex(base.asText()), Hash::read));
                } else if (cut.path("index").asLong() > 0) {
                    throw CliException.usage(file
                            + " is of a run with --quick, or of an earlier release, so --since cannot go on from it");
                }
            }
        }
        return bases;
    }

    private static JsonNode read(Path file) throws IOException {
        if (Files.isDirectory(file)) {
            throw notAReport(file);
        }
        try (InputStream in = Files.newInputStream(file)) {
            return Json.MAPPER.readTree(in);
        } catch (JacksonException e) {
            throw notAReport(file);
        }
    }

    private static CliException notAReport(Path file) {
        return CliException.usage(file + " is not the output of `hawser archive verify --json`");
    }
}
