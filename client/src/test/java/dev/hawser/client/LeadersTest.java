package dev.hawser.client;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LeadersTest {
    private final Map<Integer, Leaders.Seen> seen = new HashMap<>();
    private final Leaders one = new Leaders(seen);
    private final Leaders other = new Leaders(seen);

    @Test
    void aGuessStaysWithItsThreadUntilAnyThreadSeesANewLeader() {
        one.acknowledged(0, 1, 0, 10);
        one.guess(0, 2);
        other.acknowledged(0, 1, 20, 30);
        assertEquals(List.of(2, 0, 1, 1),
                List.of(one.likely(0), one.newSince(0, 0), other.likely(0), other.newSince(0, 0)));

        other.acknowledged(0, 3, 40, 50);
        assertEquals(List.of(3, 3), List.of(one.likely(0), one.newSince(0, 0)));
        assertEquals(0, one.newSince(0, 50));
    }

    @Test
    void aFormerLeadersLateAcknowledgementChangesNothing() {
        one.acknowledged(0, 2, 90, 100);
        other.acknowledged(0, 1, 50, 200);
        assertEquals(2, other.likely(0));
    }
}
