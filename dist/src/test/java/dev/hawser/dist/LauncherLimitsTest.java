package dev.hawser.dist;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the launcher makes of control groups, on a machine of 32 cores and 8 GiB. */
class LauncherLimitsTest {
    @TempDir
    Path root;

    @BeforeEach
    void machine() throws IOException {
        write("proc/meminfo", "MemTotal:        8388608 kB");
    }

    @Test
    void withNoLimitItIsTheMachine() throws IOException {
        write("proc/self/cgroup", "4:memory:/\n1:cpu,cpuacct:/\n0::/");
        write("sys/fs/cgroup/cpu/cpu.cfs_quota_us", "-1");
        write("sys/fs/cgroup/cpu/cpu.cfs_period_us", "100000");
        write("sys/fs/cgroup/memory/memory.limit_in_bytes", "9223372036854771712");
        assertEquals("32 8192", limits());
    }

    @Test
    void aContainerOfVersion1SeesItsGroupAtTheTop() throws IOException {
        write("proc/self/cgroup", "4:memory:/docker/abc\n1:cpu,cpuacct:/docker/abc");
        write("sys/fs/cgroup/cpu/cpu.cfs_quota_us", "50000");
        write("sys/fs/cgroup/cpu/cpu.cfs_period_us", "100000");
        write("sys/fs/cgroup/memory/memory.limit_in_bytes", "536870912");
        assertEquals("1 512", limits());
    }

    @Test
    void inVersion2TheTightestGroupAboveCounts() throws IOException {
        write("proc/self/cgroup", "0::/pods/node");
        write("sys/fs/cgroup/pods/node/cpu.max", "max 100000");
        write("sys/fs/cgroup/pods/node/memory.max", "1073741824");
        write("sys/fs/cgroup/pods/cpu.max", "250000 100000");
        write("sys/fs/cgroup/pods/memory.max", "max");
        assertEquals("3 1024", limits());
    }

    @Test
    void aJdkForMuslIsNamedAsUnsupported() throws IOException {
        write("jdk/release", "JAVA_VERSION=\"25\"\nLIBC=\"musl\"");
        write("jdk/bin/java", "#!/bin/sh");
        assertTrue(root.resolve("jdk/bin/java").toFile().setExecutable(true));
        ProcessBuilder launcher = new ProcessBuilder("src/main/bin/hawser", "status").redirectErrorStream(true);
        launcher.environment().put("HAWSER_JAVA_HOME", root.resolve("jdk").toString());
        String said = new String(launcher.start().getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertTrue(said.contains("musl, as on Alpine Linux, which is not supported"), said);
    }

    private void write(String name, String text) throws IOException {
        Files.createDirectories(root.resolve(name).getParent());
        Files.writeString(root.resolve(name), text + "\n");
    }

    private String limits() throws IOException {
        Process shell = new ProcessBuilder("sh", "-euc",
                ". src/main/bin/limits; cores=32; limits \"$0\"; echo $cores $mib",
                root.toString()).redirectErrorStream(true).start();
        return new String(shell.getInputStream().readAllBytes(), StandardCharsets.UTF_8).strip();
    }
}
