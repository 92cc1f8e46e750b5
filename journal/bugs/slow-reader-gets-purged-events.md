# A slow reader of server-sent events got purged events

- **Found by.** A model tester, whose part was the clients.
- **How it showed.** A reader took 160 KB a second from a backlog. Its stream was erased and called gone, and the node then sent it 7 to 10 MB more of it than the sockets had held.
- **Cause.** A purge cleared the pages that are read ahead for requests, but not those that a stream's follower had fetched.
- **Fix.** After a purge, a stream sends nothing that it may have fetched both before that and over 2 s ago. It ends with `: reconnect` instead, and the reader resumes at its last id.
- **Not chosen.** Ending every stream at a purge, which would stop each idle `curl`. Ageing the pages inside `Follower`, where a reader that seldom polls and never waits would get nothing.
- **Test.** `LongCallsTest.aSlowStreamEndsAtAPurgeInsteadOfSendingWhatItHadFetched`.
- **Cost.** A slow reader reconnects at each purge, of any tenant.
- **Left.** An event that is erased and called gone within 2 s of its fetch can be sent in the rest of those. A reader that takes nothing at all keeps its pages in the node's heap until its connection is closed, after 30 s.
