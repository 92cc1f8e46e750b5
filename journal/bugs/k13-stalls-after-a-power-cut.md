# K13: stalls after a majority's power cut, and beside two full disks

- **Found by.** A model's runs on five machines: 19 to 43 s from a majority's power cut to the last slow append, and 18 to 25 s for one node's beside two full disks. Both times include the outage.

## A term that could not begin was kept for 12 s

- **How it showed.** In the simulator, three nodes restart beside two full disks, or an emptied member restarts again during the first election. The shard then took no writes for over 12 s. A script had hidden the first by allowing 15.
- **Cause.** A term that everyone has elected begins once each member holds its first entry or has stood aside, and only the incarnation that it seats can do that. A full member gives up its seat, and a restart changes it.
  A new term mends this, and a leader steps down for one, but not while its own term was of that kind. It then waited as if the member were about to catch up.
- **Fix.** It also steps down if a member that is far behind is not the incarnation that it has seated (`PassOver.wouldHelpANewTerm`).
- **Tests.** `StandingAsideTest.aMajorityThatRestartsBesideTwoFullDisksDoesNotWaitOutAHopelessTerm` and `norDoesOneWhoseEmptyMemberRestartsAgainBeforeItHasStoodAside`.
- **Cost.** None. A leader still keeps its term for 3 s.
- The logs of the five machines are gone, so we cannot say that they met it.
