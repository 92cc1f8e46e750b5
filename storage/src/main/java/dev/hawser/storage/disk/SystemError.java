package dev.hawser.storage.disk;

/**
 * Errors of the operating system that call for an answer of their own. Java gives an error's text and not its number, and
 * the text is in the machine's language, so the C library is asked how it words each. The numbers are Linux's.
 */
public enum SystemError {
    SYSTEM_OUT_OF_FILES(23, "Too many open files in system"), PROCESS_OUT_OF_FILES(24, "Too many open files"), NO_SPACE(
            28, "No space left on device"), BROKEN_PIPE(32, "Broken pipe"), OVER_QUOTA(122, "Disk quota exceeded");

    private final int number;
    /** Tried first, since the first call to the C library is slow for a command that is about to exit. */
    private final String english;

    SystemError(int number, String english) {
        this.number = number;
        this.english = english;
    }

    public boolean caused(Throwable failure) {
        String message = String.valueOf(failure.getMessage());
        return message.contains(english) || message.contains(Libc.errorText(number));
    }
}
