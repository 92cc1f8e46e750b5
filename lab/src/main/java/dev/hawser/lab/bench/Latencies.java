package dev.hawser.lab.bench;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/** How long some requests took, to within 1%, and how many got no answer. Thread-safe. */
final class Latencies {
    private static final int DIGITS = 2;

    /** The form in a result file. */
    record Saved(long misses, byte[] histogram) {}

    private final Histogram micros = new Histogram(DIGITS);
    private long misses;

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static Latencies of(Saved saved) throws DataFormatException {
        Latencies latencies = new Latencies();
        latencies.micros.add(Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(saved.histogram()), 0));
        latencies.misses = saved.misses();
        return latencies;
    }

    static Latencies sum(List<Latencies> parts) {
        Latencies sum = new Latencies();
        for (Latencies part : parts) {
            synchronized (part) {
                sum.micros.add(part.micros);
                sum.misses += part.misses;
            }
        }
        return sum;
    }

    @JsonValue
    synchronized Saved save() {
        ByteBuffer buffer = ByteBuffer.allocate(micros.getNeededByteBufferCapacity());
        int length = micros.encodeIntoCompressedByteBuffer(buffer);
        return new Saved(misses, Arrays.copyOf(buffer.array(), length));
    }

    synchronized void answered(long nanos) {
        micros.recordValue(Math.max(nanos / 1000, 1));
    }

    synchronized void missed() {
        misses++;
    }

    synchronized long answers() {
        return micros.getTotalCount();
    }

    synchronized long misses() {
        return misses;
    }

    /** A percentile in milliseconds, where a miss ranks last and counts as at least {@code missMillis}. */
    synchronized double millis(double percentile, double missMillis) {
        long answers = micros.getTotalCount();
        if (misses > 0 && percentile / 100 * (answers + misses) > answers) {
            return Math.max(missMillis, answeredMillis(100));
        }
        return answeredMillis(misses == 0 ? percentile : percentile * (answers + misses) / answers);
    }

    synchronized double answeredMillis(double percentile) {
        return micros.getTotalCount() == 0 ? 0 : micros.getValueAtPercentile(percentile) / 1000.0;
    }
}
