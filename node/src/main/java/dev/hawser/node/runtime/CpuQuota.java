package dev.hawser.node.runtime;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A control group's limit on CPU time, in either version of cgroups.
 *
 * @param usage the file that counts what the whole group has used: {@code cpu.stat}, or {@code cpuacct.usage} in v1
 */
record CpuQuota(double cores, Path usage) {
    private static final String USAGE_MICROS = "usage_usec ";

    /** The lowest limit on this process's group and those above it, or null if there is none. */
    static @Nullable CpuQuota tightest(Path root) throws IOException {
        Path mount = root.resolve("sys/fs/cgroup");
        CpuQuota tightest = null;
        for (String line : Files.readAllLines(root.resolve("proc/self/cgroup"))) {
            String[] fields = line.split(":", 3);
            boolean unified = fields[1].isEmpty();
            if (unified || List.of(fields[1].split(",", -1)).contains("cpu")) {
                // A container may have its own group mounted as the root, and then only the last folder exists.
                for (Path group = Path.of(fields[2]); group != null; group = group.getParent()) {
                    String name = group.toString().substring(1);
                    CpuQuota quota = unified ? ofVersion2(mount.resolve(name)) : ofVersion1(mount, name);
                    if (quota != null && (tightest == null || quota.cores < tightest.cores)) {
                        tightest = quota;
                    }
                }
            }
        }
        return tightest;
    }

    private static @Nullable CpuQuota ofVersion2(Path group) throws IOException {
        Path limit = group.resolve("cpu.max");
        if (!Files.exists(limit)) {
            return null;
        }
        String[] words = Files.readString(limit).strip().split(" ", -1);
        return words[0].equals("max")
                ? null
                : new CpuQuota(Double.parseDouble(words[0]) / Long.parseLong(words[1]), group.resolve("cpu.stat"));
    }

    private static @Nullable CpuQuota ofVersion1(Path mount, String name) throws IOException {
        Path group = mount.resolve("cpu").resolve(name);
        Path limit = group.resolve("cpu.cfs_quota_us");
        Path usage = mount.resolve("cpuacct").resolve(name).resolve("cpuacct.usage");
        long micros = Files.exists(limit) && Files.exists(usage) ? number(limit) : -1;
        return micros < 0 ? null : new CpuQuota((double) micros / number(group.resolve("cpu.cfs_period_us")), usage);
    }

    long usedNanos() throws IOException {
        String first = Files.readAllLines(usage).get(0);
        return first.startsWith(USAGE_MICROS)
                ? 1000 * Long.parseLong(first.substring(USAGE_MICROS.length()))
                : Long.parseLong(first);
    }

    private static long number(Path file) throws IOException {
        return Long.parseLong(Files.readString(file).strip());
    }
}
