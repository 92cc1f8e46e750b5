package dev.hawser.lab.torture.faults;

import dev.hawser.lab.torture.load.Flood;
import java.io.IOException;

/** What a tenant can do with valid requests. */
final class TenantFaults {
    private TenantFaults() {}

    /** Its neighbours must be served meanwhile. A node that it crashes is found by the check that follows each fault. */
    static void flood(Step step) throws IOException, InterruptedException {
        try (Flood flood = step.workload.flood(step.rig.members())) {
            step.lingerWithWrites();
            flood.stop();
        }
    }
}
