# The Java client never heard a refusal that took over 700 ms

- **Found by.** A model tester, whose part was the fixes, as [a regression](l20-new-key-refused-by-a-cut-off-node.md). A long `failure-timeout` then showed it without that.
- **How it showed.** On three healthy nodes with `failure-timeout=3s`, `read` of an unknown tenant ended as `unavailable` after 10 s.
- **Cause.** A node looks for an unknown tenant or key for a third of the failure timeout. The client asks the next node after 700 ms, and drops the refusal of one that it has left. So it left each in turn.
- **Fix.** A lasting refusal that comes late adds its time, up to 5 s, to the call's patience. The same `read` now gets `forbidden`.
- **Not chosen.** To end the call with the late refusal. Another node still has the request then, so an append could only be called unknown.
- **Test.** `OutcomeTest.aRefusalThatEveryNodeIsSlowToGiveReachesTheCaller`.
- **Cost.** After such a refusal, a node that answers pings and sits on the call is left later.
- **No longer left.** By reading, a lookup of five members would outlast the default deadline at a `failure-timeout` of 7 s. Nodes now ask by a quorum read, and at 10 s three lookups were each refused within 0.8 s.
