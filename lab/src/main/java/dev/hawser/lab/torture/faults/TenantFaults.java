package dev.hawser.lab.torture.faults;

import dev.hawser.lab.torture.history.Line;
import dev.hawser.lab.torture.load.Flood;
import java.io.IOException;

/** What a tenant can do with valid requests, and what is done to one. */
final class TenantFaults {
    private TenantFaults() {}

    /** Freezes the busiest tenant while its writers go on. */
    static void freeze(Step step) throws InterruptedException {
        String tenant = step.workload.busiestTenant();
        long start = step.recorder.now();
        step.operate("tenant", "freeze", tenant);
        long holds = step.recorder.now();
        step.linger();
        long lifting = step.recorder.now();
        step.operate("tenant", "unfreeze", tenant);
        step.recorder.add(new Line.Freeze(tenant, start, holds, lifting, step.recorder.now()));
    }

    /** Its neighbours must be served meanwhile. A node that it crashes is found by the check that follows each fault. */
    static void flood(Step step) throws IOException, InterruptedException {
        try (Flood flood = step.workload.flood(step.rig.members())) {
            step.lingerWithWrites();
            flood.stop();
        }
    }
}
