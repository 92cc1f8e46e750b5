package dev.hawser.archive.pages;

import dev.hawser.protocol.archive.ObjectId;

/** Gives parts of one shard's objects, unchecked. */
public interface Source {
    /** Those bytes, or fewer if the object ends first. */
    byte[] read(ObjectId object, int offset, int length);
}
