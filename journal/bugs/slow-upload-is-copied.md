# A slow upload was sent to further nodes

- **Found by.** A model tester, whose part was the clients. It was left open in [the readers' fix](followers-never-catch-up.md).
- **How it showed.** An import of 12 MB at 4 Mbit/s exited 3 after 74 s, having sent 35 MB.
- **Cause.** The kernel's buffer hides an upload's progress, and pings queue behind it. So the node looked silent, and the append was copied over the same link.
- **Fix.** While a frame has been arriving for over 100 ms, the node sends empty frames, which every release's client takes as a sign of life. One that answers no ping tells this client
  that its link is full, and appends of over 64 KiB then wait as pages do. The same import took 30 s and sent 12.6 MB (`tc htb`, three nodes, one run each).
- **Rejected.** A reply with an id of its own: older clients would count it as an answer on a connection that is being replaced.
- **Test.** `SlowLinkTest.anAppendThatIsStillLeavingIsSentToNoOtherNode`, which replaces the expected failure. It takes the best of five tries, as its neighbour does; without the fix all five were copied.
- **Cost.** While any upload is slow, a large append at a silent node waits 3 s, and at one that sits on it 5 s, unless its shard has a new leader. A node reads the clock when a frame comes in parts.

## Slower links

- **How it showed.** At 1.5 Mbit/s the import still exited 3, with "no majority answers".
- **Cause.** Its smallest window let 1 MiB leave at once, and its first 2 MiB. That outlasted the deadline, and the 4 s lease whose questions queue behind it.
- **Fix.** The window runs from 96 KiB to the same 6 MiB, and bounds each append too. The import then took 75 s at 1.5 Mbit/s and 132 s at 0.8, sending under 13 MB. At 4 Mbit/s it took 37 s.
- **Test.** `ImporterTest.aLinkThatCarriesHalfAMegabyteWithinADeadlineIsEnough`.
- **Cost.** An import begins with 384 KiB, not 1.5 MiB. One whose appends take over 2 s for another reason, such as a slow archive, falls to 96 KiB, not 768. One event must still cross the link within a deadline.
