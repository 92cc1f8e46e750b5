# Copying history in runs

A copied entry cost `48d06e0` a signature, two decodings and a score of objects at each end: 123 to 183 µs on one-core nodes. The target was 20 µs, and
500 MB/s to an empty node. **Both are missed.** [The manual](../docs/internals/background-work.md#runs) describes what was built.

## The form

| Option | Why, or why not |
|---|---|
| Each entry with its own seal | A shard has about one entry in each block, so each costs a signature's check, and a read of its block's seal. |
| Whole segments of the sender's log | They hold other shards, which the receiver may not see. |
| Runs under a majority's checkpoint | A member that the majority needs could copy nothing. |
| **Runs under the leader's seal on the last entry** | Chosen. The chain extends it to the rest, and the receiver commits as before, on acks or a checkpoint. |

No check on an entry was lost: the receiver hashes each, and checks its link, tenant and version. The sender checks only its records' checksums, which cover
their addresses. A record that was spoilt in memory before its checksum was taken is therefore refused by the receiver. So whatever is read
a second time is hashed, and its seal checked, and a bad record is [mended](mending.md) like any other. Hashing every time would cost about 3 µs an entry, and would miss a spoilt seal.
The script also showed that the mender and the compactor took such a record for sound by its checksum, and kept it in place of its patch.

A start that replayed a run with such an entry inside it indexed the spoilt hash, and then served the entry. It now takes no run that is not a chain, and the replica
catches up from there. A spoilt entry at a record's end links to nothing, so it stayed as an uncommitted tail, and by the code its replica
would have blamed the term's leader for two entries in one place. A start now checks the seal of each replica's last uncommitted run, one signature for each flush. It drops a run that
fails, and the replica counts as empty. The script for that also showed that a spoilt record which did not decode kept the node from starting.

## On an idle machine

`SHARDS=35 TENANTS=400 CAPACITY=40000 bench/run copy-cost`: five nodes on one virtual machine with eight cores, 2 KB events, the page cache emptied. A node
that has slept catches up three times, and the figures are of the last two. Then it copies into an empty folder, with the start of its JVM and its compiler's work.

| Build | Entries | Sender + receiver, µs | MB/s | Empty node: µs; MB/s |
|---|---|---|---|---|
| `48d06e0` | 240,000 | 38 + 32; 40 + 32 | 192; 150 | 116; 96 |
| Runs (`652e4e72`) | 240,000 | 25 + 19; 26 + 18 | 227; 242 | 81; 107 |
| The sender does not hash, and asks for exact pages (`067d5cd8`) | 240,000 | 22 + 20; 22 + 16 | 240; 234 | 68; 155 |
| `48d06e0` | 600,000 | 43 + 30; 39 + 27 | 189; 182 | 92; 114 |
| `067d5cd8` | 600,000 | 21 + 17; 25 + 15 | 309; 245 | 47; 207 |
| Direct reads (`0f57e405`); the second was being profiled | 600,000 | 22 + 17; 30 + 22 | 242; 204 | 47; 211 |
| Four shards' reads at once (`b62bf558`) | 600,000 | 19 + 14; 22 + 14 | 302; 300 | 41; 259 |
| The same again | 600,000 | 27 + 20; 23 + 16 | 202; 299 | 47; 229 |
| The same with files in memory | 360,000 | 14 + 18; 17 + 21 | 370; 349 | 43; 281 |

Direct reads gain nothing here, where the cache's pages are used again; they are for [the boxes](#on-one-core-boxes). They made each sender wait for its disk, which reading four
shards at once made good. Before them that had gained nothing.

### The roofline

The first column is our estimate from each step's bare cost. The second is profiles' shares, scaled to 35 µs.

| For one entry | Needs, µs | Takes |
|---|---|---|
| Finding it and reading it, with its share of a seal | 6 | 10 |
| Encoding, TLS and the socket, at both ends | 2 | 5 |
| SHA-256 of its 2 KB and five short strings, and parsing | 2 | 4 |
| Its share of a signature, and the tenant's check | 1 | 1.5 |
| The log and the index | 2.5 | 3.5 |
| Acks, credits, checkpoints, wake-ups, heartbeats and compilers | 0.5 | 11 |
| All | 14 | 35 |

No step is over a third. A shard's entries lie apart in the shared log, so a sender makes about one read of the disk for each. Getting under 20 needs both
that gone, by storing old history by shard, and the last row. At this price 500 MB/s would take all eight cores.

### A second design for the reads

Later, on another machine, the sender's reading was 56% of its profile, and handing reads to the kernel 25%. So a throwaway build fetched one run of each of a lane's shards in one request, merging their neighbouring records.
**It gained nothing**, and was not kept. It also had one read under way for each sender, not four.

| 300,000 entries | Sender + receiver, µs | MB/s | Empty node: µs; MB/s |
|---|---|---|---|
| `d36837db` | 20 + 17; 18 + 14 | 204; 200 | 52; 174 |
| Shards read together | 18 + 16; 18 + 13 | 200; 202 | 47; 170 |

There `openssl` hashes 1.2 GB/s and encrypts 3.0, so SHA-256 and both ends of TLS need 3 µs for an entry. The one disk, which all five nodes share, reads or writes 0.9 to 1.2 GB/s. A copy reads about three times what it
sends and writes it once, which by calculation allows about 250 MB/s. We did not confirm that as the limit. The receiver's profile was a fifth compiler, a quarter parsing and hashing, and 7% the seal and the tenant's check.

## On one-core boxes

On 60 boxes a removal's four senders spent 35 to 58 ms for each MB, and read seven times what they sent. **We guessed that small reads were dear, and planned one
pass over the log.** A program that priced each kind of read on a box showed otherwise (two runs; the reading thread's own CPU):

| One read | µs |
|---|---|
| 2.3 KB through the page cache, with or without advice | 37 to 40 |
| 128 KB; 1 MB, the same way | 740 to 790; 4,800 to 5,200 |
| 2.3 KB, direct | 13 to 15 |
| **2.3 KB, direct, 64 in one request** | **6** |
| 32 KB, direct, 16 in one request | 11 to 12 |
| 1 MB, direct | 230 |

The price is about 20 µs for each page that enters the cache, probably because a virtual machine's host must first supply it. A pass through the cache would have been worse. A
direct pass would cost less than direct small reads only for a node that sends much of its log, and needs all its shards in step. So a run's records are fetched with one request, and
those within 16 KB of each other as one. The JDK has no such call, so it is Linux's `io_submit`. Where that or direct I/O is refused, the cache is used.

Ten boxes, 68 shards and 4,166 appends a second, each read back. Five shards move with 110 s of history, and a node is removed with 180 s. One run each, and no call failed.
A p99 is the median second's, in ms, with the worst of the first seconds in brackets.

| Build | Sender, ms for each MB | Quiet | Moves | Removal | Stall, ms |
|---|---|---|---|---|---|
| Direct reads; new members keep together; shares shrink while callers queue (`60f3c0cd`) | 10.6 | 41 to 48 | 11 s at 92 (877) | 53 s at 115 (1,188) | 1,160 |
| A gentle start (`f99bb857`) | 8.6 | 44 to 50 | 26 s at 81 (301) | 46 s at 111 (1,147) | 980 |
| Copies wait 3 s after an election (`cb996462`) | 9.4 | 44 to 75 | 14 s at 117 (295) | 45 s at 104 (623) | 1,397, when a host paused a box afterwards |

The first row's three changes were not priced apart. The spike as a step begins is code that has never run: a quarter of the core went to the reading threads, and a fifth to the
quick compiler. **The p99 during copies is still about twice the quiet one, and the target is 1.5.** A sender then has 10 to 15% of its time idle, against 30%, and 9 to 14% stolen, against 2%. So
the budget's least share alone uses up the margin that the quiet p99 rests on. A removal on 60 boxes needs all of that share to end in about 120 s.

Not built: on 60 boxes each node also links to about 25 more peers while 30 shards move, and their heartbeats cost about as much as the copies. Until the joint
configuration only the leader needs the new members.

## On plain cores

Six nodes, each on a core of one eight-core machine and all on its one disk, at 5,000 appends a second with reads. Three shards move, and then a node is removed, so that
each of the rest both sends and receives. The quiet p99 was 13 to 14 ms.

| Build | Calls failed | Stall, ms | p99 of each second, ms: moves | The removal's first second; the rest |
|---|---|---|---|---|
| `48d06e0` | 230 | 372 | 68 to 631 | 991; 22 to 1,507 |
| `22d0e8a8` | 0 | 232 | 23 to 42 | 144; 27 to 72 |
| The same | 0 | 1,097 | 20 to 83 | 481; 30 to 94 |
| The same | 0 | 148 | 19 to 63 | 85; 32 to 134 |

That is three to four times the quiet p99, with a third of each core idle. So CPU is not the whole cause. We suspect that syncs wait behind the copies' reads and writes on the shared
disk, which the budget does not count, and did not trace it. In the run with the long stall, one shard needed a second election.

## Found in review

The commit that stopped the hashing also reused a buffer for small reads. Past a file's end it returned the bytes of an earlier read. A test of the store caught it before it landed.
