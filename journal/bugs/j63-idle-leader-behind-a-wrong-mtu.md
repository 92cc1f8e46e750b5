# J63: an idle leader that gets no large packet was never replaced

- **Found by.** A model, in [measuring the leader's score](../leader-score.md#a-leader-that-gets-no-large-packet).
- **How it showed.** Large appends never reached the leader, and it kept its shards.
- **Cause.** Followers sent a large message only to a busy leader that went quiet.
- **Fix.** A node that sends under 2 KB of entries a second, and is not slow, sends one to each leader in turn: each every 16 failure timeouts, and at most two in a failure timeout.
  It is the message of level 4, so no level is needed.
- **What failed.** At first every node probed. A node that was choked to 50 KB a second then spent 180 ms on each probe, and `PreferredZonesTest` failed.
- **Test.** `PreferredZonesTest.anIdleLeaderThatGetsNoLargePacketIsReplacedToo`, which failed before. No real link was tried.
- **Cost.** Up to 31 KB a second from an idle node.
