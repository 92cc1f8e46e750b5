package dev.hawser.engine.flow;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CampaignWindowTest {
    private static long taken(CampaignWindow window, int firstShard, long now) {
        return IntStream.range(firstShard, firstShard + 2000).filter(shard -> window.take(shard, true, now)).count();
    }

    @Test
    void aPlaceIsFreedByItsOwnShardsLeaderOrByTime() {
        CampaignWindow window = new CampaignWindow(1, 100);
        assertEquals(256, taken(window, 0, 0));
        window.ended(7);
        window.ended(7);
        window.ended(300);
        assertEquals(1, taken(window, 2000, 50));
        assertEquals(255, taken(window, 4000, 101));
    }

    @Test
    void aNodeWithMoreCoresRunsMoreAtOnce() {
        assertEquals(512, taken(new CampaignWindow(4, 100), 0, 0));
    }
}
