# `read --position` skipped events when its output was a socket

- **Found by.** A model tester, whose part was the clients, as a lead. Another model showed it on real processes.
- **How it showed.** With `head -5` at the far end of a socket pair, as ksh and Node.js join processes, the position passed all 600 events, six times of six. `--group` did the same.
- **Cause.** `OutputPipe` waited for the reader only on a FIFO. Anything else counted as delivered once written.
- **Fix.** On a socket it waits for `SIOCOUTQ` to be 0. A Unix socket's queue also empties when its reader closes, but the kernel first sets an error if that drops data, so the
  error is looked for after the queue. Over TCP the queue shows only that the other machine has the event, and no sender can know more.
- **Test.** `ReadFeedTest.aPositionCountsOnlyWhatASocketsReaderTook`.
- **Cost.** With a position, a socket is written as a pipe is: the first 256 events one at a time.
