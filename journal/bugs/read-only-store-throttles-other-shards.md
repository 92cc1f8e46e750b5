# A read-only store throttled shards that had room

- **Found by.** A model tester, whose part was the core.
- **How it showed.** The store took no writes, and two members of one idle shard had nearly full disks. Its leader refused 85% of the appends to another shard, on other disks.
- **Cause.** A member tells its leaders of its room unless it knows of an outage. But only leaders write to the store, so the members knew of none.
- **Fix.** A leader that knows of an outage heeds no member's room.
- **Test.** `ArchivePaceTest.membersThatFillWhileTheStoreTakesNoWritesSlowNothing`.
- **Cost.** Those members fill, as in any outage.
- **Left.** Beside a store that works, the pace is still one for all of a leader's shards, until the members' trims have caught up (`theirLeadersShardOnOtherDisksIsNotSlowed`, expected to fail).
