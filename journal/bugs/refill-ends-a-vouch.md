# A directory elected nobody after the vouches that `status` advised

- **Found by.** A model tester, whose part was consensus and membership.
- **How it showed.** The directory's three members lost their disks while it was moving to a node that was down. After `--accept-loss` and a
  vouch it had no leader, and `status` promised an election. A second vouch ended that.
- **Cause.** The vouched winner made its log again (`LogRefill`), as a new and unverified incarnation. No other log could now win, and it could
  not stand without a pre-vote from the node that was down (`Witnesses`).
- **Fix.** The new incarnation needs no witnesses if the one that it replaces was vouched for. Its own voice still counts in no majority.
- **Not chosen.** Keeping the vouch itself would reuse an incarnation's id. Sparing every replica of a vouched boot would cover those that
  were empty at the time, or that the command left out.
- **Test.** `RefillTest`, and the planted bug `end-a-vouch-at-a-refill`.
- **Cost.** None on the path of appends or reads.
