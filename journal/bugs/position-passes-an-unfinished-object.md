# `read --json --position` skipped the events of an unfinished object

- **Found by.** A model tester's reading, whose part was the clients. The test shows it on real processes.
- **How it showed.** A read that was interrupted, or that failed between two pages, left JSON that no parser takes. Its position had moved past those events, so the next read left them out.
- **Cause.** An event counted as delivered once its bytes had left, which is right only for formats with a line for each.
- **Fix.** The position moves once the object's end has been delivered.
- **Not chosen.** Closing the object at an interruption. A kill would still skip.
- **Test.** `ReadFeedTest.aPositionCountsNothingOfAnObjectThatWasNotFinished`.
- **Cost.** Such a read starts again from its position; `--limit` bounds that. A save that fails now exits with 1 after the whole object, and not before its end.
