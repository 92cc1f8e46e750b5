# K7: keys that outlive a removal or a move

A model listed these from the manual's caveats. One is fixed, and three cannot be.

## A removed node with an emptied data folder kept its keys

- **Cause.** It learns of its removal from a signed map, which it checked against its copy of the directory. Retired keys can fool an old copy, so it believed no map while its bundle knew more.
- **Fix.** It checks the map against the copy and the bundle together: the floors, the authorities, and the directory's generation. From level 3 `keys/trust` also has that generation's members.
- **Test.** `RemovedNodeTest.aRemovedNodeLeavesThoughItsDataFolderWasEmptiedAndTheDirectoryHadMoved`. The test of forged maps beside it is unchanged.
- **Cost.** A new line in `keys/trust`, which earlier builds refuse, and so it waits for the level. Below that, the node still keeps its keys if the directory has moved since its copy.
  It must also reach a node whose address is in that copy.

## The operator's own HTTPS certificate

The caller checks it against a public issuer, before it sends anything, and no node or file of the cluster takes part. Only the issuer can revoke it. An honest removed node exits, and
a dishonest one would not delete the key, which other nodes may share. The commands that retire keys now say that they do not retire it.

## Callers that need `crl.pem`

A client that applies neither a root's name constraints nor a list sees only a valid chain to a root that it trusts. Nothing but a new root changes that, and
[the manual](../../docs/reference/http-api.md#certificates) gives that step. Doing it at each removal would end every other caller's `ca.pem` at the second, and would still not reach a caller who keeps the old file.

## Former members' keys can sign receipts

A receipt has a majority's seals on an entry of their generation, and the directory's word for who they were. Made today by those keys, it has the same bytes as if it had been made before the move.
No root can take one and refuse the other.

| Tried on paper | Why not |
|---|---|
| Refuse every generation but the last, or rotate the keys of each node that leaves a shard | Any move, automatic repairs included, would void honest receipts. |
| Put each handover's position in the root | It stops forgeries past the handover, but they can claim any earlier index. |
| Chain each receipt to a later generation | One that was issued before the move cannot have that link. |

The operator can choose the first, with `keys rotate`. `RetiredKeysTest.formerMembersCannotSignForAShardThatHasMoved` shows the forgery, and is expected to fail.
