# A member that had been away at an accepted loss never caught up, and could stop its shards

- **Found by.** A model tester, whose part was the core.
- **How it showed.** The member came back with entries and terms that the shard had given up. It refused its leader's entries for good, or won elections and could commit nothing. No alarm was raised.
- **Cause.** Only a retirement made a replica ask whether its log was the shard's.
- **Fix.** A replica that is not recovered asks the same once it has been led, or has led, for five failure timeouts with no commit (`LogAudit`). If a majority signs another entry in the place of one of its own
  that no later term would replace, it starts again empty, with an alarm.
- **Not chosen.** A recovery that leaps past every lost term would spare the shard the elections that this member forces. But it is a new rule for terms, and the member must still be emptied.
- **Test.** `ReturningMemberTest`, and the planted `keep-what-was-given-up`.
- **Cost.** A shard can stall for some seconds when such a member returns. A replica that waits long for its turn to copy costs its peers one round of signatures.

## The first fix was incomplete

- **Found by.** A model tester, whose part was the recoveries.
- **How it showed.** A member that had only been paused or cut off still counted as recovered, so it never asked. It served the lost events to old tokens, refused new ones, and `status` said healthy.
  With a later term it won the election, and the shard took no writes. One that had restarted was not led, and so did not ask, if the shard had moved or been recalled: the others refused its term, and it theirs.
- **Fix.** A replica also asks while a leader keeps probing it, in any term, and while it leads a term that commits nothing. It goes on answering meanwhile, since sound replicas wait too.
- **Wrong guess.** That the probes were enough. A leader gets none. And that no replica need ask while a node is congested: the next tester kept one so with a slow disk (`soIsOneBesideANodeThatStaysCongested`).
- **Still incomplete,** as a tester of that fix showed. If the others had crashed since their last append, the returned member led them for good: it put only their last entries to the majority,
  and they no longer knew those to be committed. It now also fetches the entry at the commit from which each asks it to resend (`soIsOneThatLeadsMembersWhoHaveCrashedSince`, planted as `rival-only-at-the-end`).
  They cannot have forgotten every commit since the fork, since each acknowledged append was stored with one.
- **And again.** Two members that returned together copied the lost log from each other as each was emptied, and led by turns for good. An emptied replica now remembers the signed entry for a minute,
  and drops at once any log that contradicts it (`soAreTwoThatReturnAsAThirdRestarts`, planted as `emptied-member-forgets-the-proof`). Counting more entries as rivals did not end it.
- **A bug in the first fix.** A sound replica that waited for 3 s with an uncommitted entry gave up its seat, or was emptied, if an older term's entry had committed in that place. Such an entry now counts only if the replica knows of no later term,
  whose leader would replace it (`aSoundMemberThatWaitsKeepsItsLog`).
- **Tests.** `ReturningMemberTest.soIsOneThatWasOnlyCutOff` and `soIsAMemberOfAShardThatWasRecalledWithoutIt`; planted as `probed-member-never-doubts` and `leader-never-doubts`.
- **Cost.** A replica that is probed for 3 s with no commit costs its peers one round of signatures. While a node is congested it waits 15 s.
