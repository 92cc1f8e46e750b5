# Raft without trusted numbers: where the build departs from the starting design

The starting design lists the evidence that replaces each of Raft's numbers. All of that is built. These parts were
changed while working through its thirteen failure traces on paper; none was a measured trade-off. The simulator's
verdict on them is in [its own file](bugs-found-by-the-simulator.md).

## Generations in the directory, not a chain of checkpoints

**Problem.** A replica that is behind must check a term proof signed by members that it has never heard of. The design
had it walk a chain of checkpoints, one for each roster change, each embedded in the entry that ends a joint change.

**Options.** (1) That chain. It needs a checkpoint in the middle of every move, which is trace D8's liveness hazard, and
a second mechanism to check that a roster was ordered. (2) The directory maps (shard, generation) to voters, and a proof
names its generation.

**Choice: 2.** A roster already changes only on a directory order, so a follower needs the order in any case. The worry
was that elections would then wait for the directory. They do not wait for its quorum: a node stores the order before it
stores the roster entry, in the same log, so whoever has the entry can relay the order.

## A fresh read needs no term check

The design restarts a read round when the term changes. Comparing positions makes that unnecessary. A round ends when
this replica's commit is at least each answer's last synced entry, in Raft's (term, index) order, for *some* sure
majority. An answer that names an entry which never commits is passed by the next term's first entry. An inflated answer
only drops its sender out of the majority, where "wait for the highest" would have let one member stall all reads. The
answer is an ordinary ack with an echo field, so there is no separate message.

One trap: the answer is the last *synced* entry, and a replica can learn of its own admission from others' acks before
its own sync ends. It must not become sure until it has synced through that entry.

## One quorum rule, with no modes

The design has an all-members mode for use after a total restart. Here `Quorum` has one stateless rule: a majority of
sure members, or everyone with only a minority blank. It also covers a case that the design sent to an election: three
followers restart under a live leader, and are admitted once all five have synced the entry.

Nonces live in the roster, so admission is a roster entry and is truncated and recovered like one. A leader admits only
a member that holds the newest roster. Without that, a delayed ack from an earlier boot could unseat a later one.

## Truncation needs a later term, not the current term's first entry

The design truncates only for a chain that reaches the current term's first entry, which can be gigabytes away. It is
enough that the chain reaches any term later than the follower's last entry: that term's election proves that the tail
was not committed. That point is within one window of uncommitted entries, so it fits in one message.

## Checkpoints that members who reach only the leader can sign

First idea: sign only what you know to be committed. Then, where followers reach the leader and not each other, no
majority ever knows, and no checkpoint can tell them. So a sure member also signs what it would ack. A majority of such
signatures is a commit by the ordinary rule, and any one signature of the other kind is too.

Second wrong idea: cap a follower's uncommitted tail and make it wait for a checkpoint. If that follower is needed for
the majority and is far behind, nobody can sign, and the shard deadlocks. So the tail is cheap (the core
keeps positions only, and payloads stay in the store), and [bounded for each sender](uncommitted-tails.md), not each shard.

## Acks go to everyone at once

The design sends acks to followers lazily and asks for them when a read waits. With one token read for each append a
read is nearly always waiting, and with five leaders in a replica set each flush has a frame for nearly every peer in
any case. So acks are eager, and the flush pacing bounds the packets.

## A leader that is moving out hands over before the last step

In Raft a leader may commit the roster that excludes it. That needs special cases for sealing and campaigning by a
non-member. Here it hands over during the joint roster, and the final roster goes only to the new members.
