# A member that had been away at an accepted loss never caught up, and could stop its shards

- **Found by.** A model tester, whose part was the core.
- **How it showed.** The member came back with entries and terms that the shard had given up. It refused its leader's entries for good, or won elections and could commit nothing. No alarm was raised.
- **Cause.** Only a retirement made a replica ask whether its log was the shard's.
- **Fix.** A replica that is not recovered asks the same once it has been led, or has led, for five failure timeouts with no commit (`LogAudit`). If a majority signs another entry in the place of one of its own
  that no later term would replace, it starts again empty, with an alarm.
- **Not chosen.** A recovery that leaps past every lost term would spare the shard the elections that this member forces. But it is a new rule for terms, and the member must still be emptied.
- **Test.** `ReturningMemberTest`, and the planted `keep-what-was-given-up`.
- **Cost.** A shard can stall for some seconds when such a member returns. A replica that waits long for its turn to copy costs its peers one round of signatures.
