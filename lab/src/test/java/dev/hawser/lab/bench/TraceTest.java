package dev.hawser.lab.bench;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.cli.support.CliException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TraceTest {
    private static final String HEADER = "at_us,op,tenant,stream,bytes\n";

    @TempDir
    Path folder;

    private Trace read(byte[] content) throws IOException {
        return Trace.read(Files.write(folder.resolve("t.csv"), content), 0);
    }

    private void assertRefused(String cause, byte[] content) {
        String message = assertThrows(CliException.class, () -> read(content)).getMessage();
        assertTrue(message.contains(cause), message);
    }

    @Test
    void readsAFileAsASpreadsheetSavesIt() throws IOException {
        Trace trace = read("""
                \uFEFFop,at_us,tenant,stream,bytes,note

                read,1700000000000009,7,"口座,1",,x
                append, 1700000000000002 ,7,"口座,1",10,
                ,,,,,
                append,1700000000000005,90000000000,b,0,
                """.replace("\n", "\r\n").getBytes(StandardCharsets.UTF_8));
        assertEquals(List.of(new Op(0, Op.Kind.APPEND, 0, 10), new Op(3000, Op.Kind.APPEND, 1, 0),
                new Op(7000, Op.Kind.READ, 0, 0)), Stream.generate(trace.operations(0)).limit(3).toList());
        assertArrayEquals(new double[]{2 / 3.0, 1 / 3.0}, trace.shares(), 1e-9);
    }

    @ParameterizedTest
    @ValueSource(strings = {"at_us;op;tenant;stream;bytes\n0;append;1;a,b;10,0\n5;read;1;#c;\n",
            "at_us\top\ttenant\tstream\tbytes\r0\tappend\t1\ta,b\t10\r5\tread\t1\t#c\t\r",
            "Monday's traffic,,,,,\n# quiet, mostly\n,At_us,op,tenant,stream,bytes\n0,0,append,1,\"a,b\",10.0\n1,5e+00,read,1,#c,",
            "sep=;\nstream;at_us;op;tenant;bytes;note, if any\na,b;0;append;1;10;\n#c;5;read;1;;x"})
    void readsAnySeparatorAndSkipsTitlesAndComments(String text) throws IOException {
        assertEquals(List.of(new Op(0, Op.Kind.APPEND, 0, 10), new Op(5000, Op.Kind.READ, 1, 0)),
                Stream.generate(read(text.getBytes(StandardCharsets.UTF_8)).operations(0)).limit(2).toList());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', value = {"1,write,0,a,1 | line 4: unknown op",
            "1,append,-1,a,1 | line 4: tenant must be",
            "1.5,append,0,a,1 | line 4: at_us must be", "1,append,0,a,2000000 | line 4: bytes must be",
            "#DIV/0!,read,0,a,1 | line 4: at_us must be", "1.7E+15,read,0,a,1 | line 4: at_us must be",
            "1,append,0,a | line 4: expected 5 fields", "1,append,0,,1 | line 4: the stream is empty",
            "1,append,0,\"a,1 | line 4"})
    void namesTheLineAndTheCause(String row, String cause) {
        assertRefused(cause, (HEADER + "0,append,0,a,1\n\n" + row + "\n").getBytes(StandardCharsets.UTF_8));
    }

    @Test
    void refusesWhatIsNotATrace() {
        assertRefused("line 1: the first row must be a header", "0,append,0,a,1\n".getBytes(StandardCharsets.UTF_8));
        assertRefused("no operations", HEADER.getBytes(StandardCharsets.UTF_8));
        assertRefused("not UTF-8", HEADER.getBytes(StandardCharsets.UTF_16));
        assertRefused("UTF-16", HEADER.getBytes(StandardCharsets.UTF_16LE));
        assertRefused("compressed with gzip", new byte[]{0x1f, (byte) 0x8b, 8, 0});
        assertRefused("line 2: at_us must be", (HEADER + "1.500,read,0,a,").getBytes(StandardCharsets.UTF_8));
    }
}
