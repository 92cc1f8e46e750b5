package dev.hawser.cli.admin;

import dev.hawser.admin.AdminClient;
import dev.hawser.admin.Names;
import dev.hawser.admin.Provisioning;
import dev.hawser.admin.TenantInfo;
import dev.hawser.api.Limits;
import dev.hawser.api.ShardRange;
import dev.hawser.cli.support.CliException;
import dev.hawser.client.text.NotText;
import dev.hawser.wire.WireReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tenant create}. */
@Command(description = "Create a tenant, or many, each with a key that reads and writes it. A key is shown only once.")
public final class TenantCreate extends AdminCommand {
    record Created(String tenant, List<Integer> shards, String key) {}

    @Parameters(paramLabel = "NAME", arity = "0..1", description = "The tenant's name.")
    private @Nullable String name;

    @Option(names = "--shards", paramLabel = "K", defaultValue = "1", description = "How many shards it spreads over (default: 1). This never changes.")
    private int width;

    @Option(names = "--key-delimiter", paramLabel = "C", description = "Streams whose names agree up to the first C share a shard, so one atomic append can write them. This never changes.")
    private @Nullable String delimiter;

    @Option(names = "--quota", paramLabel = "BYTES", defaultValue = "0", description = "Bytes a second that it may append (default: no limit).")
    private long quota;

    @Option(names = "--count", paramLabel = "N", description = "Create N tenants: NAME0, NAME1 and so on.")
    private @Nullable Integer count;

    @Option(names = "--from", paramLabel = "FILE", description = "Create a tenant for each line of FILE, or of standard input for -.")
    private @Nullable Path from;

    @Option(names = "--skip-existing", description = "Leave out the names that exist, as after an interruption.")
    private boolean skipExisting;

    @Override
    protected void checkUsage() {
        requireUsage((name == null) != (from == null), "give either a NAME or --from FILE");
        requireUsage(count == null || (name != null && count >= 1 && count <= 1_000_000),
                "--count goes with a NAME, and is from 1 to 1000000");
        requireUsage(width >= 1 && width <= Limits.TENANT_SHARDS, "--shards is from 1 to " + Limits.TENANT_SHARDS);
        requireUsage(from == null || !Files.isDirectory(from), from + " is a folder; --from takes a file of names");
        TenantQuota.checkQuota(quota);
        String problem = delimiter == null ? null : ShardRange.delimiterProblem(delimiter);
        requireUsage(problem == null, String.valueOf(problem));
    }

    @Override
    protected void run(Admin admin) throws IOException, InterruptedException {
        Set<String> names = names();
        if (skipExisting || names.size() > 1) {
            List<String> existing = list(admin, AdminClient::tenants).stream().map(TenantInfo::name)
                    .filter(names::contains).toList();
            if (!existing.isEmpty() && !skipExisting) {
                throw CliException.failed("tenant " + existing.getFirst() + " already exists, so nothing was created;"
                        + " --skip-existing leaves out the " + existing.size() + " that do");
            }
            existing.forEach(names::remove);
        }
        AtomicInteger done = new AtomicInteger();
        admin.provisioning().createTenants(
                names.stream().map(each -> new Provisioning.TenantSpec(each, width, quota,
                        Objects.requireNonNullElse(delimiter, ""))).toList(),
                batch -> {
                    batch.forEach(tenant -> show(tenant, names.size() == 1));
                    terminal().flush();
                    terminal().progress("created " + done.addAndGet(batch.size()) + " of " + names.size() + " tenants");
                });
    }

    private void show(Provisioning.NewTenant tenant, boolean alone) {
        printRow(new Created(tenant.tenant(), tenant.shards().shards(), tenant.key()), alone
                ? "Created tenant " + tenant.tenant() + " on " + Names.shards(tenant.shards().shards()) + ". Its key: "
                        + tenant.key()
                : tenant.key() + " " + tenant.tenant());
    }

    private Set<String> names() throws IOException {
        Set<String> names = new LinkedHashSet<>();
        if (from != null) {
            byte[] bytes = from.toString().equals("-") ? terminal().in().readAllBytes() : Files.readAllBytes(from);
            // Latin-1 keeps every byte, so that a line which is not UTF-8 can be named.
            List<String> lines = new String(bytes, StandardCharsets.ISO_8859_1).lines().toList();
            for (int i = 0; i < lines.size(); i++) {
                String where = from + ", line " + (i + 1) + ": ";
                String line = decode(lines.get(i), where, bytes).replaceFirst("^\uFEFF", "").strip();
                if (!line.isEmpty()) {
                    // A spreadsheet quotes a cell that holds a comma or a quotation mark.
                    add(names,
                            line.matches("\".+\"") ? line.substring(1, line.length() - 1).replace("\"\"", "\"") : line,
                            where);
                }
            }
            requireUsage(!names.isEmpty(), from + " names no tenant");
        } else if (count == null) {
            add(names, String.valueOf(name), "");
        } else {
            IntStream.range(0, count).forEach(i -> add(names, name + i, ""));
        }
        return names;
    }

    private static String decode(String line, String where, byte[] file) {
        String text = WireReader.utf8(line.getBytes(StandardCharsets.ISO_8859_1));
        if (text == null || NotText.isWide(file)) {
            throw CliException.usage(where + "this is " + NotText.cause(file));
        }
        return text;
    }

    private static void add(Set<String> names, String name, String where) {
        String problem = Provisioning.nameProblem(name);
        requireUsage(problem == null, where + problem);
        requireUsage(names.add(name), where + name + " is named twice");
    }
}
