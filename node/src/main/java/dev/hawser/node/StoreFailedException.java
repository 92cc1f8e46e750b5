package dev.hawser.node;

/** A store has failed in a way that opening it again mends. The message is for the operator. */
@SuppressWarnings("OverrideThrowableToString")
final class StoreFailedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    StoreFailedException(String trouble) {
        super(trouble, null, false, false);
    }

    @Override
    public String toString() {
        return String.valueOf(getMessage());
    }
}
