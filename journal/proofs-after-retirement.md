# Proofs that retired keys cannot forge, and exports that cannot end early

Two model-run trials on 0.1.0 made both verifiers say what was false. The bundles of three removed nodes, or a retired
authority, made a receipt for an event that was never written. And a read-only key ended one shard of an export at an old
receipt's checkpoint, which gave "all 2 events of acme, with none altered or missing" for 5.

## Retired keys

The aim was a root that refuses forgeries and still takes every honest old receipt. The options were compared by argument.

| Option | Outcome |
|---|---|
| The root gives, for each shard, the index at which each key retired | Unsound. The thief signs a false entry at an old index. A receipt has no chain to anything later. |
| The root holds each shard's hash, or a Merkle root, at the retirement | Sound, but the path to that hash does not exist when the receipt is issued. Adding it later is issuing again. |
| The root lists every entry's hash | 16 bytes for each of 250,000 appends a second: 345 GB a day. |
| The cluster logs each receipt that it issues, and the root lists them | A read becomes a write, any tenant can grow the root, and receipts of 0.1.0 are not on the list. |
| Keys that evolve, with old ones erased | The trial's keys came from kept bundles and a backup. |
| Take a receipt if any one signer is still current | One member's key and two retired ones would prove anything. |
| **Count only keys in force, have every member sign, and issue again** | Chosen. |

Once every key of a receipt is in a thief's hands, the thief's receipt and the honest one are made alike. Only something
written later can tell them apart, and it must be in the receipt or, for each receipt, in the root. So no small root keeps
all old receipts. What is within reach is the common case: a receipt of 0.1.0 has three seals of five, so one removal
would end about three in five of its shard's receipts. With all five it outlives two. A gathering now waits for
healthy members beyond the majority, for at most a quarter of the failure timeout. A receipt of a small event, with five
nodes and 64 shards, grew from 3,670 to 4,564 bytes.

**Floors were not enough.** A retired authority can sign a successor of its own, whose keys rank above every floor, and
removed directory members can sign a handover to invented nodes. Refusing retired keys on those links fails the other way:
every honest proof holds such links, signed once and stored. So the root also names the authorities in force and the
directory's generations, and retired keys count only on a link whose result the root states.

**A past generation keeps its keys**, and gets new ones at each rotation. I saw this only after the first version had landed:
the node that a cluster grew from is a majority of generation 0 for ever. Refusing all past generations would end honest
receipts at each move of the directory. So a past one needs as many signers as the newest, and the directory no longer
attests a generation that a shard has left. A statement that it gave earlier holds until its keys are rotated.

**Data folders** judged each key by the folder's own directory, which a forger writes. They need no issuing again, because
they are chains: a seal in force covers all before it, and each retirement makes every shard of that node write a new
roster. So each chain must end under a key in force. A copy from before the retirement looks like a forgery, and is
refused as one.

## Ends

| Option | Outcome |
|---|---|
| A checkpoint with a challenge, which a member refuses below its own last entry | On a busy shard every member is past any position by the time that it is asked. |
| The same, with each member remembering where it stood when it first saw the challenge | State that any reader can make a node keep, lost in a restart; and "where it stood" is wrong on an old disk. |
| **Each member signs its own position, found by a fresh read; the export must reach them all** | Chosen. No state and no new peer message. |

The fresh read already deals with old disks, unsure replicas and moves, so one honest signer of the majority is enough.
`ProofFaultsTest` holds it to that.

A challenge that the exporter chose does not by itself stop the splice: ask shard 0 today and shard 1 next month, with
the same text. The claim "all before the cluster first saw it" stays true, but a reader who finds a recent event in the
file is misled, and 0.1.0's manual advised just that test. So each end has its signer's clock, and the verdict gives the
earliest.

An end first held only an index. It has the hash too, or a longer chain from before a restore would pass for the present
one. The price is that a member that signs a false hash spoils the export, and is named.

## Two verifiers

The JavaScript verifier's new parts were written by the author of the Java ones, so they are less independent than its
receipts were. The tests give both the same honest, forged and mutated files. Reading them side by side showed that Java took Base64
without padding, and UTF-16, and that JavaScript took any number of repeated seals. Both now follow `formats.md`.
