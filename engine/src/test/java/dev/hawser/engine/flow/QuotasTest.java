package dev.hawser.engine.flow;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.pools.Payer;
import org.junit.jupiter.api.Test;

class QuotasTest {
    private static final long SECOND = 1_000_000_000;

    private final Quotas quotas = new Quotas();

    @Test
    void aRaisePaysOffTheSameBytesSooner() {
        assertTrue(quotas.spend(Payer.OPERATORS, 1000, 500_000, 0));
        assertFalse(quotas.spend(Payer.OPERATORS, 1000, 1, 0));
        assertFalse(quotas.spend(Payer.OPERATORS, 100_000, 1, 0));
        assertFalse(quotas.spend(Payer.OPERATORS, 100_000, 1, 3 * SECOND));
        assertTrue(quotas.spend(Payer.OPERATORS, 100_000, 1, 5 * SECOND));
    }

    @Test
    void aCutDoesNotPunishWhatWasAllowed() {
        assertTrue(quotas.spend(Payer.OPERATORS, 1_000_000, 1_000_000, 0));
        assertTrue(quotas.spend(Payer.OPERATORS, 10, 1, SECOND));
    }
}
