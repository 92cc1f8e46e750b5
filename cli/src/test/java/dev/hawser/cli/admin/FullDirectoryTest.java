package dev.hawser.cli.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.admin.Provisioning;
import dev.hawser.api.ErrorCode;
import dev.hawser.cli.cluster.ClusterSpec;
import dev.hawser.cli.cluster.Ports;
import dev.hawser.cli.cluster.ScratchCluster;
import dev.hawser.client.HawserClient;
import dev.hawser.client.HawserException;
import dev.hawser.directory.records.Access;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(180)
class FullDirectoryTest {
    @Test
    void aProvisionerIsRefusedBeforeItFillsASmallNodesHeap() throws Exception {
        try (var scratch = new ScratchCluster("full", ClusterSpec.of(1, 1, Ports.freeBase(1)))) {
            scratch.cluster().setJvmOptions(1, List.of("-Xmx48m"));
            scratch.cluster().up(_ -> {});
            try (Admin admin = Admin.connect(scratch.cluster().adminProfile());
                    HawserClient client = scratch.cluster().connect()) {
                String key = admin.provisioning().createCredential(Access.PROVISIONER, List.of(), "").key();
                HawserException refusal = assertThrows(HawserException.class,
                        () -> Provisioning.of(client.withKey(key)).createTenants(IntStream.range(0, 200_000)
                                .mapToObj(i -> new Provisioning.TenantSpec("t" + i, 1, 0)).toList(), _ -> {}));
                assertEquals(ErrorCode.FORBIDDEN, refusal.code(), refusal.getMessage());
                assertTrue(refusal.getMessage().contains("heap"), refusal.getMessage());
                assertEquals("own", admin.provisioning().createTenant("own").tenant());
            }
        }
    }
}
