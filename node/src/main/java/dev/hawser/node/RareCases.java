package dev.hawser.node;

import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.protocol.log.Body;
import dev.hawser.protocol.message.Message;
import java.lang.invoke.MethodHandles;
import java.util.stream.Stream;

/**
 * Initialises every kind of message and request before the first is handled. The JVM compiles a case of an
 * uninitialised class as a trap, so the first failover or move would throw away the compiled code that appends run on.
 */
final class RareCases {
    private RareCases() {}

    static void initialise() {
        Stream.of(Message.class, Body.class, Request.class, Reply.class).forEach(RareCases::initialise);
    }

    private static void initialise(Class<?> type) {
        try {
            MethodHandles.publicLookup().ensureInitialized(type);
        } catch (IllegalAccessException e) {
            throw new IllegalStateException(e);
        }
        if (type.isSealed()) {
            Stream.of(type.getPermittedSubclasses()).forEach(RareCases::initialise);
        }
    }
}
