# Consumers' keys, and keys that expire

**Problem.** A position is an event of a tenant's stream, so a reader of all tenants needed the right to append to every ledger.
And a key that was lent for a day lasted until somebody remembered it.

**Consumers.** `CONSUME` reads, and appends only to `$hawser/position/`, where the leader already refuses all but a cursor. It does not tie
a key to one position: two consumers of a tenant can reset each other's places, as two writers could before.

| Who ends a key | For | Against | |
|---|---|---|---|
| Each node, by its own clock | It needs no quorum, and is how certificates end | A node with a slow clock honours the key for that much longer | **Yes** |
| The directory's leader commits a revocation | All nodes agree, and it cannot be undone | One fast clock ends every key for good, and none ends while the directory is down | No |

The check stands where a revocation's does: at a request's entry, again when a waiting one wakes, and for operators' calls and roll calls. An order is
checked as it is submitted, because applying the directory must not depend on a node's clock.

**A slip that a test caught.** We reworded the refusal to revoke the last admin, to say that one which expires does not count. Refusals are
kept in the directory's base, so old and new nodes would have made different bases from the same log. The words stay.
