# An accepted loss went on from empty disks, beside a member that had everything

- **Found by.** A model tester, whose part was the core.
- **How it showed.** Three of five disks were lost, one node was missing, and one ran with every event. After the two vouches that `status` advised, six of eight tenants had no events.
- **Cause.** A vouch makes a vote count. After an accepted loss it is a vouch for an empty disk, and the three of those were a majority that needed no word from the fourth.
- **Fix.** Unless recovered members alone are a majority, a candidate needs the pre-vote of every voter that it can reach (`Candidate.passesOverACopy`). A member that refuses, since its log is
  better, may stand without a vouch of its own once another member has one.
- **The same mistake elsewhere.** A vouch covers every replica of its node. In a shard that had lost only two disks, those two and a member that lagged proved a stale read fresh, in the simulator.
  Reads now count only recovered members, and a loss is not accepted in a shard that has a leader.
- **Not chosen.** Ordering the vouches in the command: the third lands within milliseconds of the second, so the election is a race. A time after which the candidate goes on: a slow survivor would lose its copy.
- **Test.** `LostMajorityTest.aVouchedMajorityGoesOnFromTheBestCopyThatRuns` and the two after it, and the planted `vouch-passes-over-a-copy`.
- **Cost.** After a vouch, a member that sends heartbeats and no pre-votes holds the shard up until it is stopped.
