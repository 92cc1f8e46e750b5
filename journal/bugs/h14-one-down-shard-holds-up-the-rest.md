# H14: healthy shards went unread beside ones that were down

- **Found by.** A model tester, whose part was clients, feeds and groups.
- **How it showed.** A dead worker's healthy shards were not taken over in 75 s while another shard had no majority. A busy HTTP worker
  never replaced a dead one whose event lay behind 200,000 of another type. A follower that was catching up gave nothing for 60 s at a
  stretch.
- **Cause.** A look failed as a whole, and the watcher forgot all whenever one of its own shards failed. Each of its pages also waited 10 s
  for that shard. A ticket kept nothing of an unfinished look. A follower's fetches from dead shards each held a place in its window for 10
  s.
- **Fix.** A `Look` goes shard by shard, reads only those that have just answered, and gives up its progress at any time, so a ticket
  carries it. A worker leaves out a shard that does not answer a probe (`Outages`), and forgets its watch only when it cannot reach the
  position. A follower's fetch gives up its place after 2 s, and the shards that wait for one must first show that they answer.
- **Tried.** A plain timeout on each fetch was rejected: a shard that is only slow, as one read from the archive, would never be read.
- **Test.** `WorkerTest.aDeadWorkersShardsAreTakenOverAndReadBesideOnesThatAreDown` and `aShardThatIsOnlySlowIsWaitedFor`;
  `TicketTest.aBusyWorkersLookGoesOnFromStepToStep`; `FeedOutageTest.aFollowerThatIsCatchingUpReadsOnBesideShardsThatGoDown`.
- **Cost.** An HTTP step waits up to 1 s for a look that has not ended. A follower can hold 16 pages in place of 8.
