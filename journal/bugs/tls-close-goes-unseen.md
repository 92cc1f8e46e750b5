# A caller that closed TLS and kept its socket was taken to be waiting

- **Found by.** A model tester, whose part was the clients and connectors.
- **How it showed.** Python's asyncio sends `close_notify` and waits for the node's. A worker that closed its `next` so, and then left, came back as a ghost for 5 s: [O6](o6-stale-current-at-and-undone-leave.md) again.
  Closing a quiet event stream took 15 s and raised an error, which `b6150dae` did not do.
- **Cause.** [The fix for half-closed connections](k18-https-certificates-and-connections.md) kept `close_notify` from TLS for as long as a call was served, and took only the socket's end for the caller's.
- **Fix.** A call that ends with its caller is owed no reply, so TLS reads on, and a `close_notify` closes the connection.
- **Test.** `ResumeTest.aCallerThatClosesTlsAndKeepsItsSocketEndsItsWait`, whose two cases fail without the fix.
- **Cost.** One small object for each request. A half-closed `next` gets no reply, where it got 400.
