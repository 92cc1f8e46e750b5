# A slow upload was sent to further nodes

- **Found by.** A model tester, whose part was the clients. It was left open in [the readers' fix](followers-never-catch-up.md).
- **How it showed.** An import of 12 MB at 4 Mbit/s exited 3 after 74 s, having sent 35 MB.
- **Cause.** The kernel's buffer hides an upload's progress, and pings queue behind it. So the node looked silent, and the append was copied over the same link.
- **Fix.** While a frame has been arriving for over 100 ms, the node sends empty frames, which every release's client takes as a sign of life. One that answers no ping tells this client
  that its link is full, and appends of over 64 KiB then wait as pages do. The same import took 30 s and sent 12.6 MB (`tc htb`, three nodes, one run each).
- **Rejected.** A reply with an id of its own: older clients would count it as an answer on a connection that is being replaced.
- **Test.** `SlowLinkTest.anAppendThatIsStillLeavingIsSentToNoOtherNode`, which replaces the expected failure. It takes the best of five tries, as its neighbour does; without the fix all five were copied.
- **Cost.** While any upload is slow, a large append at a silent node waits 3 s, and at one that sits on it 5 s, unless its shard has a new leader. A node reads the clock when a frame comes in parts.
