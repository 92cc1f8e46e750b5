# The event stream of `/v1/feed` was cut on a slow link

- **Found by.** A model tester, whose part was the clients.
- **How it showed.** With 20 kB events at 1 Mbit/s, the node closed the stream after 46 s, in its second message. `limit=1` changed nothing.
- **Cause.** One message held all that the follower had fetched, up to eight pages, and a reader has 30 s to take a message.
- **Fix.** A batch is cut into pages at `limit`, and at 48 KiB or eight cursors' worth. Each is encoded in its turn, and the key is checked before each. The same reader then ran for its whole 100 s.
- **Test.** `HttpClusterTest.messagesOfEveryTenantsFeedAreShortAndEachIdResumesAfterItsOwn`.
- **Cost.** Cursors can add a quarter to a backlog's bytes, and more with a small `limit`. One reader's pages are no longer encoded on several cores. The effect on its top speed was not measured.
