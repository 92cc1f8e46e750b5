package dev.hawser.protocol.log;

import dev.hawser.api.Event;
import dev.hawser.protocol.ids.Id128;

/** All that an event's digest is made of. Without the salt, the digest cannot be used to test a guess at the event. */
public record SaltedEvent(Id128 salt, Event event) {}
