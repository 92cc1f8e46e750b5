package dev.hawser.archive.store;

import dev.hawser.archive.store.StoreException.Kind;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/**
 * A store that misbehaves on request, for the simulator and for tests. Its only chance and time are those that it is
 * given. No fault harms an object that was stored whole, so healing it brings everything back.
 */
public final class FaultyStore implements ObjectStore {
    public enum Fault {
        /** Any call takes up to {@link #MAX_DELAY_MILLIS}. */
        SLOW,
        /** Any call fails. */
        DOWN,
        /** An upload is refused. */
        FULL,
        /** An upload is stored, and then fails. */
        LOST_REPLY,
        /** An upload succeeds, and stores nothing. */
        LOST_WRITE,
        /** An upload succeeds, and stores other bytes under its name, for good. */
        BAD_WRITE,
        /** A read is told that there is no such object. */
        MISSING,
        /** A read gets a changed bit, zeros, or the bytes of another place. */
        BAD_READ,
        /** A page of a listing ends early. */
        SHORT_LISTING
    }

    public static final long MAX_DELAY_MILLIS = 5000;

    private final ObjectStore store;
    private final RandomGenerator random;
    private final LongConsumer sleepMillis;
    private final Map<Fault, Double> chances = new EnumMap<>(Fault.class);
    private final Map<Fault, Long> counts = new EnumMap<>(Fault.class);
    private volatile Predicate<String> hidden = _ -> false;
    private volatile Predicate<String> unlisted = _ -> false;

    public FaultyStore(ObjectStore store, RandomGenerator random, LongConsumer sleepMillis) {
        this.store = store;
        this.random = random;
        this.sleepMillis = sleepMillis;
    }

    /** From now on, this share of the calls that the fault can strike have it. */
    public synchronized FaultyStore set(Fault fault, double chance) {
        chances.put(fault, chance);
        return this;
    }

    /** From now on these objects are neither listed nor found. */
    public FaultyStore hide(Predicate<String> names) {
        hidden = names;
        return this;
    }

    /** From now on these objects are found, but not listed. */
    public void unlist(Predicate<String> names) {
        unlisted = names;
    }

    public synchronized void heal() {
        unlisted = _ -> false;
        chances.clear();
        hidden = _ -> false;
    }

    /** What it really holds. */
    public ObjectStore faultless() {
        return store;
    }

    /** How often the fault has struck. */
    public synchronized long count(Fault fault) {
        return counts.getOrDefault(fault, 0L);
    }

    @Override
    public void put(String name, Content content) {
        reach();
        if (strikes(Fault.FULL)) {
            throw new StoreException(Kind.FULL, "the archive is full");
        }
        if (strikes(Fault.LOST_WRITE)) {
            return;
        }
        store.put(name, strikes(Fault.BAD_WRITE) ? Content.of(spoilt(content.source())) : content);
        if (strikes(Fault.LOST_REPLY)) {
            throw new StoreException(Kind.UNAVAILABLE, "the archive did not answer the upload of " + name);
        }
    }

    @Override
    public byte[] get(String name, long offset, int length) {
        find(name);
        byte[] bytes = store.get(name, offset, length);
        return strikes(Fault.BAD_READ) ? spoil(bytes) : bytes;
    }

    @Override
    public InputStream open(String name, long offset) {
        find(name);
        return strikes(Fault.BAD_READ)
                ? new ByteArrayInputStream(spoilt(() -> store.open(name, offset)))
                : store.open(name, offset);
    }

    @Override
    public List<Item> list(String folder, String after) {
        reach();
        for (List<Item> page = store.list(folder, after); !page.isEmpty(); page = store.list(folder,
                page.getLast().name())) {
            List<Item> shown = page.stream().filter(item -> !hidden.or(unlisted).test(item.name())).toList();
            if (!shown.isEmpty()) {
                return strikes(Fault.SHORT_LISTING) ? shown.subList(0, 1 + (int) below(shown.size())) : shown;
            }
        }
        return List.of();
    }

    private void reach() {
        if (strikes(Fault.SLOW)) {
            sleepMillis.accept(below(MAX_DELAY_MILLIS));
        }
        if (strikes(Fault.DOWN)) {
            throw new StoreException(Kind.UNAVAILABLE, "the archive cannot be reached");
        }
    }

    private void find(String name) {
        reach();
        if (hidden.test(name) || strikes(Fault.MISSING)) {
            throw StoreException.missing(name);
        }
    }

    /** A whole object can also be cut short. */
    private byte[] spoilt(Content.Source source) {
        try (InputStream in = source.open()) {
            byte[] bytes = in.readAllBytes();
            return bytes.length > 0 && below(4) == 0 ? Arrays.copyOf(bytes, (int) below(bytes.length)) : spoil(bytes);
        } catch (IOException e) {
            throw new StoreException(Kind.UNAVAILABLE, "the archive cannot be reached", e);
        }
    }

    private byte[] spoil(byte[] bytes) {
        if (bytes.length > 0) {
            int at = (int) below(bytes.length);
            switch ((int) below(3)) {
                case 0 -> bytes[at] ^= (byte) (1 << below(Byte.SIZE));
                case 1 -> Arrays.fill(bytes, at, bytes.length, (byte) 0);
                default -> System.arraycopy(bytes, at, bytes, 0, bytes.length - at);
            }
        }
        return bytes;
    }

    private synchronized boolean strikes(Fault fault) {
        double chance = chances.getOrDefault(fault, 0.0);
        boolean struck = chance > 0 && random.nextDouble() < chance;
        if (struck) {
            counts.merge(fault, 1L, Long::sum);
        }
        return struck;
    }

    private synchronized long below(long bound) {
        return random.nextLong(bound);
    }

    @Override
    public void close() {
        store.close();
    }
}
