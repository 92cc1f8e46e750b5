# L21: a worker with other types made its group skip events

- **Found by.** A model tester, whose part was suspicions from a review of the code.
- **How it showed.** An HTTP worker went on with its ticket and fewer types, and 15 of 40 events reached no worker. A new worker with the
  empty type joined a group of all types, and 30 did.
- **Cause.** Types were compared only for a worker outside the roster. Their hash was `String.hashCode`, which is 0 both for no types and
  for the empty one. By reading, a spare worker's ticket also counted in any other group that had begun at the same version.
- **Fix.** Every meeting compares types. The roster already kept 64 bits for the hash, so the high half now comes from SHA-256, and earlier
  releases still read the low half. A spare's ticket counts only if it names a member of the roster. The ticket's format is unchanged, so
  tickets go both ways between releases.
- **Test.** `TicketTest.aTicketIsRefusedWithOtherTypesButLeavesWithoutThem`, `aSpareWorkersTicketOfAnotherGroupSkipsNothing` and
  `aRosterThatAnEarlierReleaseWroteIsJoined`; `WorkerTest.typesThatOnlyHashAlikeAreOtherTypes`.
- **Cost.** A roster that an earlier release last wrote has 32 bits of hash until the group begins anew. Such a group of only the empty type
  must be reset to its own cursor.
