# Two old disks and a member that had missed the growth elected themselves

- **Found by.** A model tester, whose part was the core.
- **How it showed.** A cluster of three grew to five while node 3 was down. The data folders of nodes 1 and 2 were put back, and started with node 3. The three served stale reads as fresh, and replaced an acknowledged event.
- **Cause.** [The fix for old copies](l2-old-copy-elects-itself.md) asked whether *all* voters could be a minority of a later generation. But only a majority of them must store a move, and two of three are a minority of five.
  It also made only the candidate wait, and node 3 had no sign of its own that anything was old.
- **Fix.** Voters are few if a majority of them could be such a minority, so three are. A voter that does not count waits as a candidate does: for 3 s of listening, its pin, and its peers' directories.
  A shard that three found together does not wait. One peer's word cannot stop three members from serving.
- **What cannot be fixed.** If the two are whole bundles, and no later node reaches the three, they are exactly a cluster of three after a power cut. Making the growth wait for the third member would not help:
  it can be removed while it is down, and come back unaware.
- **Test.** `OldCopiesTest.twoOldCopiesAndAMemberThatMissedTheGrowthToFiveElectNobody`, and the planted `three-are-not-few` and `vote-without-listening`.
- **Cost.** A shard of three members serves 3 s later after a restart of two or all. In a move it then waits for the new nodes too, or for a vouch. One lying peer can make it wait for a vouch.
  A second model tester of the core met that wait, with a new node that was down. It stays, as an expected failure in `OldCopiesTest`: that node alone could say whether the move ended and the shard then grew.
