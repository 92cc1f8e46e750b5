# K20: the manual had dropped promises, and disagreed with itself

**Found by** a model that listed what the brief and the documents promise.

**Showed as** no P10, no timers or counters in P3, no archiving in P6, and 15 pairs of statements that could not both hold. **Cause:** pages were changed one at a time.

| Statement | Settled by |
|---|---|
| P3, P6, P10 | `promises.md` has them whole again. What a rejected frame may prompt (a resend, the end of trust in a key that signed twice, true deltas ahead of a false one) does not rest on the false part. |
| A position's name has 239 bytes, or 256 | The OpenAPI file says 239, as the product does. |
| Going back is, or is not, promised | It is, until `cluster upgrade`. |
| Old programs keep working, but the changelog lists steps | `formats.md` says when it does. |
| One replica answers a token read, or a majority is needed | Both: the command needs a lease. `start.md` says so. |
| A lying store changes no answer, but can shorten a restore | `archive.md` says both in one place. `--expect` is the check. |
| A damaged replica catches up first, or serves while it mends | It gives out only entries that pass their hash. |
| `audit` settles exit 3; `node address` exits 0 unrecorded; deleting a damaged object; generated ids; 409 after 504 | The product was changed: K4, K10, L7, H13 and S1. |

**Left.** Server-sent events cannot carry a carriage return, so that one departure from "byte for byte" stands. A revoked node closes HTTPS connections at once, and after a rotation a node closes its old key's
connections within 24 s; these are two cases, and nobody has checked the second against the 5 s of a retirement for HTTPS callers. No test covers the wording.
