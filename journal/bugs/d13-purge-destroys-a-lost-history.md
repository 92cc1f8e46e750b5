# A purge destroyed a lost history

**Found by** model testers of erasure, of the known issues and of the operator's tools.

**How it showed.** A plain purge said that it had kept a lost history, which could then no longer be restored. `--drop-lost-history` deleted a held tenant's last copy.
And a plain purge deleted the volumes that a restore had missed for want of their certificates.

**Cause.** `ShardPurge` deleted the old heads whatever it had decided about strays, read no hold, and took a missing certificate as proof of an abandoned upload.

**Fix.** `Strays` judges before the first change. A base is abandoned only if the live log has its last entry. An object without a sound base is abandoned only if there
has been no recovery or restore since the last finished purge. Anything else needs the option, and no hold on a tenant that may be in it.

**Tests.** `LostHistoryTest`, `GoneTest.aLostHistoryStaysWhileATenantInItHasAHold`.

**Cost.** A shard's archive is not purged at all while it has a lost history, and one tenant's hold can prolong that. A hold placed in the moment between the look and the deletions is missed.
