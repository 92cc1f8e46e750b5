# S7: a cut-off node showed its status to a revoked admin key

- **Found by.** A model tester, whose part was the operator's commands.
- **How it showed.** `credential revoke` exited with 0, and said that the silent node could no longer honour the key. That node went on giving it the status and the cluster's map.
- **Cause.** Those calls are served however old the node's directory is, on purpose. The command counted on the 30 s after which tenants' data is refused.
  By reading, the directory's base, with every tenant's name, was served in the same way.
- **First fix, since replaced.** For an operator's key the command exited with 1 until every node had heard. That told the truth, and broke the promise that a silent minority costs only 30 s.
  It stays below level 3, where a silent node may be of an earlier release.
- **Fix.** A node that has not been level with a majority in the last 30 s refuses every call with a key. A majority that takes no writes is enough. The exception is the authority's holder, who owns
  the cluster in any case: the command makes itself a certificate that says so, for that run only. So `status`, `node vouch`, `node address` and `keys enrol` work in any outage. The base needs a current directory.
- **Not chosen.** A warrant for each call: a round trip more, and every call site. A cut-down status for any key: it is no use without the replicas' states, and those are what a revocation must end.
- **Tests.** `OutOfTouchTest`, and `RetirementTest.aCredentialsRevocationNamesEveryNodeThatMayHonourIt`, which now expects exit 0 for a monitor's key.
- **Cost.** Without the authority, such a node shows as down, with the reason. If no node has a majority, `status` exits with 1 and says so, and the status page fails; `/metrics` and `/readyz` still answer.
  No fix keeps both: the node sees the same whether the others are down or have revoked the key, and a revoked key's holder has all that a monitor had before the cut. The test marks that as expected to fail.
  The command of an earlier release makes no such certificate. Every operator's command now opens the authority file, if it is there.
- **What stays.** A node that `keys recover` cut off before it heard still shows its status to the stolen authority.
