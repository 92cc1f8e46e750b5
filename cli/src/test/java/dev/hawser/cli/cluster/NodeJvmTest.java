package dev.hawser.cli.cluster;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class NodeJvmTest {
    private static final long GIB = 1L << 30;

    @Test
    void fewNodesGetLargeHeapsAndHundredsSmallOnes() {
        assertEquals(4096, new NodeJvm(128 * GIB, 32, 5, 1).heapMib());
        assertEquals(48, new NodeJvm(128 * GIB, 32, 300, 1).heapMib());
        assertEquals(1, new NodeJvm(128 * GIB, 32, 600, 1).coresPerProcess());
        assertEquals(2400, new NodeJvm(4 * GIB, 1, 200, 200).heapMib());
    }

    @Test
    void onlyCrowdedNodesAreToldTheirShareAndGivenLonger() {
        assertEquals(Map.of(), new NodeJvm(4 * GIB, 1, 5, 1).settings());
        assertEquals(Map.of("cores", "0.1067", "failure-timeout", "3000ms", "leader-rate", "1200"),
                new NodeJvm(128 * GIB, 32, 300, 1).settings());
        assertEquals(Map.of("cores", "0.0050", "failure-timeout", "7800ms"),
                new NodeJvm(4 * GIB, 1, 200, 200).settings());
    }

    @Test
    void onlyNodesWithCoresToSpareLeaveRareBranchesUncompiled() {
        List<String> roomy = new NodeJvm(128 * GIB, 32, 5, 1).command(List.of());
        assertTrue(roomy.indexOf("-XX:PerMethodTrapLimit=1") > roomy.indexOf("-XX:PerMethodTrapLimit=0"));
        assertEquals(-1, new NodeJvm(128 * GIB, 32, 15, 1).command(List.of()).indexOf("-XX:PerMethodTrapLimit=1"));
    }

    @Test
    void theOthersKeepTheirCompilationsShortAsTheLaunchersNodesDo() {
        assertTrue(new NodeJvm(128 * GIB, 1, 5, 1).command(List.of()).contains("-XX:MaxInlineLevel=8"));
        assertEquals(-1, new NodeJvm(128 * GIB, 32, 5, 1).command(List.of()).indexOf("-XX:MaxInlineLevel=8"));
    }

    @Test
    void aChosenHeapIsNotGivenTheYoungGenerationOfALargerOne() {
        NodeJvm jvm = new NodeJvm(128 * GIB, 32, 5, 1);
        assertTrue(jvm.command(List.of()).contains("-XX:NewSize=1638m"));
        assertTrue(jvm.command(List.of("-Xmx512m")).stream().noneMatch(option -> option.startsWith("-XX:NewSize")));
    }

    @Test
    void aChosenCollectorReplacesTheUsualOne() {
        List<String> command = new NodeJvm(128 * GIB, 32, 5, 1).command(List.of("-XX:+UseZGC", "-Xmx1g"));
        assertEquals(List.of("-XX:+UseZGC"), command.stream().filter(option -> option.matches(".*Use.*GC")).toList());
        assertTrue(command.indexOf("-Xmx1g") > command.indexOf("-Xmx4096m"));
        assertTrue(command.stream().noneMatch(option -> option.startsWith("-Xms")));
    }
}
