package dev.hawser.engine.flow;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.protocol.ids.Id128;
import org.junit.jupiter.api.Test;

class AdmissionTest {
    @Test
    void noOtherTenantIsRefusedWithOneThatFloods() {
        Admission admission = new Admission(1000, 1000);
        Id128 flooder = new Id128(0, 0);
        assertTrue(admission.enter(flooder, 400));
        assertFalse(admission.enter(flooder, 1));
        for (int i = 1; i < 5000; i++) {
            assertTrue(admission.enter(new Id128(0, i), 1));
            admission.leave(new Id128(0, i), 1);
        }
        admission.leave(flooder, 400);
        assertTrue(admission.enter(flooder, 1));
    }
}
