# S7: a cut-off node showed its status to a revoked admin key

- **Found by.** A model tester, whose part was the operator's commands.
- **How it showed.** `credential revoke` exited with 0, and said that the silent node could no longer honour the key. That node went on giving it the status and the cluster's map.
- **Cause.** Those calls are served however old the node's directory is, on purpose. The command counted on the 30 s after which tenants' data is refused.
  By reading, the directory's base, with every tenant's name, was served in the same way.
- **Why the node cannot refuse.** It sees the same whether it is cut off from a revocation or the rest of the cluster is down. `status`, `node vouch` and `node address` must work in the
  second case. Asking for the authority's signature then would blind monitors in every outage, and the node would not hear of that authority's retirement either.
- **Fix.** For an admin's, monitor's or provisioner's key the command succeeds only once every member has the order. Otherwise it names the others and exits with 1. The base needs a current directory.
- **Test.** `RetirementTest.aCredentialsRevocationNamesEveryNodeThatMayHonourIt`.
- **Cost.** With a node down, such a revocation exits with 1, though it holds everywhere else. So does a second revocation of a key for all tenants, whose kind the directory has
  forgotten by then. Each revocation first lists the credentials, to learn the kind.
- **What stays.** A node that was removed, or cut off by `keys recover`, before it heard still shows its own old status to the key. `keys recover` says so, and exits with 0.
