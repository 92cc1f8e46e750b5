# The Java client sent an append that had ended, and then lost a shard for good

- **Found by.** A model developer, who ran torture's `frames-in-flight` at a smaller size: 6 nodes, 256 shards and 6,000 held records, on four crowded cores.
- **How it showed.** From the rotation on, each of the client's appends to one shard failed after 10 s with "is electing a leader", also minutes after the fault. Other callers wrote to that shard meanwhile.
- **Cause.** An answer to an earlier attempt can wait for a lease. The next attempt asks for the same lease, which releases that answer and ends the call. The call was then sent all the same.
  If a node refused it for want of a leader, it became the one that looks for the shard's leader. It had ended, so it never looked, and every later append waited behind it.
  Such an append could also have been written after its caller had been told that it was refused. That was not seen.
- **Evidence.** In a second run, a client that printed such sends met three in 40 s. The step from there to the lost shard is by reading.
- **Fix.** A call that has its answer is not sent, and one that has ended begins no search.
- **Tests.** `NodeChannelTest.aCallThatEndsAsItGetsItsLeaseIsNotSent` and `noAppendWaitsBehindOneThatHasEnded`.
- **Cost.** None.
