# A restored node called its own data folder a drill's

- **Found by.** A model tester of the fix in `drills-data-folder-is-taken.md`, which caused it, on real nodes.
- **How it showed.** A restored node had filled a new disk from a directory base. When its original bundle, with the seed, was copied in again, it refused to start.
- **Cause.** `Planter` wanted the seed's last delta under the same record number. Such a node stores the older deltas after the newer.
- **Fix.** It looks for the entry that founds the era in every record.
- **Test.** `RestoreTest.aSeedKnowsItsOwnFolderWithTheRecordsInAnotherOrder`.
- **Cost.** A start with a seed decodes the records up to that one.
- **Left.** By reading, the folder is still refused if the node had not yet fetched that entry again, or if its record is damaged. Nothing in it then tells it from a drill's.
