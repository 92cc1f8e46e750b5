# K8: a cursor of 0.1.0 can skip after a put-back, and no fix is possible

- **Found by.** A model's reading of the code and the manual.
- **How it shows.** Every data folder is put back, and a shard's log grows past the index of a cursor that 0.1.0 gave before that. The cursor is taken, and skips the new events up to it.
- **Cause.** Such a cursor is an index and nothing else.
- **Why it cannot be fixed.** Take one cluster that was put back and then grew to index 100, and another that grew to the same log with no put-back. A put-back leaves no trace, so
  their disks can be the same, and so are the bytes of a cursor at 90 from each. One must be refused, and the other must work, since what 0.1.0 stored opens whole.
- **What is done.** It is refused while the log is shorter, and past the cut of any restore, which does leave a trace. It gains a fingerprint with each shard that it reads, so the gap
  closes at a reader's first page after the upgrade.
