package dev.hawser.sim;

import static org.junit.jupiter.api.Assertions.assertFalse;

import dev.hawser.protocol.crypto.Hash;
import dev.hawser.sim.hostile.Lies;
import dev.hawser.sim.scenarios.Fuzz;
import dev.hawser.sim.world.Dice;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Keeps the fuzz targets working between long runs. */
class FuzzTest {
    @ParameterizedTest
    @ValueSource(strings = {"frames", "requests", "tokens", "files"})
    void eachTargetWithstandsItsFirstInputsGarbled(String target) throws IOException {
        Dice dice = new Dice(1);
        Lies lies = new Lies(Hash.ZERO, dice);
        Fuzz.fuzzerInitialize(new String[]{target});
        List<byte[]> seeds = Fuzz.seeds();
        assertFalse(seeds.isEmpty());
        for (int round = 0; round < 500; round++) {
            Fuzz.fuzzerTestOneInput(lies.garble(dice.pick(seeds)));
        }
    }
}
