# Storing a seal once

## The problem

An entry of 2,048 bytes cost 2,760 on each disk, and 320 of those were its seal: a key with its enrolment, a signature
and a Merkle path. The first two, and the top of the path, are the same for all runs of a flush.

## The options

- **A record for the seal,** which runs name. Packing must then know which seals are still used, a repair must rebuild a
  record that no index knows, and a flush of one run grows.
- **The whole tree in that record.** It would save about 90 bytes more, but no single run from a peer could repair it.
- **A shared end.** The seal is written with its common parts last. If a record ends in 128 bytes or more of an earlier
  one in its group, the log stores a reference to them. The checksum stays that of the whole record.

Only the third was built. Readers get whole records, so replay, the audit and the packer did not change, and a packed
segment depends on no dead run. Damage to shared bytes fails each borrower's own checksum, so each is reported and
repaired like any other. A patch is longer than the record that it replaces, so it now states that record's length.

## The result

At 30,000 appends a second an entry takes 2,335 bytes of log, and 2,480 with its index. The old figure is from another
run, whose flushes may have been of another size.

It costs one more read, close by, for a run that is not in memory. Reading an entry does not touch the seal. Runs that
arrive by catch-up come shard by shard and share nothing, and at low rates padding dominates: at 750 appends a second an
entry took about 4,200 bytes.
