# D5: a member that had lagged deleted the last copy

- **Found by.** A lead from reading, which a model tester of the admitted limits showed.
- **How it showed.** A member stopped before an event was archived, and was drained. The others trimmed, and the store lost the object. The node deleted its log at its next start.
- **Cause.** It read back only what its own last certificate covered. So did a member that was offered a base, which also took its leader's word for a reading. Five other paths read nothing.
- **Fix.** `LastReadings` goes back from a certificate that covers the log's last event. A store that hides certificates therefore gains nothing. The node can write a lost object again though it never heard of the volume.
  Logs that a recovery or an audit overrules go through `OverruledLogs`, which sets aside what a reading cannot confirm. All this holds at every level, which also closes the gap that
  [the upgrade](../read-back-index.md#the-upgrade) had for a move. [The list](../../docs/internals/giving-up-copies.md) has every path.
- **Rejected.** Asking the new leader what is archived, which needs a new message and level. Letting a member that its shard needs go by its leader's trims in an outage: that was built, and taken out, since it takes silence for an all-clear.
- **Tests.** `FreshEvidenceTest`. `OnlyArchivedIsTrimmed` now judges every deletion of a log, and looks afresh at each entry that a trim takes. Planted as `leave-on-its-own-certificate` and `overruled-log-goes-unread`.
- **Cost.** A former member of a shard that has never been archived keeps its log for up to an hour. A member that is behind its leader's trim waits out an outage of the store under any leader,
  [and so does a shard that needs it](needed-member-waits-out-an-outage.md). If it has only a part of a lost object, it waits until that is put back or its data folder is emptied.
