# D13, X2: a put-back lost holds and revocations that the archive had

- **Found by.** A model tester, whose part was the known issues.
- **How it showed.** After a put-back a held stream was erased, and a revoked key read and wrote.
- **Cause.** A put-back gives up every later order on purpose, and made no exception.
- **Fix.** A node compares its directory with every history in the archive (`Protections`). The command signs what is missing, and hands it to all nodes before it recovers the directory.
  They serve nobody until it is applied, and the first leader appends it, so an interruption opens no gap. Before the command, a member of the directory that finds the archive ahead serves nobody either, and [nor do other nodes](x2-put-back-shard-serves-a-revoked-key.md).
- **Rejected.** Taking all archived orders: moves would name nodes that lack the copies, and a put-back could not undo a mistaken order.
- **What later model testers broke.** Each has a test in `PutBackOrdersTest`.

  | What was lost | Now |
  |---|---|
  | All that followed a move of which the old place had no sign, or `archive set` itself | The authority's folder notes the place before the order is signed (`LastArchiveFile`). A recovery refuses copies that do not lead there, and notes the place that it goes on with. `cluster upgrade` notes an earlier release's move. |
  | Freezes and deletions | They are kept, from histories that go on from the copies. A deletion needs the word of most of the directory's members. |
  | The hold of a tenant that was made after the copies | The tenant is made again, and held. A purge goes by the name. |
  | The orders, if all nodes restarted before the first leader had appended them | They are in the data folder, and never expire. Each run from the same copies gives the same ids, since a node that had missed a rerun later froze a tenant again. |
  | Every revocation, if one was of the last lasting admin | A stand-in with no key takes its place first. |

- **Tests.** Those, and `PutBackKeysTest.theArchivesHoldsAndRevocationsAreKept`.
- **Cost.** `archive set` must be able to write to the authority's folder. One that never took effect makes a later recovery refuse, until that note is deleted. A put-back cannot undo `tenant delete`.
- **Left.** The profile's own key is not revoked, and the command says so.
  Holds, freezes and revocations rest on one node's word. A move by an earlier release is unknown until `cluster upgrade` has been run. A profile whose key is newer than the copies cannot run the command.
