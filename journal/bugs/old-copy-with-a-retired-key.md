# An old bundle elected itself beside peers that refused its key

- **Found by.** A model tester, whose part was the core.
- **How it showed.** A bundle was copied between `node add` and the first rebalance, and put back after a rotation. It forked the directory, gave no wrong answer, and had to be emptied.
- **Cause.** Its peers hung up before any heartbeat. [Their calls](l2-old-copy-elects-itself.md) counted as news only if the copy did not know them, and this one did.
- **Fix.** Few voters go on listening while any node in force calls and sends no heartbeat.
- **Test.** `OldCopiesTest.aLoneVoterDoesNotElectItselfWhileANodeCallsAndSendsNoHeartbeat`.
- **Cost.** After a restart, such a shard waits up to 10 s for a peer that called and then died. It needs a vouch if a peer can call and never be heard.
- **A lead that was not real.** That any host could hold a shard up by calling. A call counts only once TLS has proved a node's key that is in force. Three real nodes restarted in 5 to 6 s
  beside plain connections, foreign certificates and a removed node that kept starting, as they did without.
