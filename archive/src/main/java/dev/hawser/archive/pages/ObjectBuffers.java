package dev.hawser.archive.pages;

import dev.hawser.wire.WireWriter;

/** The arrays in which a {@link PageWriter} makes and checks its objects. Use them for base after base. */
public final class ObjectBuffers {
    final WireWriter first = new WireWriter();
    final WireWriter beside = new WireWriter();
    private byte[] fetched = {};

    /** As {@link ShardObjects#require}. */
    void require(ShardObjects objects, String name, byte[] content, int length) {
        byte[] lent = fetched.length < length ? new byte[length + length / 4] : fetched;
        // It stays with the store if the call fails.
        fetched = new byte[0];
        objects.require(name, content, length, lent);
        fetched = lent;
    }
}
