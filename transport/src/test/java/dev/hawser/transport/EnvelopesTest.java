package dev.hawser.transport;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Event;
import dev.hawser.api.Reply;
import dev.hawser.api.Request;
import dev.hawser.api.ShardRange;
import dev.hawser.wire.MalformedException;
import dev.hawser.wire.WireReader;
import dev.hawser.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** What each end makes of a later release's requests and replies. */
class EnvelopesTest {
    private static final Reply.Appended APPENDED = new Reply.Appended(7, "token", 1);
    private static final Request APPEND = new Request.Append("k", "t", "s", 0, List.of(Event.json("e", "", "1")));
    private static final int NEW = 200;

    @Test
    void anAddedReplyFieldIsIgnored() {
        assertEquals(APPENDED, reply(out -> {
            APPENDED.write(out);
            out.string("added");
        }));
    }

    /** Every call begins with one, and a node of that release refuses a request with an added field. */
    @Test
    void aLookupIsAsTheReleaseBeforeReadsIt() {
        WireWriter out = new WireWriter();
        new Request.Locate("k", "t", 5).write(out);

        assertArrayEquals(new byte[]{3, 1, 'k', 1, 't', 5}, out.toBytes());
    }

    @Test
    void aKeyDelimiterComesBehindARefusalForTheReleaseBefore() {
        Reply.Located located = new Reply.Located(new ShardRange(1, 2, 3, "/"));
        WireWriter out = new WireWriter();
        located.write(out);
        WireReader old = new WireReader(out.toBytes());

        assertEquals(List.of(6, 0, 0), List.of(old.u8(), old.u8(), old.u8()));
        assertTrue(old.string().contains("upgrade the client"));
        assertEquals(located.shards(), ((Reply.Located) reply(located::write)).shards());
    }

    @Test
    void anUnknownKindOfReplyIsAnUnknownOutcome() {
        assertEquals(ErrorCode.OUTCOME_UNKNOWN, ((Reply.Failure) reply(out -> out.u8(NEW).string("?"))).code());
    }

    @Test
    void anUnknownErrorIsAnUnknownOutcomeUnlessTheWireSaysThatNothingWasWritten() {
        for (int fallback = 0; fallback < 256; fallback++) {
            int said = fallback;
            Reply.Failure failure = (Reply.Failure) reply(
                    out -> out.u8(6).u8(NEW).u8(said).string("the tenant is frozen").number(3).number(9));
            assertEquals(
                    said == 0 ? ErrorCode.BAD_REQUEST : said == 8 ? ErrorCode.UNAVAILABLE : ErrorCode.OUTCOME_UNKNOWN,
                    failure.code());
            assertEquals("the tenant is frozen (error 200, which is newer than this client)", failure.message());
        }
    }

    @Test
    void errorCodesKeepTheirNumbersAndFallbacks() {
        List<String> sent = new ArrayList<>();
        for (ErrorCode code : ErrorCode.values()) {
            WireWriter out = new WireWriter();
            Reply.Failure.of(code, "").write(out);
            sent.add(out.array()[1] + " " + code.code() + " " + out.array()[2]);
        }
        assertEquals(List.of("0 bad_request 0", "1 bad_token 0", "2 unauthenticated 0", "3 forbidden 0",
                "4 version_conflict 0", "5 id_conflict 0", "6 too_large 0", "7 overloaded 8", "8 unavailable 8",
                "9 behind 8", "10 disk_full 8", "11 outcome_unknown 11", "12 misrouted 8"), sent.subList(0, 13));
    }

    @Test
    void aRequestWithAnUnknownKindOrFieldIsNotServedAndTheNextIs() {
        WireWriter out = new WireWriter();
        sized(out, body -> body.u8(NEW).string("?"));
        sized(out, body -> {
            APPEND.write(body);
            body.string("added");
        });
        sized(out, APPEND::write);

        WireReader in = new WireReader(out.toBytes());
        assertNull(Envelopes.readRequest(in));
        assertNull(Envelopes.readRequest(in));
        assertEquals(APPEND, Envelopes.readRequest(in));
    }

    @Test
    void aReplyCannotReadIntoTheNext() {
        assertThrows(MalformedException.class, () -> reply(out -> out.u8(0).number(7)));
    }

    /** Reads the reply, and checks that the one after it is found. */
    private static Reply reply(Consumer<WireWriter> body) {
        WireWriter out = new WireWriter();
        sized(out, body);
        Envelopes.writeReply(2, APPENDED, out);
        WireReader in = new WireReader(out.toBytes());
        Reply first = Envelopes.readReply(in);
        assertEquals(2, in.number());
        assertEquals(APPENDED, Envelopes.readReply(in));
        return first;
    }

    private static void sized(WireWriter out, Consumer<WireWriter> body) {
        int start = out.beginSized();
        body.accept(out);
        out.endSized(start);
    }
}
