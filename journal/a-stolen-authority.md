# Recovering from a stolen authority

In 0.1.0 the procedure was `keys rotate --authority`. A model-run trial followed it to its end, and the thief's copy of
`admin.profile` still read every tenant: the file held two secrets, and the procedure replaced one. Listing what else the
holder of that file can do showed that revoking the admin key would not have been enough.

| The thief | 0.1.0's procedure | `keys recover` |
|---|---|---|
| Keeps the admin key, or makes another | stays | Every admin credential is revoked. |
| Makes a tenant's or a service's credential | stays | Listed; revoked with `--after`. |
| Adds a node | It is given a new key. | Listed; removed with `--after`. |
| Gives orders while nodes take up new keys, which lasts as long as one is down | allowed | refused from the order that publishes the successor |
| Revokes the owner's admin key | The owner cannot even send an order. | The first order needs no credential. |
| Issues a node key of the highest epoch | The next epoch overflows into the authority's number. | Epochs start again under a new authority. |
| Also has a successor that an interrupted rotation saved | That successor is published. | No saved secret is used again. |
| Rotates first | The owner is told to use "the other copy". | It says that the cluster is lost, and to stop the nodes. |

The first row was reproduced on 0.1.0. The others are from reading its code. The test of the overflow first passed without
the fix: the extra bit is lost in an odd authority's number, so it shows only under an even one.

## Where the secret lives

- A line in the profile that names the file, as a kubeconfig has, was the first idea. It puts a path of one machine into a
  file that gets copied, and every client would parse a setting that only operators use.
- A fixed name in the profile's folder breaks with two clusters in one folder, and gives the secret to every other profile there.
- Chosen: `NAME.authority` beside `NAME.profile`, else `HAWSER_AUTHORITY`. The file beside wins, against the usual order,
  because the variable would otherwise break every scratch cluster of `demo` and `torture`.

A rotation does not split an old profile by itself. The 0.1.0 docs say to back up the profile after a rotation, and a
script that does so would have lost the only copy of the secret.

`tenant create` still needs the authority. That is the weak point of the split: where tenants are made daily, so is the file used.

## What counts as the thief's

An order's time and actor are whatever its signer wrote, so only its index can divide the audit list. The directory did not
keep which order made a credential, and now does, in eight bytes for each. Revoking everything by default would stop every
tenant. Demanding the index first would leave the thief in while the owner reads. So the command locks out at once, lists the
rest, and exits with 1 until it is given the index.

## Running it again

Resuming needs to know whether the saved successor was made before the theft or after, and nothing on the robbed machine can
say. So every run makes a new authority. It costs one of the 15 rotations that an old profile survives, and those profiles must
be replaced anyway.

## A thief who rotates first

Owner and thief hold the same secret, so any rule that lets one undo the other's rotation serves both.

| Option | Why not |
|---|---|
| A waiting time before an authority can retire or be succeeded | It delays the owner's lockout by as much, and either side can veto for ever. |
| A veto in `node.conf`, as proof of owning the machines | Nodes would replay one directory to different states, and every verifier would need the same exception. |
| A second, offline key that the genesis names, or a commitment to the next key | It stops the rotation, but [not the takeover](trust-review.md#a-thief-who-moves-first). No 0.1.0 cluster has one, and one added by order can be added by the thief first. It changes the chain that receipts are verified by. |

None is built. The authority can also enrol keys for a majority of nodes without any order, so recovery is a race in any case,
and the docs say so.
