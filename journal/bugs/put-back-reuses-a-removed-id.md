# After a put-back, `node add` gave out the id of a removed node

- **Found by.** A model tester, whose part was the operator's tools.
- **How it showed.** A node was added and removed, and the folders were put back to before both. The next node got its id. The others refused it, and stopped forwarding HTTPS calls.
- **Cause.** The id came from the directory, which had forgotten the node. The bundles had not, and rightly keep its keys retired.
- **Fix.** `node add` asks the directory's members what their bundles know. An id whose keys most have retired is first put on record as added and removed, since ids have no gaps (`NodeIds`).
- **Not chosen.** Forgetting the floor, which would let the removed node's keys back in. Taking one node's word, with which it could use up ids.
- **Test.** `LostMajorityTest.anIdThatWasRemovedInALostHistoryIsNotGivenAgain`, in `cli`.
- **Cost.** One more round of calls in `node add`. A node that was added in the lost history and never removed leaves no trace, so its id is given again, and the manual says to delete its bundle.
