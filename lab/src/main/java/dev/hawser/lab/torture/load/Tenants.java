package dev.hawser.lab.torture.load;

import dev.hawser.admin.Provisioning;
import dev.hawser.cli.admin.Admin;
import dev.hawser.cli.support.CliException;
import dev.hawser.directory.records.Access;
import dev.hawser.lab.torture.history.Line;
import dev.hawser.lab.torture.history.Recorder;
import dev.hawser.lab.torture.history.StreamName;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The workload's tenants, which between them cover every shard. The first few are wide, and the most used. */
final class Tenants {
    private static final int FEWEST = 12;
    private static final int STREAMS_PER_SHARD = 3;
    private static final List<Integer> WIDTHS = List.of(8, 4, 2);

    /** What every tenant's name starts with. */
    final String prefix;
    private final List<List<Account>> accounts = new ArrayList<>();

    /** Creates the tenants, or with {@code shared} joins those of that name if another load process has made them. */
    Tenants(Admin admin, String name, boolean shared, Recorder recorder) throws InterruptedException {
        prefix = name + "-";
        int shards = admin.directory().topology().shardCount();
        // The closing dot keeps one name from being part of another, so that a leaked name is unmistakable.
        List<Provisioning.TenantSpec> specs = IntStream.range(0, Math.max(FEWEST, shards))
                .mapToObj(i -> new Provisioning.TenantSpec(
                        prefix + i + ".t", i < WIDTHS.size() ? Math.min(WIDTHS.get(i), shards) : 1, 0))
                .toList();
        for (Provisioning.NewTenant tenant : shared ? join(admin, specs) : admin.provisioning().createTenants(specs)) {
            recorder.add(new Line.Tenant(tenant.tenant(), tenant.shards()));
            accounts.add(IntStream.range(0, STREAMS_PER_SHARD * tenant.shards().width()).mapToObj(i -> "請求/" + i)
                    .map(stream -> new Account(new StreamName(tenant.tenant(), stream), tenant.key(),
                            tenant.shards().shardOf(stream)))
                    .toList());
        }
    }

    private static List<Provisioning.NewTenant> join(Admin admin, List<Provisioning.TenantSpec> specs)
            throws InterruptedException {
        try {
            return admin.provisioning().createTenants(specs);
        } catch (CliException madeByAnother) {
            List<Provisioning.NewTenant> tenants = new ArrayList<>();
            for (Provisioning.TenantSpec spec : specs) {
                String key = admin.provisioning().createCredential(Access.READ_WRITE, List.of(spec.name()), "torture")
                        .key();
                tenants.add(
                        new Provisioning.NewTenant(spec.name(), admin.client().withKey(key).locate(spec.name()), key));
            }
            return tenants;
        }
    }

    List<Account> of(int tenant) {
        return accounts.get(tenant);
    }

    int count() {
        return accounts.size();
    }

    List<Account> all() {
        return accounts.stream().flatMap(List::stream).toList();
    }

    /** Leaves out the first tenant. */
    Map<Integer, Account> onePerShard() {
        return accounts.stream().skip(1).flatMap(List::stream)
                .collect(Collectors.toMap(account -> account.shard, account -> account, (_, last) -> last));
    }

    /** Half of the draws are close to Zipf, which makes writers collide; half are flat, which reaches every shard. */
    Account draw(RandomGenerator random) {
        int count = accounts.size();
        List<Account> streams = accounts
                .get(random.nextBoolean() ? random.nextInt(count) : (int) Math.pow(count, random.nextDouble()) - 1);
        return streams.get(random.nextBoolean() ? 0 : random.nextInt(streams.size()));
    }
}
