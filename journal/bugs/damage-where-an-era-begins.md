# Damage in an era's first volume left a quick restore nothing of its shard

- **Found by.** A model tester of the operator's tools (`first-volume-of-an-era-blocks-restores-and-purges`).
- **How it showed.** In a cluster that had once been restored, one bit flipped in the chain of the era's first volume. `cluster restore --quick` could then only give the shard up, and no shard could be purged.
- **Cause.** Each base was checked for the entry that opened its era, and that entry is only in this object.
- **Fix.** If damage hides that entry, a certificate by keys in force does as well (`ShardCertificates.followsOpening`). Only this restore's authority can have enrolled those.
- **Tests.** `RestoreTest.soDoesItIfTheDamageHidesWhereTheEraBegins`, and `butNotOnTheWordOfKeysThatAreRetired` for its limit.
- **Left.** An era that `b6150dae` began has no authority of its own, so another restore's keys could pass. Such a shard is still refused.
