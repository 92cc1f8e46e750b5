package dev.hawser.transport;

import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.pools.Payer;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TunnelRateTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 5, 12})
    void tenantsThatAskAllTheTimeLeaveAQuietOneItsTunnels(int greedy) {
        TunnelRate rate = new TunnelRate();
        int opened = 0;
        for (int millis = 0; millis < 60_000; millis++) {
            long now = TimeUnit.MILLISECONDS.toNanos(millis);
            for (int tenant = 0; tenant < greedy; tenant++) {
                opened += rate.take(Payer.tenant("greedy" + tenant), now) ? 1 : 0;
            }
            if (millis % 1000 == 100) {
                assertTrue(rate.take(Payer.tenant("quiet"), now), "at " + millis + " ms");
                opened++;
            }
        }
        assertTrue(opened >= 60 * 9 && opened <= 60 * 20 + 32, opened + " opened");
    }
}
