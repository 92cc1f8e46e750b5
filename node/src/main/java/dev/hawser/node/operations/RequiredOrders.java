package dev.hawser.node.operations;

import dev.hawser.client.files.PrivateFiles;
import dev.hawser.engine.Engine;
import dev.hawser.wire.MalformedException;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The orders that a put-back keeps. They stay in the data folder until the directory has them, so that a restart loses none. */
record RequiredOrders(Engine engine, Path data) {
    private Path file() {
        return data.resolve("required-orders");
    }

    /** In place of any earlier ones. Returns once they are durable. */
    void require(List<byte[]> orders) {
        engine.requireOrders(orders);
        try {
            PrivateFiles.replace(file(), new WireWriter().list(orders, (order, out) -> out.bytes(order)).toBytes());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Before the node serves. */
    void resume() throws IOException {
        if (Files.notExists(file())) {
            return;
        }
        List<byte[]> orders;
        try {
            orders = WireReader.whole(Files.readAllBytes(file()), in -> in.list(Integer.MAX_VALUE, WireReader::bytes));
        } catch (MalformedException e) {
            throw new IOException(
                    file() + " is damaged; delete it, and run `hawser node vouch --accept-loss --put-back`"
                            + " again if that did not finish",
                    e);
        }
        if (orders.stream().anyMatch(engine.directory()::wantsReport)) {
            engine.requireOrders(orders);
        } else {
            Files.delete(file());
        }
    }
}
