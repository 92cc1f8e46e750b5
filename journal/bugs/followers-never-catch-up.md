# Readers filled a slow link, and got nothing

- **Found by.** A model tester, whose part was the clients.
- **How it showed.** With no fault, three followers on one client behind 100 Mbit/s got no event for 483 MB. A plain `read` of 10 MB at 4 Mbit/s exited 1, and an import of 12 MB exited 3.
- **Cause.** A page that was 700 ms old was asked of the next replica, also while it was arriving, so the link carried it five times. Readers asked for eight pages at
  once whatever the link. Pages then missed their deadline, were thrown away on arrival, and were asked for again behind the rest.
- **Fix.** While any connection of the client is receiving without a break, a page is not copied until it is 5 s old or its node has been silent for 3 s. Followers, scans, reading
  ahead and imports begin with two pages or appends, add one for each that comes within 1 s, and halve that for one that takes over 2 s (`LinkWindow`).
- **Tried.** First each connection was judged alone, and a call was copied once a later one had been answered. That still wasted half of 100 Mbit/s, and three quarters of 20: a full
  link starves some connections into silence, and a reply that waits for its lease looks unanswered. A longer deadline would break the promise that each call ends by it. Smaller
  pages do not help, since an append is never parted.
- **Measured.** Three followers, 2 kB events, `tc tbf`, one run each. At 100 Mbit/s they got 300 MB for 347 carried, and at 20 Mbit/s 94 for 168, with no append failing
  beside them. Without the copy at 5 s, and on idler cores, that was 153 for 168; it stays so that a follower still leaves a stuck replica within 7 s.
- **Test.** `SlowLinkTest`, `SlowPagesTest`, `ImporterTest.fewAppendsAreUnderWayWhileEachIsSlow`, `ScanTest.aSlowPageIsFollowedByOneOnly` and `ReadAheadTest.guessesThatAreSlowStayFew`.
- **Cost.** A reader reaches eight pages at once only after six. While a client's link is busy, a page at a silent node waits 3 s, one that a node sits on waits 5 s, and no
  token read of several events is hedged. A reader or an import whose calls take over 2 s for another reason, such as a slow archive, also has fewer under way.
- **Mended later.** `Pager` asked eight shards at once, so a page or a group's batch of large events needed a link that carries 8 MiB within the timeout. [A wave now follows the link](j72-page-asks-for-more-than-the-link-carries.md).
  [Slow uploads](slow-upload-is-copied.md) and [exports](export-fills-a-slow-link.md) were mended too.
- **Tried for that, and left out.** One `LinkWindow` under `ReadAhead`, with a queue for every page and guess of a `Feeds`. The `read` of 19 MB at 4 Mbit/s then passed, in 53 s. But time in the queue is outside
  every deadline: over two links of 2 Mbit/s the first event was printed after 26 s, against 11 s without the queue, and a call must end within its 10 s. By reading, two fetches from a shard that is down would also
  hold up every other reader of that `Feeds`. A fix must end the page at its deadline with what has come, and give the shards that it did not ask the next turn. That was not built.
