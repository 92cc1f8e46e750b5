package dev.hawser.archive.pages;

import dev.hawser.protocol.archive.ObjectId;
import java.util.List;

/** Gives parts of one shard's objects, unchecked. */
public interface Source {
    record Extent(ObjectId object, int offset, int length) {}

    /** Those bytes, or fewer if the object ends first. */
    byte[] read(ObjectId object, int offset, int length);

    /** The {@link Edition}s of these objects that the store lists, each one's newest first. */
    default List<ObjectId> editions(List<ObjectId> originals) {
        return List.of();
    }

    /** The bytes of each, which lie wholly inside their objects. A source that is far away fetches them at once. */
    default List<byte[]> readAll(List<Extent> extents) {
        return extents.stream().map(extent -> read(extent.object, extent.offset, extent.length)).toList();
    }
}
