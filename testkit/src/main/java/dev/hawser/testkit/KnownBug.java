package dev.hawser.testkit;

import static org.junit.jupiter.api.Assertions.assertThrows;

import org.junit.jupiter.api.function.Executable;

/** For the test of a bug that the README lists under "Known issues". */
public final class KnownBug {
    private KnownBug() {}

    /**
     * Passes only while the assertion of the right outcome fails with the bug's own symptom.
     *
     * @param symptom a part of that failure's message, which no other failure has
     */
    public static void shows(String symptom, Executable rightOutcome) {
        AssertionError failure = assertThrows(AssertionError.class, rightOutcome,
                "if this bug is gone, make this an ordinary test and take it out of the README");
        if (!String.valueOf(failure.getMessage()).contains(symptom)) {
            throw failure;
        }
    }
}
