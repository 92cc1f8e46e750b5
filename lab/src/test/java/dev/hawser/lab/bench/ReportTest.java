package dev.hawser.lab.bench;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import dev.hawser.api.ErrorCode;
import dev.hawser.api.Reply;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReportTest {
    @Test
    void aMissCountsOnlyInTheMinuteOfItsAppend() {
        Recorder recorder = new Recorder(200 * Recorder.SECOND);
        recorder.delivered(62 * Recorder.SECOND, 3 * Recorder.SECOND);
        recorder.append(179 * Recorder.SECOND, 181 * Recorder.SECOND, Reply.Failure.of(ErrorCode.UNAVAILABLE, "down"));
        Measurement.Run run = new Measurement.Run("test", "client", 1, 1, 200, 0, 10_000, null);
        Report report = Report.of(List.of(recorder.finish(run, 1, new Stalls(1), new Pacer(0), null, null)), true);
        assertEquals(List.of(false, true, false, true),
                report.minutes().stream().map(Report.Span::withinLimit).toList());
        assertEquals(3000, report.timeline().get(59).groupLagMs(), 30);
        assertFalse(report.withinLimit());
    }
}
