package dev.hawser.cli;

import java.io.InputStream;
import java.io.OutputStream;

/** Runs the common commands once, so that the launcher can record the classes they load. */
public final class Rehearsal {
    private Rehearsal() {}

    public static void main(String[] args) {
        Main.run(InputStream.nullInputStream(), OutputStream.nullOutputStream(), System.err, "--help");
    }
}
