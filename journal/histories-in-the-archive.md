# Histories in bases, the archive and cursors

[Named recoveries](named-recoveries.md) gives each history of a shard a signed name. This entry is about the four places outside consensus that had to
guess which history they held. Each fault was shown on real processes of `dd38d47e`, by a model tester.

## A base

A disk that turned up after a put-back won an election by its later terms. Its log was trimmed past the end of everyone else's, so it offered a base, and four
healthy replicas gave up their commits for it. The base's certificate was sound, since the same members had signed it in the history that was given up.

A replica now takes a base only if the base's slot at its commit is that commit, or a majority of the members sign the base's end now.

- **Asking a majority every time** was rejected, because the member that is behind may be the one that the majority needs.
- **Only the slot** would stop every such member in an outage of the store. The ballot in the base's last control entry covers the usual case there: the same
  leader made the commit, or was elected on an entry that this log holds. After two changes of leader in an outage, a needed member waits.
- **A wrong guess.** The first version still failed with three members. An emptied disk took the found disk's base, and then signed for it, which made two of three.
  An emptied member now signs nothing that it has only as a base.
- The guard alone would leave the found disk leading a shard that cannot commit. Its audit could not compare trimmed entries, and now looks them up in the archive.

## A restore

The archive heard of a recovery only with its first volume, so a restore in between brought back what was given up. Afterwards it saw two branches, and had only their
leaders' clocks to offer. The command now stores the record before any replica gets it, and each base holds its history's record in its last control entry.

- **Following any record** was rejected. A command can die after storing it, and the lost disks can then be found. Only a certificate or a delta of the new history
  shows that it took effect, so a record alone makes the restore ask. Each leader cuts the new history's first volume at once, which keeps that window short.
- **A history's name in the certificate** would have changed a signed format and gained nothing, since the certificate covers the base's digest.
- Clocks still order branches that no record tells apart, and only under `--history newest`. Archives of earlier releases have such branches.

## A put-back

With every data folder put back, the members agree, and only the archive knows better. A replica that has restarted therefore searches it before standing (`Sequels`, `OutdatedLogs`).

- **"The store lists a later certificate"** was rejected as the test. The longer side of an earlier release's fork would stop that shard after every power cut.
  The search follows `previous` links from the replica's own newest certificate instead, which the other side of an old fork does not have.
- **Waiting for the store** was rejected, since a power cut that also takes the store would then need an operator. A node went on after 5 s with no answer, until [that lost events](bugs/d8-silent-store-is-an-all-clear.md).
- That would let a put-back during an outage serve before any record exists. So a node counts its starts in its bundle and its data folder, and a folder with fewer keeps waiting.
  Whole bundles that are put back during an outage, or a copy from the same run, still cannot be told from a power cut. The leader raises an alarm once the store is back.

## The simulator

`sim/run --recover` was run on 100 seeds with the fixes out. With histories not kept apart, no check of a base and no search of the archive, a found disk overwrote healthy replicas
in 8 seeds. With a recovery's term also taken from a clock, as it used to be, that happened in 2, and in none once the clocks were kept right.
The mode's first runs on the real code found four stalls, among them founders that could not copy a log longer than their room for uncommitted entries.

## A cursor

`accept_loss` moved a reader to the cut, on the assumption that its log was the same up to there. A reader of another branch skipped the events between the two.

- **A part of the 32-bit fingerprint as the name** would have kept the format, so that older clients carried it unknowingly. It was rejected, since old
  fingerprints would look like names, and 12 bits are wrong too often.
- **A second, older anchor in each place** proves what is shared by a hash, with no names. It was rejected for its size, as a cursor over 4,096 shards would
  no longer fit in a request line, and because readers would get events again after an ordinary recovery.
- A cursor now lists its histories once, in 32 bits each, and spends at most a byte on each shard for up to 128 of them. One command gives all its shards one id for that reason.
- At first every cursor at level 4 was in format 3, and one save then stopped each Java worker of `dd38d47e` in that group. Keeping the names in the type of a position's event
  was built and dropped: it took 80 lines, and did nothing for a cursor that a service stores itself. The original history is now marked inside format 2, in a way that such a client
  reads and does not pass on. Only a shard that has had a restore or a recovery needs format 3.
- A reader of an unknown history starts that shard again. So does one that was lost in a put-back, since the shard may have served before the command named it, and
  the signed position is then later than the real parting. `Fork.exact` says which.
- **A wrong guess.** An accepted loss was at first taken to part exactly at the signed position. A model tester recovered from a leader that had died with ten uncommitted entries,
  which the others had replaced, and a reader skipped those ten. The record now also holds that log's commit. The seeds had missed it, since none left a leader such a tail.
