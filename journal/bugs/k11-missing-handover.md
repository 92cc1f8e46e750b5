# K11: a node without the proof of the directory's handover was never mended

- **Found by.** The simulator's real clients, in seed 771005. The fix then made it rare.
- **How it showed.** A new leader that could not fetch the old members' delta in 3 s published its own. It then had no proof of the handover, and no new client believed its routes.
- **Cause.** Proofs were taken only from the deltas that a node applied.
- **Fix.** `HandoverRepair` asks each peer in turn for the deltas after the move's order, and takes the proof from one that the old members sealed. It takes no new message.
- **Left.** If every copy of that delta is lost, nobody can be given the proof. Most new members must store it before the move goes on.
- **Test.** `DirectoryHandoverTest.aNewLeaderWhoseCopyIsBehindFetchesTheHandover`, with the delta withheld for 8 s.
- **Cost.** None while the proof is there.
