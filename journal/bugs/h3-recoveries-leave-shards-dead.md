# H3: the manual's recoveries left a shard or the directory dead

- **Found by.** A model tester, whose part was consensus and membership.
- **How it showed.**
  1. After `vouch --accept-loss`, or a put-back of copies from two times, the directory took no order and `status` said healthy.
  2. After `--accept-loss`, a shard whose best copy was from before a move never elected a leader.
  3. After a put-back, nodes that had been added later stayed at a version of the directory that did not know them.
- **Causes.**
  1. The log went on from fewer entries than the nodes had applied, so no delta of it could follow their copies. `status` looked only at the log.
  2. Voters refuse a generation that is over, and nothing could write the settled one into the log.
  3. A start made one pass over the deltas, in the order in which they were stored. A node that began from a base has stored the oldest last.
- **Fixes.**
  1. A member that is elected on a log that lacks an applied entry, or has committed another in its place, makes the log again from its copy (`LogRefill`). Deltas have no
     leader's seal, so it seals them itself, and a receiver that has applied an entry takes any seal on it. A majority of the members must have the same copy, so a node with a false one destroys nothing.
     After a restart of all, the directory's members also wait up to 3 s for their peers. A leader that cannot publish reports that it is not writable.
  2. The settled generation elects on such a log, by the usual rule with nobody seated (`AppendRules.electors`). While any member still holds the move it refuses, so this needs no word beyond the vouch.
  3. `DirectorySync.replay` keeps the deltas that come too early.
- **Not chosen.** Taking the copies back to the log would bring revoked keys back, and forget generations that other shards' logs name. Starting the log from a base needs an archive.
- **Wrong guess.** A winner that could not refill yet, since its peers' heartbeats were late, opened its term and forked the log. It now resigns.
- **Tests.** `LostMajorityTest`, in `sim` and in `cli`, with four planted bugs.
- **Cost.** The second fix is a new rule for a term's first entry, so it waits for level 3. A member of an earlier release refuses entries that were sealed again, until it is upgraded.
  A refill holds up that node's loop while it reads and seals the whole directory, and ends its vouch. If the members publish an entry before a node with a later copy
  starts, that node has another history, raises the alarm, and must be emptied. Nothing here is on the path of appends or reads.

## The late starter cannot be fixed

| Way | Why not |
|---|---|
| The members wait for every peer | Tried. They see the same after a plain power cut with one other node dead, and the directory then never came back. |
| The late node gives up its copy | It may have the only record of a revocation, and of generations whose logs hold acknowledged events. |
| The others give up theirs | They have confirmed orders since. |

`LateStarterTest` has both plays, and the second is expected to fail.
