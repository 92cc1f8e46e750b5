package dev.hawser.node.runtime;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hawser.engine.loop.MachineLoad;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CpuMeterTest {
    private static final long SECOND = 1_000_000_000;

    @TempDir
    private Path root;
    private CpuMeter meter;

    @BeforeEach
    void aMachineOfFourCores() throws IOException {
        meter = new CpuMeter(root, List.of(root.resolve("proc/self/task/7")));
        write("proc/self/status", "Name:\tjava\nCpus_allowed_list:\t0,2-3\n");
        write("proc/self/cgroup", "0::/pod/node\n");
        passSeconds(1);
    }

    @Test
    void onlyTheAllowedCoresCount() throws IOException {
        meter.sample(0);
        passSeconds(2);
        meter.sample(SECOND);
        assertLoad(3, 0.4, 0.1);
    }

    @Test
    void whatTheCompilerTakesIsToldApartUnlessItSpendsAQuota() throws IOException {
        write("proc/self/task/7/schedstat", "100000000 5 5\n");
        meter.sample(0);
        passSeconds(2);
        write("proc/self/task/7/schedstat", "700000000 5 5\n");
        meter.sample(SECOND);
        assertLoad(3, 0.4, 0.1);
        assertEquals(0.2, meter.load().compiling(), 1e-9);

        write("sys/fs/cgroup/pod/node/cpu.max", "100000 100000\n");
        write("sys/fs/cgroup/pod/node/cpu.stat", "usage_usec 0\n");
        aMachineOfFourCores();
        meter.sample(0);
        passSeconds(2);
        write("proc/self/task/7/schedstat", "1300000000 5 5\n");
        meter.sample(SECOND);
        assertEquals(0, meter.load().compiling());
    }

    @Test
    void theTightestQuotaAboveTheProcessBoundsWhatIsIdle() throws IOException {
        write("sys/fs/cgroup/pod/node/cpu.max", "200000 100000\n");
        write("sys/fs/cgroup/pod/cpu.max", "50000 100000\n");
        write("sys/fs/cgroup/cpu.max", "max 100000\n");
        write("sys/fs/cgroup/pod/cpu.stat", "usage_usec 1000000\nuser_usec 5\n");
        meter.sample(0);
        passSeconds(2);
        write("sys/fs/cgroup/pod/cpu.stat", "usage_usec 1400000\nuser_usec 5\n");
        meter.sample(SECOND);
        assertLoad(0.5, 0.2, 0.1);
    }

    @Test
    void aQuotaGivesNoMoreThanTheMachineHasIdle() throws IOException {
        write("proc/self/cgroup", "3:cpuset:/\n2:cpu,cpuacct:/docker/abc\n0::/\n");
        write("sys/fs/cgroup/cpu/cpu.cfs_quota_us", "200000\n");
        write("sys/fs/cgroup/cpu/cpu.cfs_period_us", "100000\n");
        write("sys/fs/cgroup/cpuacct/cpuacct.usage", "0\n");
        meter.sample(0);
        passSeconds(2);
        write("sys/fs/cgroup/cpuacct/cpuacct.usage", "100000000\n");
        meter.sample(SECOND);
        assertLoad(2, 0.6, 0.1);
    }

    @Test
    void aSandboxThatHidesTheCountersIsNotTakenForABusyMachine() throws IOException {
        write("proc/stat", "cpu  0 0 0 0 0 0 0 0 0 0\ncpu0 0 0 0 0 0 0 0 0 0 0\n");
        meter.sample(0);
        meter.sample(SECOND);
        assertEquals(MachineLoad.unknown(meter.load().cores()), meter.load());
        Files.delete(root.resolve("proc/stat"));
        meter.sample(2 * SECOND);
        assertEquals(MachineLoad.unknown(meter.load().cores()), meter.load());
    }

    /** Core 1 is always idle. The others are idle for 10, 50 and 60% of the time, and 10% is stolen from each. */
    private void passSeconds(int sinceBoot) throws IOException {
        StringBuilder stat = new StringBuilder("cpu  1 1 1 1 1 1 1 1 0 0\n");
        int[] idle = {10, 100, 50, 60};
        for (int core = 0; core < idle.length; core++) {
            stat.append("cpu%d 7 0 7 %d %d 0 0 %d 0 0\n".formatted(core, (idle[core] - 5) * sinceBoot, 5 * sinceBoot,
                    core == 1 ? 0 : 10 * sinceBoot));
        }
        write("proc/stat", stat + "intr 1 2 3\n");
    }

    private void write(String name, String text) throws IOException {
        Files.createDirectories(root.resolve(name).getParent());
        Files.writeString(root.resolve(name), text);
    }

    private void assertLoad(double cores, double idle, double stolen) {
        assertEquals(cores, meter.load().cores(), 1e-9);
        assertEquals(idle, meter.load().idle(), 1e-9);
        assertEquals(stolen, meter.load().stolen(), 1e-9);
    }
}
