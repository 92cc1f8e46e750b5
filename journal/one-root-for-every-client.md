# A root that every HTTPS client can use

## The problem

[`ca.pem` excluded retired keys by their subjects](https-revocation.md), and had been tried in curl, Python, Node and Java.
After one rotation, Go 1.26, rustls and GnuTLS refused healthy nodes. The last two cannot apply a constraint on subjects. Go
refuses a leaf whose URI has no host under *any* constraint, and nodes know each other by a URN, which released clients need.

## Options

| Option | Verdict |
|---|---|
| A plain new root at each retirement | It needs no constraint, so Java would need no list. But every node needs a new certificate at each removal, also those that are down, and each retirement locks out every caller who has yet to get the file. |
| No constraint, and only `crl.pem` | Go has no option for a list, and a caller who forgets the option is silently unsafe. |
| Exclude host names, with one leaf | Go still refuses the URN. |
| **Exclude host names, and give HTTPS a leaf with no URN** | Chosen. Every client tried but Java applies it. The second leaf has the same key, and rides at the end of the chain in the same order, so there is no new record or secret. |

Only the last was built.

## What the real clients taught

curl 7.88, wget 1.21 (GnuTLS 3.7.9), Python 3.11, Node 20, Go 1.26, xh 0.25 (rustls) and Java 25 now run in `HttpsTrustTest`.

- **GnuTLS looks for a root only at the end of the chain.** With two cross-certificates it missed the *current* root, so a
  second rotation of the authority locked it out, with or without constraints. HTTPS now sends one. The price is that an old
  `ca.pem` lasts through one rotation of the authority, and not 15.
- **That rustls ignores constraints on URIs.** The first build put the names only in the HTTPS leaf, and counted on a URI
  constraint to end the other. xh took the retired key's other leaf. Both have the names now. The URI constraint stays, for a
  leaf that an old command issues under a new authority; that rustls would take such a leaf after its retirement.
- **rustls reads no root over 64 KiB**, from our knowledge of its parser and not by trial. A name for each retired key would pass
  that in three rotations of 600 nodes. So a name stands for a range of ranks and a group of nodes. The test has 601
  nodes, 60 removals, 60 rotations and 20 authorities. Scattered removals still cost about 40 bytes each.

## Certificates of earlier releases

They have no such names. While an authority that issued them is in force, or the cluster is below level 2, `ca.pem` also excludes
subjects, as before, and the command says what to do. One rotation of the authority ends that. A new authority is known by an
alternative name in its own certificate. Certifying old keys again would spare that step, but needs a way to hand each node a
certificate outside a rotation, for one use.

## Sessions

A caller that resumes a TLS session checks no certificate, so curl got 200 from a revoked node with the current files. Dropping
the ticket key at a revocation would bind only an honest node, so HTTPS issues no tickets. Every new connection now costs a
signature, which was not measured; connections are kept open and rationed anyway.

## `ca.pem` as a root of proofs

It named only the cluster, so `verify` believed retired keys under a current file. It now carries the lines of `trust.root` as
remarks. Refusing it as a root would have been simpler, and would have broken the manual's own example.
