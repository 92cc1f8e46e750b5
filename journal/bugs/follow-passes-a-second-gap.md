# `read --follow` told of each kind of gap only once

- **Found by.** A model tester of the clients, on real processes (`follow-passes-a-second-gap-in-silence`).
- **How it showed.** A follower was paused twice while 6,000 events came and expired. It told of the first gap, and passed the second in silence.
- **Cause.** `FeedPrinter` kept every gap that it had told of, by its JSON. That names only the tenant, the stream and the reason.
- **Fix.** A follower or a worker tells of each batch's gaps. A read that ends still tells of each once, as its JSON lists them.
- **Test.** `RemovedAnswersTest.theCommandTellsOfALaterGapInTheSameStreamAsItFollows`.
- **Cost.** A line on standard error for each batch of a long expired backlog.
