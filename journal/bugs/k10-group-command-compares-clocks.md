# K10: `read --group` compared its clock with the leader's

- **Found by.** A model, by reading the code. A model tester, whose part was clients, feeds and groups, found that the same command never
  ended on a busy tenant (H15).
- **How it showed.** Without `--follow` it ended once the oldest unsaved event was stamped after its own start. With a leader's clock ahead,
  it could end with older events unread. That was not reproduced with skewed clocks; the code plainly did it.
- **Cause.** `ReadCommand.work` compared times, and `FeedPrinter.work` asked only after an empty batch.
- **Fix.** It asks for the feed's end as it joins, and stops once no event lies between the saved cursor and that (`Feeds.isShortOf`). A
  busy worker asks once a second.
- **Tried.** First it waited for the end before it joined. A second model tester showed that it then read no healthy shard while any was
  down.
- **Test.** `ReadFeedTest.aGroupsCommandEndsThoughEventsKeepComing` and `FeedsTest.aReaderIsShortOfAnEndOnlyByEventsBeforeIt`.
- **Cost.** None.
