# Format 4: one design for blocks, sections, event times and removals

This is a design. Of its parts, [named recoveries](named-recoveries.md), the time of an event and [sections](atomic-appends.md) are built. [Formats](../docs/reference/formats.md) has what the
product reads and writes today.

## The problem

Five pieces of work each change what is stored or signed: a steady path in flat arrays, atomic appends to several streams, a time from
the caller, removing bodies, and names for histories. Made one by one they would give five migrations, and they meet: a removal must take
one section out of an atomic append that lies in a flat block. All go behind level 4.

## A plain append keeps its hashes

An append to one stream, with no `occurred_at`, has the digests, header, token and receipt of [format 2](format-2.md). So auditors' verifiers go on
working for those events, and one steady path serves levels 3 and 4.

The alternatives were priced with a loop that makes the same SHA-256 calls over the same lengths: the event, the body, two index keys, the
owner tag, the entry and one Merkle branch. These are ns for an event at one replica, the median and range of nine rounds on a shared AMD EPYC with JDK 25.
None was measured inside a node.

| Digests | 2 KB event | 400 bytes | |
|---|---|---|---|
| Format 2's | 1,967 (1,903 to 2,202) | 1,005 (934 to 1,086) | **Kept** |
| Every entry is a list of sections | 2,021 (1,907 to 2,252) | 1,061 (990 to 1,178) | No: one kind less to write, but format 2 must be read for ever anyway |
| The id's key is bound apart from the content, so that a stub proves it | 2,005 (1,926 to 2,283) | 1,050 (981 to 1,189) | No: see [stubs](#stubs) |
| 2 sections in an entry | 1,832 (1,721 to 2,048) | 851 (799 to 984) | |
| 16 sections | 1,691 (1,610 to 1,844) | 654 (639 to 760) | |
| 100 sections | 1,656 (1,602 to 1,816) | 644 (621 to 719) | |

**Wrong guess.** We expected the cost of a further digest to decide this. It is within the noise, and compatibility decided.

## The time of an event

```
Event = salt id, id string, type string, flags u8, data bytes, metadata bytes, [seconds number, nanos number]
```

`flags` replaces `json bool`. Bit 0 is `json`, and bit 1 says that the time follows. So an event without one has the bytes that it has today, and
no old event reads as one with a time. `seconds` counts from the year 0 in UTC, which covers all of RFC 3339. Milliseconds would be
shorter, but an import must keep what other stores give it, and they have micro- and nanoseconds.

The time is inside the salted digest, so it is signed, and it goes when the event is removed. Like metadata it plays no part in judging
a retry, and the first is kept: a caller that stamps each attempt with its clock would otherwise get `id_conflict`.

Feeds by time need no more in the entry. Index files and volumes keep the least and greatest time of each stretch of a tenant's entries.

## Sections

```
Body       = u8 6, Sections
Sections   = timeMillis number, tenantId id, tenant string, atomic bool, list<Section>      2 to 100
Section    = firstVersion i64, stream string, events list<Event>

section digest = format 2's bodyDigest, of this section's Names and events
bodyDigest     = H("hw4.sections", atomic bool, list<hash> of section digests)
```

- The tenant is written once, so no entry can mix two. The gate still checks each section's stream against the shard.
- `firstVersion` has a fixed width, so that the leader fills it in after copying the request.
- A stream that is only checked is not stored. An atomic append that writes one stream is a plain entry.
- A receipt adds `atomic` and the digests of the sections before and after its own. They show how many there are, and nothing else, since each covers salted events.
  It is `hawser-receipt-4`, as is one for an event with a time, or of a tenant with a key delimiter. Others stay `hawser-receipt-2`.
- A cursor's `skip` counts the feed's events in the entry, as it always has for a stream's feed. That is sound because [a cursor keeps to its filter](narrow-feeds.md).

**`atomic` is false when a batch call's independent items share an entry.** Each section is then an append of its own, to feeds and to retries.
That saves a third of a small event's hashing, and the row, link, position and ack of all but one. But a read checks a whole entry to serve one
section of it. The table shows that 16 sections give nearly all of the gain, so such an entry stops at about 8 KiB. Whether to pack at all is for a measurement in the node.

## Blocks

**Blocks keep format 2's encoding and records.** The plan was a header of 76 fixed bytes for each entry, and one log record for a block with no checksum for an
entry. [Both were priced](flat-blocks.md#formats-that-were-not-changed): together they would save 1 to 2% of a node's CPU, and next to none of its bytes.
The cost lay in objects, copies and cache misses, which needed no new format. A record for each entry also keeps a torn write, a repair and a stub
to that one entry, and levels 3 and 4 share one path with nothing to convert.

Runs, in which history is copied, keep the entries' own encoding, and must learn kind 6 and stubs, or those would lose bulk copying in silence.
The index is derived from the log, so its rows are no part of this format. But a node that goes back to level 3's release must find a manifest number that makes it rebuild.

## Removals

Removals and holds are entries of the tenant's own shards, and have its owner tag, so other tenants' exports show only their headers.
[A majority approves each](removals.md) before it is proposed.

**Age is not read from an entry's time,** which is one leader's clock. It counts from [a mark that a majority approves](removals.md#the-age-of-an-event).

### Stubs

| Removed | What stays in the log, the volume and an export | Anyone checks |
|---|---|---|
| A tenant | `u8 9`, the tenant's id and the body's digest | the owner tag that the id gives, and that the removal is that tenant's |
| A stream, or its old part | the section's `Names`, and each event's digest | the section's digest, and that the removal covers its stream and index |

A section with no events is invalid today, so a count of 0 followed by `count number, dataBytes number, keyed bool` and each event's `[key id] digest hash` is a removed section, in kinds 0, 2 and 6 alike. The entry's hash is the same with or
without it. A stub is never valid in a proposal. In a copy, it comes after the removal and a checkpoint that proves it committed.

An expired event also keeps the 16-byte index key of its id, so that a late retry is refused and not billed again. The chain does not prove that key. A third digest could, for new events
only, and old formats would still need the other way. A false key can only come from a current member, and does no more than that member can do as leader. So there is one way.

Two things follow, which the manual must say or the code must allow for:

- Format 1's digest covers the batch's one salt, so its stub keeps it. Whoever guesses a whole erased event of release 0.1.0 can confirm the guess. Deleting the tenant leaves no salt.
- A stub of 48 bytes for each event can be longer than tiny events were. Compaction must place it by its address, and not in the old bytes' room.

**That plan for logs was dropped.** Stubs are only in the archive and in exports: a shard archives through the removal, and trims. So compaction and catch-up did not change, and a
replica still refuses any entry without its body. The price is that a purge trims the neighbours' recent events, and that a cluster without an archive can erase nothing.

## Volumes

[Volumes by tenant](volumes-by-tenant.md) are built: a *chain* object, and *body* objects of pages that each hold one tenant's entries. That entry says what a purge will find there.
Removals and holds belong in the chain, as control entries do, since that is never rewritten.

## A row for each tenant

Three things need to know where a tenant's entries are without reading its neighbours': a feed that skips stretches, a tenant's usage, and the lag of an idle
position. So index files and each base get a table with a row for each tenant: its first and last index, its events and bytes, the bytes removed, and its least and greatest
`occurred_at`. Usage is then a sum over the base and the index files after it. [The index](small-index.md) has such a row for each 1,024 entries, as yet without the bytes removed. Volumes from before level 4 have no such rows, so a feed skips nothing of them, and usage is counted from their entries. The archive's rows do not have the bytes removed yet.

## Numbers

| Of | Level 4 uses | For |
|---|---|---|
| Entry kinds | 4, 5; 6; 7, 8; 9; 10 | recoveries; sections; removals and holds; a deleted tenant's stub; time marks |
| Directory changes | 32 to 47; 48, 49; 50 to 59 | recovery, lost nodes, leaders and rights; the key delimiter; erasure, retention and holds |
| Directory records | 10, 11; 12 to 15 | recovery; reports of a purge |
| Peer messages | 64 to 95; 100 to 103; 104 to 111 | recovery, flow and leaders; the archive's read-back; approvals |
| Requests and replies | 16; 17; 18; 19; 20; 21; 22 | an append with times; an atomic append; a batch; an event by its id; a feed by time, prefix or token; an erasure; a tenant's usage |

A client of level 3 cannot decode `flags` above 1. So a page writes its events without their times, and lists those in a last field, which old clients ignore.
We had planned that a new client would ask for times. But an old node refuses any request that it does not know, so every read during an upgrade would have needed a second try.
