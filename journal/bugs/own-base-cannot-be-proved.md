# After a move, an emptied replica still waited for the store

- **Found by.** A model tester, whose part was the archive, restore and upgrade. It tried [the fix for K15](k15-new-replica-waits-for-the-store.md).
- **How it showed.** A trimmed shard of three got a new member. Later the store was down and another member was emptied, which then waited for as long as the outage lasted.
- **Cause.** The move had outdated the certificate of the leader's own base, so the offer needed a checkpoint on that old entry. The new member lacked the entry, and could seal it only through the store.
- **Fix.** Once a move or a rotation has been certified, each trimmed replica takes that certificate's base, and trims nothing more (`Trimming.renewBase`).
- **Rejected.** Trimming one more entry to get the base: a volume of which a part is trimmed cannot be written again.
- **Tests.** `TrimmingTest.soDoesAnEmptiedReplicaAfterAMove`, whose move [was changed later](emptied-in-turn.md). `TrimTest`'s power cuts now also run with such bases.
- **Changed check.** `OnlyArchivedIsTrimmed` took such a base for a trim of what its learner had been let start without. It now passes only that, and only if the base trims nothing more.
- **Cost.** After a move or a rotation, a trimmed replica reads the new heads and tables, as a trim does. If the store fails in the seconds between, the wait remains.
