package dev.hawser.cli.cluster;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.cli.support.CliException;
import dev.hawser.directory.topology.NodeSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class InventoryTest {
    @TempDir
    Path dir;

    private List<NodeSpec> read(String text) throws IOException {
        return Inventory.read(Files.writeString(dir.resolve("hosts.csv"), text));
    }

    @ParameterizedTest
    @ValueSource(strings = {"host,zone,nodes,port,remarks\na.example,Zürich,2.0,,rack 4\n::1,東京,1,9000",
            "\uFEFFhost,zone,nodes,port\r\n\r\na.example,Zürich,2\r\n,,,\r\n[::1],東京,,9000\r\n",
            "# Production, since May\nPort; Zone; Host; Nodes;\n;\"Zu\u0308rich\";a.example;2;\n9000;東京\u00a0;::1;1;\n",
            "host\tzone\tnodes\tport\ra.example\tZürich\t2\t7400\r::1\t東京\t1\t9000\r"})
    void readsAFileAsPeopleSaveIt(String text) throws IOException {
        assertEquals(List.of(new NodeSpec(1, "Zürich", "a.example:7400", "a.example:7401", "a.example:7402"),
                new NodeSpec(2, "Zürich", "a.example:7403", "a.example:7404", "a.example:7405"),
                new NodeSpec(3, "東京", "[::1]:9000", "[::1]:9001", "[::1]:9002")), read(text));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            a,z                              | line 1: the first row must be a header
            host,zone,node                   | line 1: unknown column "node"
            host,zone                        | names no machine
            host,zone//a,z/b                 | line 4: expected 2 fields, and found 1
            host,zone/a,                     | line 2: the zone is empty
            host,zone/a,z,2                  | line 2: "2" is under no column
            host,zone/a:7400,z               | line 2: "a:7400" is not a host name
            host,zone,nodes/a,z,two          | line 2: nodes must be a whole number
            host,zone,port/a,z,65534         | line 2: port must be a whole number from 1 to 65533
            host,zone,port/a,z,10/A,y,12     | line 3: A:12 is already taken by line 2
            host,zone/a,east/b,East          | line 3: the zone "East" is spelled "east"
            host,zone/a,east/b,east.         | line 3: the zone "east." is spelled "east"
            host,zone/a,east/b,ｅａｓｔ      | line 3: the zone "ｅａｓｔ" is spelled "east"
            host,zone/a,z/host,zone          | line 3: the header is here a second time
            host,zone/a,"z                   | not valid CSV
            """)
    void refusesWithTheLineAndTheCause(String lines, String cause) {
        String message = assertThrows(CliException.class, () -> read(lines.replace('/', '\n'))).getMessage();
        assertTrue(message.contains(cause), message);
    }
}
