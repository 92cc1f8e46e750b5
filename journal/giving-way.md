# A leader that cannot serve

## The problem, and how we knew

A pulse had one word for a node's state, `healthy`: its loop and disk were moving, and its disk had room. Trials of 0.1.0
found three states that this word gets wrong. In each, `status` said that the shards took writes.

| Fault | What happened | Why |
|---|---|---|
| `listen-client` changed on one node | It took its shards back, and they took no writes. | Nothing looked at the client port. `status` counted a leader that had not answered as writable. |
| A leader's index files cut | No append succeeded in 40 s. | The mapping's `InternalError` ended a client's connection, and nothing else. |
| All five disks full | Appends ended as 504, and no order could commit. | A full node was unhealthy, so nobody followed or elected one, and the directory was refused like any shard. |

A pulse now says three things: whether the node is alive, whether its disk is full, and whether it stands aside. Only the
first decides whether a leader is there. The others are preferences: a leader that cannot serve hands over to a member that can,
and stays if there is none. So a fault that all share causes no election.

## Who says that a client port is unreachable

| Option | |
|---|---|
| Clients report it | No. Any tenant could unseat any leader. |
| Followers relay appends to the leader | Not built. It adds a second data path, and hides the fault. |
| A node dials itself | Not alone. It passes a firewall by loopback, and fails behind a NAT that does not loop back. |
| A leader that gets no appends steps down | No. It looks the same as an idle one. |
| Shard peers and the node itself ping the port, and most of them, at least two, must agree | Chosen. |

It costs one connection and one four-byte ping a round (600 ms) for each shard peer, beside six pulses, and a handshake for each
every 30 s. A node has 4 to 16 such peers at any size of cluster. These are counts; we have not measured it at 600 nodes.

- **The connection is kept.** With a new one for each probe, strangers who used up the port's handshakes could unseat a leader.
  But a firewall can spare old connections, so each is renewed, and a renewal counts against the node only if TCP itself fails.
- **Rounds are counted, not time,** so a prober that was paused accuses nobody.
- **A shard returns to a restarted node only after the first probe of it has ended.** Otherwise every restart of a misconfigured
  node would cost its shards three seconds.
- When no member was fit, all had the same rank and would have stood at once. They now stand in order there too.

It cannot see a fault that lies only between some clients and the node. `status`, run from there, now shows that. With two members
up, a firewall on one has a single witness, who cannot be told from a liar.

## Mending

| Option | |
|---|---|
| Rebuild the index under the running engine | Not built, for the reasons in [index parity](index-parity.md). |
| Exit, and leave it to systemd | No. A local cluster has nothing to restart it, and a process may hold many nodes. |
| Close the node and start it again in the same process (`Supervisor`) | Chosen. It is the start-up path, which every crash test already covers. |

The same restart follows any unexpected error on the loop, in the store, or in work that the loop waits for. That last kind used to
vanish in a thread pool, and leave a catch-up or the directory's publication waiting for ever. A failed write or sync still needs an operator.

Our first plan was to restart after an unexpected error in a read, too. But a client retries at each member in turn, so one bad
request would stop them all. Such a node now refuses the request and stands aside, and goes on following. The simulator
rethrows these errors, so that surviving them hides no bug from it.

Reading the index code for this showed a second fault. A lookup checked some words, and then read them again to use them. A file cut
in between reads as zeros to the end of its page, with no error, and an empty filter means "this id is new". We did not reproduce it,
since the window is nanoseconds. Each word is now used as it was read for its check.

## Full disks

`disk_full` is now a statement about the shard: too few members have room. The leader knows that from pulses, and refuses before the
append has a place in the log, so the answer is definite. A leader that alone is full says `unavailable`, and hands over.

Refusing at the leader is not enough. Entries that were under way when the followers filled would stay unknown, and the next leader
could not commit its first entry after them. So a full follower takes entries if the shard cannot do without it, down to half of its ballast.

The ballast was 1 MiB at most, or 256 padded writes, and was deleted whole at the first failed write, where whatever was filling the disk
could take it. It is now up to 8 MiB, and goes a sixteenth at a time. Reserving real blocks in the log's own segment would be
stronger, but a segment is sparse and up to 128 MiB, and a restart begins a new one.

The simulator passed, and then a trial on five `tmpfs` mounts did not: a node restarted there could not write a byte. The trial had
copied its folder with `cp --sparse`, and the ballast was all zeros, so it held no room. A compressing file system would do the same.
It is now filled with noise.

The room is finite. An election writes a vote and a first entry on each member, so thousands of them on disks that something else has
filled can use it up. A leader therefore does not hand over once its shard has no room anyway.

## Routine rejections

Messages cross every election, and a new cluster has just had one for each shard. `status` and its page now leave out the eight
reasons that honest nodes cause. The JSON and the metrics keep every count, because scripts and alerts read them.
