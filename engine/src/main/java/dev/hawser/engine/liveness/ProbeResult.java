package dev.hawser.engine.liveness;

import java.util.List;

/** What a node finds at a client port, its own or a peer's, when it dials the address that the directory gives. */
public enum ProbeResult {
    /** It does not probe that port. */
    NONE,
    /** The port's node has only just been heard from. */
    PENDING, ANSWERS, SILENT;

    static final List<ProbeResult> ALL = List.of(values());
}
