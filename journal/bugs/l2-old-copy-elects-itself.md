# L2: an old copy from the days of one node elected itself

- **Found by.** A model tester, whose part was consensus and membership.
- **How it showed.** A cluster of one node was copied and grew to three. Put back, that node served stale reads as fresh and acknowledged an append that the others never had.
- **Cause.** An election by everyone assumes that one voter's disk is current. With one or two voters, all can be old within the promise. Only a voter asked whether
  the generation was over, and a candidate's own vote skipped that.
- **Fix.**
  - A replica whose generation is settled past does not stand, lead or answer (`Replica.isSuperseded`).
  - Few voters that do not count wait until their node has listened for 3 s, has reached its pin, and holds the directory of every peer that it hears (`OldCopies`).
  - They then need a pre-vote from each node of every later generation, since a move can end before the directory hears of it (`Witnesses`). That takes no new message.
  - A copy with one or two voters whose generation is over is dropped once another member leads, as it may have led itself on.
  - A node with few voters stops serving once half of its peers have had another directory for three failure timeouts. At first it only stopped renewing its trust, which left it 27 s.
  - A caller with a certificate in force, whom the directory does not know, counts as a peer with another directory until it sends a heartbeat. A second model tester found the need: after a rotation, peers hang up on
    the copy's retired key, so it heard no heartbeat and elected itself. If its authority is retired too, a peer's TLS ends before it has shown its own certificate, so it calls once more only to show that (`Dialler`).
- **Wrong guesses.** A probe's ack cannot stand for a witness: a learner may hold entries that its leader never synced, and the ack does not name its voters.
  Dropping every superseded replica would empty honest laggards, and the last copy after a loss.
- **What cannot be fixed.** A whole bundle from the days of one node, started where no peer reaches it, is exactly a cluster of one node. It serves until it has heard them, and must then be emptied.
- **Tests.** `sim/run --resize`: with `stand-without-listening` planted, 4 of the first 40 seeds fail. Sixty seeds did not find `stand-without-witnesses`, so that,
  `keep-a-copy-left-behind` and `serve-when-outvoted` have scripts in `OldCopiesTest`. Callers are in that class and in `PeerLinksTest`.
- **Cost.** A shard of one or two members serves 3 s later after each start, the first included. In a move it waits for the new nodes, or for a vouch. One lying peer can
  make such a shard wait for a vouch too. A follower that lags a whole move refuses token reads until it has caught up.
- **Witnesses of the release before,** by reading. They answer as voters would. What they grant, a new witness would grant too, so nothing unsafe follows. They refuse if they hold an entry that the candidate lost in a power cut.
  The shard then waits until that node is upgraded, or for a vouch. The candidate cannot tell that refusal from a true objection, so only the witness can mend it.
