# Event streams of a tenant with eight shards ended a node with OutOfMemoryError

- **Found by.** A model, which sent 31 kinds of HTTPS request to a node of 128 MiB, each from all the 720 connections that its tenant may have,
  for 12 s on busy cores. Half of the readers never read. Only this kind ended the node.
- **How it showed.** In about one of six tries, with 45 streams of 2 KB events. The heap had 78 MB of pages that had already been sent.
- **Cause.** A fetch that takes 2 s queues a task to say so, which held the fetch's future and so its page. A payer's next steps go ahead
  of its waiting tasks, so hundreds of those waited while their pages were sent and no longer charged. The tasks of a closed follower kept pages too.
- **Fix.** A follower keeps its answers in a map of its own, which closing empties, and its futures hold nothing.
- **Wrong guess.** That the readers' leaving caused it, by closing reservations one after another. The node also ended with none gone.
- **Test.** `FeedOutageTest.aFollowersQueuedTasksKeepNoPage`.
- **Cost.** None.
