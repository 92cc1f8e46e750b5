# J42: whoever had a retired key could be given a new one

- **Found by.** A model reader of the manual's caveats.
- **How it showed.** By reading. `--old-keys` issued new keys to whatever answered at a node's address with its retired key. The manual only told the operator to make sure.
- **Cause.** The retired key was all that identified the node. `keys enrol` had the same mistake, and is the very step that follows a theft.
- **Fix.** At each start a node makes a key that it never stores, and writes the public half to `fingerprint` in its bundle. It signs its next keys with that, and the command's challenge.
  Both commands certify only keys that are signed so (`Fingerprints`). `--old-keys` checks every such node before it recovers anything.
- **Rejected.** A secret code in the bundle: the thief has copied the bundle. Comparing the offered key's hash by eye: each request gets a new key, so it needs two runs that share one.
- **What a tester of the fix broke.** A recovery restarts some nodes inside their processes, which made new keys, so it took them for thieves. The key now lasts as long as the process (`HalfBrokenNodeTest`).
- **Tests.** `RotationTest.aThiefWhoAnswersAtARevokedNodesAddressIsNotEnrolled`, `PutBackKeysTest.oneCommandRecoversThemAndNoProfileIsEdited`.
- **Cost.** The operator fetches one line from each such machine. A node of an earlier release must be upgraded before it is enrolled.
- **Left.** Machines that are put back whole cannot know that their peers' keys were retired, so until the rotation a thief on the path is a member to them, and can answer the command's other questions.
  That is the stated limit: nobody can refuse what they have no way to hear of.
