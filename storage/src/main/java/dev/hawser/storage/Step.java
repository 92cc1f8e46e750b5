package dev.hawser.storage;

import java.io.IOException;

/** Does a bounded piece of work, and returns whether more is waiting. */
public interface Step {
    boolean run() throws IOException;
}
