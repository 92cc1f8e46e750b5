# A follower said that there was no more, with most of its backlog unread

- **Found by.** A model tester, whose part was the clients and connectors.
- **How it showed.** The event stream of `/v1/feed`, and a Java follower, said `more: false` after 668 of 20,000 events. No event was skipped by a reader that went on.
- **Cause.** It meant only that no shard waited for room to fetch. One whose fetch was under way, or that had not answered yet, did not count.
- **Fix.** There is more while a shard's last page had more, or it has yet to be proven current. That proof can come with no event, so the stream then sends an empty page.
- **Test.** `FeedOutageTest.aFollowerSaysThatThereIsMoreUntilItHasReturnedItsBacklog` and `LongCallsTest.theStreamOfAllTenantsSaysThatThereIsNoMoreOnceItHasSentAll`.
- **Cost.** While that stream is owed such a page, its comments come each second.
