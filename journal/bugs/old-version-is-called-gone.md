# `erasure list` said `gone` beside an old version in a bucket

- **Found by.** A model tester, whose part was the operator's tools.
- **How it showed.** A purged object was copied back into a bucket with versions, and the list named it. The operator deleted it by hand, and did not purge. The list said `gone`, and the version had the event.
- **Cause.** Nodes have no right to list versions. To them the bucket is then as the purge left it.
- **Not mended.** The list could remember what it once saw, but would still miss an object that came and went between two looks. The next purge deletes the version, and the manual says to leave that to it.
- **Test.** `LastLookTest.anOldVersionThatABucketKeepsIsNotCalledGone`, expected to fail. A store that hides the object from nodes stands for the bucket.
