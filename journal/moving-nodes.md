# Moving nodes, and HTTPS in somebody else's network

## The problem

A trial behind nginx found that a node's address was fixed for life, that its certificate named only that address, and that an HTTP caller could not
find the other nodes. nginx checks every upstream against one DNS name, so the trial had turned verification off.

## When all have moved

An address changes by an order, an order needs the directory, and the directory's members look for each other at the old addresses.

| Option | Verdict |
|---|---|
| Each node announces its own address | A node behind a proxy does not know it, and a stolen key could redirect its callers with no operator. |
| Edit `seeds` everywhere | The nodes would meet, but the command's leases still need a majority at the addresses in the signed routes. |
| One command with a list of all moves | Quicker for hundreds of nodes, but a second form of the command. The order already takes a list, so it can be added. |
| **Hints to the nodes, and detours in the command's client** | Chosen. |

Only the last was built. A *hint* is a second address for a peer, tried in turn with the directory's, so a false one costs half the dials. A *detour* changes
only the socket that the client opens: witnesses keep their names, and the certificate, the key floor and the lease are checked as before. So neither
touches a rule of trust. A detour is keyed by node and old address, so it lapses by itself when the routes change, even if two nodes swap.

Moves that wait are in a file beside the profile. Holding them only in the nodes would have lost them at a restart, and `status` and `node vouch`, which an operator
needs if a member stays down, could not have reached the nodes.

A client whose every seed has moved, and that was not running at the time, cannot follow: it has nobody to ask.

## Names come with a new key

Certifying the old key again would need its public half from a node that may be down, and a second way to deliver certificates. A rotation already does both.
The price is a second step for a node that was down when it moved.

A name must be the operator's word. At first it was the node's, less other nodes' hosts, so a stolen node could have had a DNS alias of another certified.

| Where the approval is kept | Verdict |
|---|---|
| A new kind of directory record | It needs level 2, an order at every founding and restore, and a way to prove it to the command. |
| **In the certificates themselves** | Chosen. The directory already has each node's newest, under the authority's signature. |

The names are in the HTTPS leaf and the hosts in both, so the difference is what was approved, and a host that the node has left is not inherited.
A bundle's first key is not in the directory, so the node shows that one. Once the directory has a key, what the node shows is ignored: it cannot bring back a withdrawn name.

## A list that is never silently stale

A node that is cut off thinks its directory current for up to 30 s. `GET /v1/nodes` therefore sends its check of the key through the node's own client, which
answers only under a 4 s lease, and compares its copy with the routes that this round proved. It needed no new message.

## The operator's certificate

The files are compared by content each second, since renewals swap links and keep times. They must be the same twice before they are used, because a chain that is cut
between two certificates parses. One that stays cut there is taken: nothing in it shows the loss. A test serves a retired key behind the recipe, and nginx refuses it by `ca.pem`'s constraints.
