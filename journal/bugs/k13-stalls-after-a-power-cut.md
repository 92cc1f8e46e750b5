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

## The rest is the outage and the start of the JVMs

Five nodes with 32 shards and an archive shared four cores with their load, which is about as crowded as the five machines were. A power cut was a silent cut of the links and a kill. Each row is one fault, before the fix.

| Fault | Longest stall | Until the processes were started | Until the last had opened its store | Rest |
|---|---|---|---|---|
| Three of five | 15.3 s | 4.0 s | 5 s | 6 s |
| All five | 18.1 s | 5.3 s | 8 s | 5 s |
| One, beside two full disks | 11.1 s | 5.3 s | 2 s | 4 s |
| The same | 8.0 s | 2.2 s | 4 s | 2 s |

The nodes reported 1 to 8% of room. In the last part their logs show only elections and their first commits. Real machines must also boot.

In the simulator, which has no lack of cores, 254 seeds cut the power of three to five nodes, some with an emptied disk. The restarted nodes' messages were then up to 3 s late, for up to 30 s. Every shard took writes within 6 s of the end of that.

**Wrong guesses.** The doubled waits after terms without a leader can reach 19 s, but no seed waited that long. And a first sweep stalled for good only because its load was more than the simulator's tiny store can write.
