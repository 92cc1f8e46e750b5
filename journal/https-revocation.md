# HTTPS callers and retired certificates

The choice made here locked out Go, rustls and GnuTLS. [A later entry](one-root-for-every-client.md) mends it.

## The problem

`curl --cacert ca.pem` trusted a removed node for 820 days, also after a rotation of the authority. A mock with its key
gave a false 201 and collected a working key. Three facts narrowed the fix: the directory has no serial number of any
node's first certificate, the roots of 0.1.0 may not sign revocation lists, and no node holds the authority's secret.

## Options

| Option | Verdict |
|---|---|
| Short-lived certificates | They need a signer that is always on. On the nodes, the removed node has it too. Off them, it is a new service that holds the authority, and whose outage stops all HTTPS. A removed node would still be believed until expiry. Their merit is real: callers need no new file. |
| A revocation list alone | It cannot name 0.1.0's certificates, and a caller who forgets the option is silently unsafe. |
| `ca.pem` lists the current nodes' certificates | Every client supports it, but each rotation or added node breaks every caller. |
| A new root for each removal | Every node needs a new certificate, also those that are down, and chains grow with each removal, up to 16. |
| **The same root, signed again with name constraints** | Chosen. The command that callers already use refuses by name, so no serial is needed. Old files keep working. |

A root is its name and key, so signing it again can also add `cRLSign`. New certificates get a name and a serial that
follow from the node and key rank. The revocation list is then computed from the floors, and is there for Java.

## What clients did

On a cluster founded by 0.1.0 and then upgraded, with removed nodes kept running from copies of their bundles. Every client
accepted every current node.

| Client | Removed, new certificate | Removed, 0.1.0's | The same after `keys rotate --authority` |
|---|---|---|---|
| curl 7.88 (OpenSSL 3.0), Python 3.11, Node 20, with `ca.pem` | refused | refused | refused |
| Java 25, with `ca.pem` | accepted | accepted | refused |
| Java 25, with `crl.pem` too | refused | accepted | refused |

The JDK ignores a root's name constraints. Browsers, Go and Rust were not tried. The constraint is not marked critical,
against RFC 5280, so that a client that cannot apply it does not refuse the root.

## What is left

- A caller must get the new file. No design without an online signer avoids that.
- 0.1.0 gave all of a node's certificates one name. If it rotated a node's key, the retired one cannot be excluded until the
  next rotation. The commands say so, and one rotation of the authority ends all of 0.1.0's certificates.
- The list never expires. An expiry would bound how stale a caller can be, by stopping it when the operator is away.
- Both files grow by one entry for each retired key.

The first attempt added a removed node's last epoch to every node's encoding. The genesis uses that encoding, so it would
have changed every cluster's id. Only removed nodes carry it.
