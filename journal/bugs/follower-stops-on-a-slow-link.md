# A follower with a backlog stopped for good on a slow link

- **Found by.** A model tester, whose part was the clients, with five healthy nodes and `read --follow` behind 2 to 6 Mbit/s.
- **How it showed.** The count of events stood still for good, while the link stayed full.
- **Cause.** [`LinkWindow`](followers-never-catch-up.md) did not bind a follower. One of up to four shards fetched from all at once, and a wider one gave a fetch's room away after 2 s, as if its shard were down.
  The pages were then copied at 5 s, missed their deadline, and were asked for again.
- **Fix.** An overdue fetch keeps its room while the client's link is busy. Once a fetch has taken over 2 s on a busy link, the follower also fetches few shards as it does many, and asks for fewer events
  as the window shrinks. That ends when the window is whole again.
- **Tried.** Smaller fetches alone did not help 16 shards at 2 Mbit/s, since each append had 668 kB and is never parted. The window alone mended 4 Mbit/s and not 2, where a page of two appends takes over 5 s.
- **Measured.** 40 MB of 2 kB events, one run each. 16 shards at 4 Mbit/s were read in 90 s, for 42 MB carried. At 2 Mbit/s 16 shards reached the link's rate after 30 s, and four after 80 s, of which 50 brought no event.
  One client's 40 followers behind 50 Mbit/s, which a tester had also seen stop, got all their 192 MB in 80 s, for 442 MB carried. Nothing bounds their first pages together.
- **Test.** `SlowPagesTest.anOverduePageKeepsItsRoomWhileTheLinkIsBusy` and `aFollowerOfFewShardsTakesThemInTurnOnceTheyHaveFilledTheLink`.
- **Cost.** While other traffic keeps the client's link busy, a fetch from a shard that is down holds its room until its deadline, and pages are smaller for a few fetches afterwards.
- **Left.** The first pages are still whole, and their copies must drain. By reading, one append that takes the link over 5 s is still copied. A node's followers for HTTP do not look at the link.
