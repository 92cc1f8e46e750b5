package dev.hawser.archive.volume;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hawser.protocol.crypto.Sha256;
import dev.hawser.protocol.ids.Id128;
import dev.hawser.wire.WireWriter;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;

class BodyPageTest {
    /** With other bytes, an upgraded node could not write again what the store loses of volumes that are not yet trimmed. */
    @Test
    void theLibraryCompressesAsItDidWhenVolumesWereWritten() {
        WireWriter out = new WireWriter();
        try (BodyPage.Writer page = new BodyPage.Writer()) {
            for (int event = 1; event <= 2000; event++) {
                byte[] text = ("{\"invoice\": " + event + ", \"cents\": " + event * 7919 % 10007
                        + ", \"currency\": \"EUR\"}")
                        .getBytes(StandardCharsets.UTF_8);
                page.add(text, 0, text.length);
                if (event == 200 || event == 800 || event == 2000) {
                    page.end(Id128.ZERO, out);
                }
            }
        }
        assertEquals("10707 84b5bebb2838a95755574ce9bd4ab4138ef7eb35072e0b542b580fe410f93e58",
                out.size() + " " + Sha256.of(out));
    }
}
