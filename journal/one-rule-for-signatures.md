# One rule for Ed25519

## The problem

| Signature | Nodes (AWS-LC) | The client (Bouncy Castle) |
|---|---|---|
| By a key of small order | valid | invalid |
| With torsion added to R | invalid | valid |

A member that offered a small key at a rotation could put a seal into the directory's proof that no client would take.

## Options

| Option | Verdict |
|---|---|
| Bouncy Castle's rule everywhere: the equation times the cofactor | It is RFC 8032's, and allows batches. But nodes would take more than the last release does, and the directory checks seals as it applies records. One member could then fork old nodes from new ones during an upgrade. Each forged signature would be checked twice, and auditors could not use OpenSSL. |
| A and R must have prime order | Every library then agrees, but nodes would pay a scalar multiplication for each new key, and so for each pass. |
| **The nodes' equation, and no key of small order** | Chosen. Nodes compare a key with five numbers when they first see it, and a signature costs what it did. Whatever a new node takes, every old program takes too. |

The client is the one that changes. The JDK has the nodes' equation, but [takes six times as long](prior-art-and-measurements.md)
as Bouncy Castle. So the client uses Bouncy Castle when A and R have prime order, where the equations agree, and the JDK otherwise.

The cases in `client/src/test/ed25519-edge-cases.txt` were computed from the curve's formulas, with no library. All three
implementations are held to them.
