package dev.hawser.cli.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** A cluster at level 2, whose logs start from bases. Its oldest events are only in its archive. */
class StoredFormat3Test extends StoredClusterTest {
    StoredFormat3Test() {
        super(3);
    }

    /** The archive is not where the directory has it, so it is moved as the manual says. */
    @Override
    void start() throws Exception {
        startWithMovedArchive(cluster, archive(), NODES);
    }

    /** This release's last {@code ca.pem} knows of the retirements, and so refuses the proofs from before them. */
    @Override
    Path root() {
        return folder.resolve("founding-ca.pem");
    }

    @Override
    int fillers() {
        return 2;
    }

    /** Each node trimmed by itself, so only the events that were added since are sure to be there. */
    @Override
    void assertFolderVerifies(int node, int addedEvents) throws IOException {
        int events = verify("--data " + data(node)).path("events").asInt();
        assertTrue(events >= addedEvents && events < 2100, "the folder holds " + events);
    }

    @Test
    void itsFoldersAreOfFormat3AndItsArchiveVerifies() throws IOException {
        for (int node : NODES) {
            assertEquals(3, ByteBuffer.wrap(Files.readAllBytes(data(node).resolve("anchor"))).getInt(8));
        }
        cluster.ok("archive verify --archive " + archive() + " --expect " + folder.resolve("globex.export"));
    }

    @Test
    void itsLastRootRefusesRetiredKeys() {
        String verify = "verify --trust " + folder.resolve("ca.pem") + " ";
        cluster.refused(verify + folder.resolve("founded.receipt"), "rests on retired keys");
        cluster.ok(verify + folder.resolve("removed.receipt"));
    }

    @Test
    void itsRolesItsFreezeAndItsGroupHold() throws Exception {
        start();
        cluster.refused("append frozen s --format binary", "is frozen");
        assertEquals(0, run("monitor", "status").exit());
        assertEquals(1, run("monitor", "read acme").exit());
        assertEquals(1, run("provisioner", "tenant unfreeze frozen").exit(), "an operator froze it");
        assertEquals(0, run("provisioner", "tenant quota frozen 1000").exit());
        assertEquals("", cluster.ok("read globex --group workers").out());
    }

    private OperatedCluster.Ran run(String role, String line) {
        return cluster.run(cluster.dir.resolve(role + ".profile"), new byte[0], line);
    }

    Path archive() {
        return cluster.dir.resolve("archive");
    }
}
