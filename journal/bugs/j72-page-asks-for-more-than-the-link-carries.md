# J72: a page of many shards missed its deadline on a slow link

- **Found by.** A model tester, whose part was the clients. It was left open by [an earlier fix](followers-never-catch-up.md).
- **How it showed.** `read` of 20 kB events on 16 shards exited 1 at 4 Mbit/s, at every try.
- **Cause.** `Pager` asked eight shards at once. Their pages shared the link, and all missed their deadline.
- **Fix.** A wave keeps its eight shards and their shares, but `Wave` asks for only as many at once as the client's `LinkWindow` allows. Those that have not been asked
  when the page's 5 s are over keep their turn for the next page. If the link is idle for 700 ms, the shards are silent and not slow, and the rest are asked.
  A page that took over 1 s on a busy link starts no reading ahead.
- **Rejected.** Smaller waves. A wave of one shard that is down would fail every page, and its neighbours would never be read.
- **Tests.** `SlowPagesTest.aPageOfManyShardsAsksForNoMoreThanTheLinkCarries`, which replaces the expected failure, and `silentShardsDoNotKeepAPageFromAskingTheOthers`. Both failed before.
- **Cost.** A new client's first page of eight shards takes three round trips, not one.
- **Open.** A node that makes a page for an HTTPS caller still asks eight shards at once, however slow its links to its peers. `SlowPagesTest` expects that failure.
  By reading, `Wave` does not fit there: the node's own shards answer at once and open the window, and on a busy node two silent shards would look like a slow link, and hold up the others. The limit belongs where the node forwards a fetch.
