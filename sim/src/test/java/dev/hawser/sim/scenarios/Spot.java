package dev.hawser.sim.scenarios;

import dev.hawser.api.Request;
import dev.hawser.sim.world.Machine;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A file of a node's log, and an offset in it. */
record Spot(String file, int offset) {
    /** Everywhere that the log holds these bytes. */
    static List<Spot> find(Machine machine, byte[] bytes) {
        String wanted = new String(bytes, StandardCharsets.ISO_8859_1);
        List<Spot> spots = new ArrayList<>();
        for (String file : machine.disk.names()) {
            String text = file.startsWith("log-")
                    ? new String(machine.disk.contents(file), StandardCharsets.ISO_8859_1)
                    : "";
            for (int at = text.indexOf(wanted); at >= 0; at = text.indexOf(wanted, at + 1)) {
                spots.add(new Spot(file, at));
            }
        }
        return spots;
    }

    /** Where the append's payload starts; nowhere if a file's end cuts through that. */
    static List<Spot> find(Machine machine, Request.Append append) {
        return find(machine, Arrays.copyOf(append.events().getFirst().data(), 8));
    }
}
