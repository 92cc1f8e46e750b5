package dev.hawser.api;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TimesTest {
    @ParameterizedTest
    @CsvSource(textBlock = """
            2016-12-31T23:59:60.5Z, 2016-12-31T23:59:59.500Z
            2026-03-01t09:30:00z, 2026-03-01T09:30:00Z
            2026-03-01 09:30:00-00:00, 2026-03-01T09:30:00Z
            2026-03-01T00:00:00-18:00, 2026-03-01T18:00:00Z
            0000-01-01T00:00:00Z, 0000-01-01T00:00:00Z
            9999-12-31T23:59:59.999999999Z, 9999-12-31T23:59:59.999999999Z
            """)
    void unusualFormsAreRead(String text, String utc) {
        assertEquals(utc, Times.parse("time", text).toString());
    }

    @ParameterizedTest
    @ValueSource(strings = {"2026-03-01T24:00:00Z", "2026-03-01T00:00:00-18:01", "2017-01-01T00:59:60+01:00"})
    void theHour24AndTimesPastTheLimitsAreRefused(String text) {
        assertThrows(IllegalArgumentException.class, () -> Times.parse("time", text));
    }
}
