# After a purge, one lost object of cold heads ended a shard's archiving

- **Found by.** A model tester, whose part was the core.
- **How it showed.** With cold streams, the store lost one object of the swept heads. No flush or erasure ended again, and a restore would have kept nothing.
- **Cause.** No node had those leaves, and after a purge nothing gives their bytes: the heads before them are deleted, and so are the ids that shaped them.
- **Fix.** At level 5 the leader's next base is a sweep that names the lost objects. It passes over their leaves, and takes rows that it makes from the archived entries in their place (`HeadsReplay`, `LostHeads`). Each signer makes the same rows, from events or from stubs.
- **Rejected.** Leaving the table alone, as for the index. Restores, copies of heads and every later sweep would each have needed a way round it, and those streams would have stayed dead.
- **Guessed wrongly.** The first version left out every deleted tenant. But a sweep finds a newly deleted tenant's ids by its streams' names.
- **Tests.** `HeadsReplayTest`, `ColdStreamsTest.theirLostHeadsAreMadeAgainFromTheEvents`.
- **Cost.** The leader and its signers each read all entries that the table covers, and the shard archives nothing meanwhile. A stream whose expired events are among them needs the store for each new id. Not timed.
- **Left.** It begins at the next flush, or at a merge that meets the loss. Until then a restore keeps nothing of the shard. It takes at most four objects, and needs the shard's entries to be sound.

## The heads that were made again never reached the nodes

- **Found by.** A model tester of the core (`remade-heads-never-reach-the-nodes`).
- **How it showed.** On a quiet shard, `archive flush` and `archive verify` exited 0, and cold streams still got 503, also after restarts.
- **Cause.** A node looked for a swept base only if a removal had come since its own. The test had hidden that, since its nodes kept no log, and so took every base.
- **Fix.** A node looks at each new base of a shard that has ever had a removal (`LocalWipe`).
- **Test.** The same, whose nodes now keep the new volume.
- **Cost.** One more small read of the store for each volume of such a shard, at each member.
