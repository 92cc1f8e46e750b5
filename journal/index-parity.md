# Mending an index file

## The problem

One flipped bit in an old index file stopped the node, and its next start rebuilt the whole index. That takes 36 s for
10 GB, so hours for a node of a few terabytes.

## The options

- **Rebuild the file from the log while running.** A merged file covers most of the log, so this too can take hours.
  Meanwhile the consensus core would have to cope with an entry whose hash it cannot look up. Not built.
- **Parity.** Each 512 KiB of a file gets 8 KiB that is the XOR of its 64 lines. Rows and filters already have checks,
  which say exactly which words are bad. The lookup that meets them makes them again, writes them back and goes on.

We chose parity. It adds 1.6% to the index and about 0.1 µs of background time an entry, and nothing outside the index
knows of it. A search reads unchecked rows on its way, so it now compares its two checked neighbours with the key again:
another thread may have mended the row that misled it.

## What it does not cover

Two faults in one column of a stripe, a lost file, and a sector that the disk refuses to read. After those the node [restarts itself](giving-way.md) and rebuilds the index.
Mending raises no alarm, and the scrub does not read index files.
