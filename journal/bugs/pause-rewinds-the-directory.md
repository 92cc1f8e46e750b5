# A pause made a node give up its copy of the directory

- **Found by.** The simulator: `--erase --recover`, seeds 850121, 850373 and 850884 on `9598ec33`.
- **How it showed.** A node was paused just after the directory's recovery. When it woke it restarted, though its copy was sound. It held the log that a shard's recovery had just chosen, so that recovery had to be run again.
- **Cause.** `DirectoryRewind` gives up a copy that makes no progress while peers show another history. It noted progress on ticks, and the peers' messages came before the first tick, so the whole pause counted.
- **Fix.** It also notes progress before it judges a message.
- **Test.** `NamedHistoriesTest.oneThatWasOnlyPausedKeepsItsCopyAndDoesNotRestart`; planted as `pause-rewinds-the-directory`.
- **Cost.** After a pause, a copy that has forked unseen is given up ten failure timeouts later, as without the pause.
