package dev.hawser.sim.world;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** The only source of chance in a simulation. */
public final class Dice implements RandomGenerator {
    private final SplittableRandom random;

    public Dice(long seed) {
        random = new SplittableRandom(seed);
    }

    @Override
    public long nextLong() {
        return random.nextLong();
    }

    public boolean oneIn(int times) {
        return nextInt(times) == 0;
    }

    /** Each order of magnitude between the bounds is as likely as any other. */
    public long spread(long least, long most) {
        return (long) (least * StrictMath.pow((double) most / least, nextDouble()));
    }

    public <T> T pick(List<T> items) {
        return items.get(nextInt(items.size()));
    }

    public int among(int... choices) {
        return choices[nextInt(choices.length)];
    }

    public <T> List<T> shuffled(Collection<T> items) {
        List<T> shuffled = new ArrayList<>(items);
        Collections.shuffle(shuffled, this);
        return shuffled;
    }
}
