# O5 and K18: an added node lacked what the founders had

**Found by** a model tester of plain use (the settings), and by reading (the names).

| Showed as | Cause | Fix | Test |
|---|---|---|---|
| After `cluster up --set failure-timeout=10s`, a local `node add` left the cluster degraded | The new bundle got no settings | It gets those of the last node, except its identity, addresses and folders | `RestoreIT` |
| A new node's certificate lacked the `https-names` of the founding | The directory has no node's first key, and only its keys were looked at | Nodes that still use their first key are asked for it, by the new call `key-in-use`. The authority's signature on it is checked, as in a rotation. | `HttpsNetworkTest.anAddedNodeGetsTheNamesThatMostOthersHave` |

`next-keys` gives the same certificates, but it makes and stores a new secret, so it was not used. A node of `b6150dae` does not know the new call, and counts as having no names until its key is rotated.
