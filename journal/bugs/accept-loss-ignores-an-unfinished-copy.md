# An accepted loss went on from empty disks, beside a newcomer that had part of the shard

- **Found by.** A model tester, whose part was the core.
- **How it showed.** The voters lost their disks while a move's newcomer was copying a shard of 30 MB. After the advised vouches the shard was empty, and the newcomer dropped what it had.
- **Cause.** A newcomer reports that it has lost data until it has caught up, and the command took no such replica for a copy. [The earlier fix](accept-loss-ignores-a-newcomer.md) covered only whole ones.
- **Fix.** The shard is recalled to an unfinished copy that is ahead of every whole copy and every voter's log (`ClusterStatus.holdersToRecall`). It goes to that node alone, which cannot lead until its own loss is accepted. `status` advises that next.
- **Test.** `ClusterDiagnosisTest.anUnfinishedCopyIsRecalledIfItIsTheBest`, of the choice and the advice. On real processes the shard went on with 6 of its first 6 events in two runs of two, and with none before the fix.
- **Cost.** Such a recovery needs level 3, and one or two more vouches.
- **Not tried.** The command could accept the holder's loss itself. But that is given up for all of a node's shards, and the operator has not named it.

## Two leads beside it that were no bugs

- **A vouch that leaves out the member with the best log.** With four of five running and the other three vouched for, the shard served within 2 s, with the entry that only the fourth had (`Terms.anyIsVouchedFor`).
- **Three of five members up, and no link between the two followers.** Each member learns of commits from a majority's acks, never from the leader's word, and a follower here hears two of five.
  If the followers had been serving, appends and reads worked at a non-member, and reads at the followers got 503. If they had restarted and been vouched for, they stayed "still catching up",
  and appends and reads got 503 at the non-member, which needs a majority's routes. No answer was wrong, and `status` named the link.
  The mix that was reported, of appends that succeed beside reads that get that 503, did not show.
