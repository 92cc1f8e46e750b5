package dev.hawser.sim.checks;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import dev.hawser.peer.message.Message;
import dev.hawser.protocol.Urgency;
import java.util.List;
import org.junit.jupiter.api.Test;

class VocabularyTest {
    private final Vocabulary older = new Vocabulary("SliceEnd id urgency\nUrgency BLOCKING");

    @Test
    void aNewKindFieldOrConstantIsNamed() {
        assertEquals("Probe", older.firstUnknown(List.of(new Message.Probe(0, 1))));
        assertEquals("SliceEnd.gainPercent", older.firstUnknown(new Message.SliceEnd(1, Urgency.BLOCKING, 5)));
        assertEquals("Urgency.REDUNDANCY", older.firstUnknown(new Message.SliceEnd(1, Urgency.REDUNDANCY, 0)));
    }

    @Test
    void aNewFieldPassesWhileItHoldsNothing() {
        assertNull(older.firstUnknown(new Message.SliceEnd(1, Urgency.BLOCKING, 0)));
    }
}
