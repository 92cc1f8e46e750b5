package dev.hawser.client.feed;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Gap;
import dev.hawser.api.Reply;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.List;
import org.junit.jupiter.api.Test;

class OldReadersTest {
    /** A client from before format 4 reads a reply's first fields, and ignores the rest. */
    @Test
    void aPageThatLacksRemovedEventsBeginsAsABadRequest() {
        Gap gap = new Gap("t", null, Gap.Reason.DELETED, 4, 1, 2);
        for (Reply page : List.of(new Reply.Page(List.of(), 0, 3, "token", 1, 4),
                new Reply.FeedPage(List.of(), 5, false, List.of(), 9, List.of(), List.of(gap)))) {
            WireWriter out = new WireWriter();
            page.write(out);
            WireReader old = new WireReader(out.toBytes());
            assertEquals(List.of(6, ErrorCode.BAD_REQUEST.ordinal()), List.of(old.u8(), old.u8()));
            assertEquals(page, Reply.read(new WireReader(out.toBytes())));
        }
    }
}
