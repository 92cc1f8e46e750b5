package dev.hawser.lab.bench;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ServerWatchTest {
    @Test
    void aRecoverysLeapIsOneElection() {
        assertEquals(1 + 3, ServerWatch.termsBegun(Map.of(0, 2L, 1, 2L, 2, 2L), Map.of(0, 221_000_000L, 1, 5L, 2, 2L),
                Duration.ofSeconds(30)));
    }
}
