package dev.hawser.lab;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.cli.Commands;
import dev.hawser.cli.Main;
import java.io.ByteArrayOutputStream;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LabCommandsTest {
    @Test
    void everyRigIsListedAndHasHelpJsonAndAProfile() {
        List<Commands.Route> routes = new ArrayList<>();
        new LabCommands().addTo(routes);
        for (Commands.Route route : routes) {
            assertTrue(run("--help").contains("\n  " + route.path().split(" ", -1)[0] + " "), route.path());
            String help = run(route.path() + " --help");
            assertTrue(help.contains("--json") && help.contains("--profile"), help);
        }
    }

    private static String run(String line) {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        assertEquals(0, Main.run(InputStream.nullInputStream(), out, out, line.split(" ", -1)), line);
        return out.toString(StandardCharsets.UTF_8);
    }
}
