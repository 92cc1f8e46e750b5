# A replaced cluster uploaded events that its successor had purged

- **Found by.** A model tester, whose part was the operator's tools.
- **How it showed.** After `cluster restore --replace-running`, an erasure and a purge, the old cluster's next volume put the event back in the store.
- **Cause.** Only a start, an election and the repair of an object looked for a later era.
- **Fix.** So does each cut, before its first upload (`VolumeCutter`).
- **Test.** `RestoredClusterTest.aClusterThatRunsOnUploadsNoVolume`; planted as `replaced-cluster-uploads`.
- **Cost.** One listing for each volume, and so for each erasure.
- **Left.** An upload that began before the new cluster first ran is [a late request](../purge-records.md#limits). The old cluster still serves until it next elects a leader, as `--replace-running` accepts.
