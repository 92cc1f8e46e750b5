# A member that returned beside an emptied disk undid a recovery

- **Found by.** A model tester, whose part was the core.
- **How it showed.** One of three members was down at an accepted loss. Three events were acknowledged afterwards. Then one member lost its disk, and the absent one was started, as `status` advised.
  Every node served the events that had been given up, and the three were on no disk. `b6150dae` stalled instead.
- **Cause.** The recovery used the lost terms again, so the lost log passed for the newer and won the election. The emptied member copied it, the sound one stood aside, and those two were then the majority
  that [made the sound one drop its log](member-returns-after-accept-loss.md).
- **Fix.** Two rules.
  - A vouched majority leaps to a term that no lost history has reached: the era's first plus the seconds since 2020 (`Candidate`, `Host.recoveryTerm`). This is behind level 3, since older voters refuse a term that is not the next.
  - An emptied disk is not among the holders for whom others may stand aside (`Quorum.isMetPassingOver`). This also covers a recovery that made no leap: below level 3, or with the directory lost too, or with a clock that went back.
- **What failed.** The second rule alone. Where the lost history had been trimmed, the sound member took its base, and could not tell.
- **A bug that the test met.** A returning member that had trimmed past the shard's new end had no entry to compare, and never caught up. A later term at an index that it has committed is now proof enough.
- **Not chosen.** A leap by the directory's version: two recoveries can have the same. A check of each voter's commit by the candidate: it cannot be made behind a trim.
- **Left open.** Neither history is on a majority of disks, so the shard waits for an operator, with an alarm. To let the later term decide would lose the events again wherever no leap was made.
  Below level 3 a lost history that has been trimmed still wins. `ReturningMemberTest` has both expected failures.
- **Test.** `ReturningMemberTest.aMinorityThatReturnsBesideAnEmptiedDiskUndoesNoRecovery`; planted as `recovery-reuses-terms` and `emptied-disk-outvotes-a-copy`. `FoundDiskTest.aLaterTermBehindItsTrimIsProofEnough` catches `no-rival-behind-a-trim`.
- **Cost.** One more round of pre-votes after a vouch, and terms that take three more bytes. A shard that needs an emptied member among the holders now also waits for its members that are behind.
