package dev.hawser.engine;

import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.consensus.Replica;
import dev.hawser.peer.message.Message;
import dev.hawser.protocol.log.Body;
import java.lang.reflect.Field;
import java.util.stream.Stream;

/**
 * Initialises every kind of message and request, and the parts that a replica makes only when it needs them. The JVM
 * compiles a use of an uninitialised class as a trap, so the first failover or move would throw away the compiled code
 * that appends run on.
 */
final class RareCases {
    private RareCases() {}

    static void initialise() {
        Stream.of(Message.class, Body.class, Request.class, Reply.class).forEach(RareCases::initialise);
        Stream.of(Replica.class.getDeclaredFields()).map(Field::getType).filter(type -> !type.isPrimitive())
                .forEach(RareCases::initialise);
    }

    private static void initialise(Class<?> type) {
        try {
            Class.forName(type.getName());
        } catch (ClassNotFoundException e) {
            throw new IllegalStateException(e);
        }
        if (type.isSealed()) {
            Stream.of(type.getPermittedSubclasses()).forEach(RareCases::initialise);
        }
    }
}
