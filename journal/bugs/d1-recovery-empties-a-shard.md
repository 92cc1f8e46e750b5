# D1: a recovery emptied a shard whose one intact member was paused

- **Found by.** A model tester, whose part was outages and the operator's commands.
- **How it showed.** Two of three disks were lost. The third member paused for 14 s while `node vouch --accept-loss 3 4` ran. The command recovered the shard "with no entries", and exited with 0.
- **Cause.** Once the emptied members were a majority, only they had to be named. Silent members were ignored.
- **Fix.** `LossConsent` makes the decision for the command and the simulator, from `ClusterStatus.mayHaveMore`, which `status` uses too. Every silent node that may have more must be named:
  members, a move's newcomers, and former members if the move to the present ones is lost.
- **What a second tester showed.** Naming is not enough. A member that ran at a new address was silent to the command, so `status` would have advised naming it. No word now passes over a node that its peers hear.
  A third saw by reading that an emptied peer which had never heard of a dead node would then block the recovery for good. Such a peer no longer counts.
- **The same mistake elsewhere.**
  - After it had made a newcomer a voter, the command looked at the cluster again, and chose among those who answered then. It now checks the consent for every plan, and halts every node that it first chose among.
  - Only the first plan was checked against purges and lost moves, and the second was signed. A model reviewer found that by reading. `Salvage.plan` now makes and checks both.
  - A plain `node vouch` for a node whose loss had once been accepted ran a recovery without any silent member, which the manual never said. It now refuses that node, like any empty one.
- **Tests.** `UnknownCopiesTest.aShardIsNotEmptiedWhileItsLastKeeperIsSilent` and `norIfThatFallsSilentOnceItHasBeenChosen`. Planted as `recovery-passes-over-the-silent`, which `sim/run --recover` finds.
- **Cost.** A shard stays down until its silent members answer or are named.
