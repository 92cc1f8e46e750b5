# A command failed when its output was a non-blocking pipe

- **Found by.** A model, as a lead. A real `read` of 19 MB into such a pipe, whose reader was late, then showed it.
- **How it showed.** It exited 1 with "Resource temporarily unavailable" once the pipe was full. Any process that shares a pipe can make it non-blocking.
- **Cause.** `FileOutputStream` throws on `EAGAIN`, and does not say how much it has written.
- **Fix.** `StandardOutput` writes through the stream's channel, which does, and waits for room.
- **Test.** `ReadFeedTest.aNonBlockingPipeThatFillsIsWaitedFor`.
- **Cost.** A look each millisecond while such a pipe is full.
- **Left.** Standard input and standard error are still plain streams, and were not tried.
