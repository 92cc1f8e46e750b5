package dev.hawser.node.keys;

import static dev.hawser.api.KeyRank.NONE_VALID;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hawser.directory.Placement;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FloorInquiryTest {
    private static final Placement DIRECTORY = new Placement(List.of(new Placement.Generation(List.of(6, 7, 8), 0),
            new Placement.Generation(List.of(1, 2, 3, 4, 5), 9)), 1);

    @Test
    void aMinorityOfTheDirectoryIsNotBelieved() {
        assertEquals(0, FloorInquiry.agreed(DIRECTORY, Map.of(1, NONE_VALID, 2, NONE_VALID)));
    }

    @Test
    void formerMembersAndOtherNodesDoNotCount() {
        assertEquals(0, FloorInquiry.agreed(DIRECTORY,
                Map.of(1, NONE_VALID, 6, NONE_VALID, 7, NONE_VALID, 8, NONE_VALID, 9, NONE_VALID)));
    }

    @Test
    void aMinorityCannotTurnARevocationIntoARemoval() {
        assertEquals(2, FloorInquiry.agreed(DIRECTORY, Map.of(1, NONE_VALID, 2, NONE_VALID, 3, 2L)));
        assertEquals(NONE_VALID, FloorInquiry.agreed(DIRECTORY, Map.of(1, NONE_VALID, 2, NONE_VALID, 5, NONE_VALID)));
    }
}
