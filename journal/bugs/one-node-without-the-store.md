# One node without the store kept a shard down

- **Found by.** A model tester of the core. The fix of D8 caused it.
- **How it showed.** After a power cut, the member with the longest log lacked its mount. The shard took no writes, though the store had answered all the others.
- **Cause.** Only a node's own search let it stand, and the others could not win without its vote.
- **Fix.** A peer stands only on the store's answer. So from level 5 its request counts as that answer, for a replica that holds all of its log, has the same version of the directory, and has waited 5 s.
- **Test.** `PutBackTest.theLongestLogGoesOnByItsPeersAnswers`; planted as `peers-answer-is-not-taken`.
- **Cost.** One member's word, or a `--without-archive` for it, now serves the longer logs of its shard.
