package dev.hawser.pools;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TokenBucketTest {
    @ParameterizedTest
    @ValueSource(longs = {-1000, 0, Long.MAX_VALUE - 50})
    void timeAndRefundsPayTheDebtButEarnNoCreditWhereverTheClockStarts(long start) {
        TokenBucket bucket = new TokenBucket();
        assertEquals(0, bucket.debtNanos(start));
        bucket.take(100, start);
        bucket.take(100, start + 30);
        assertEquals(170, bucket.debtNanos(start + 30));
        bucket.refund(70);
        assertEquals(100, bucket.debtNanos(start + 30));
        bucket.refund(500);
        bucket.take(10, start + 1000);
        assertEquals(10, bucket.debtNanos(start + 1000));
    }
}
