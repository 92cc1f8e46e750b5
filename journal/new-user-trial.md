# A new user's trial

A model did this trial, in the part of a programmer on a billing team. No person has tried the product. It started from
the README and the manual, used the tarball from a folder outside the checkout, and read the source only to mend things.
The cluster was five processes and 64 shards on one shared 32-core machine, at a load average of 30 to 95.

## What worked the first time

| Task | Result |
|---|---|
| An invoice program on Java 17, compiled apart against the client's jars | Appends at a version, a conflict, a feed that resumed from a named position, a receipt |
| curl | 200, 201, 400, 401, 403, 409, 413 and 429 came with the documented fields and codes. 503 and 504 were not provoked over HTTP. |
| An audit request | A receipt and an export verified with only `ca.pem`. Receipts still did after two removals and an authority rotation, also in JavaScript. |
| A quota of 1,000 bytes a second | One append of 3 KB was taken, and the next three got 429. |
| Restart by zone, lose a node with its bundle, add one, remove the lost one, rotate all keys | 1,461 appends, each read back by token, with no error. The slowest pair took 150 ms. |
| All nodes down, and one stays away | `status` gave the `node vouch` line, and that line brought every shard back. |
| A BOM, CRLF and Japanese names in profiles, bodies, inventories, receipts and `ca.pem` | All taken |

## What was mended

| Found | Now |
|---|---|
| Java and the command could append to `$hawser/…`, which no feed shows. Only HTTP refused. | One rule, in the check that clients and nodes share: such a stream takes only a saved position. |
| `node vouch` and `keys enrol` left no trace of who ran them. | The node logs the actor first. An order that changes nothing then puts it on the audit list, if the directory is up. |
| A profile with the HTTPS port said "Adjusted frame length exceeds 67108868". | It names the wrong port. |
| `status` with a tenant's profile said "directory needs the admin credential". | It names `admin.profile`. |
| `read --position` with a read-only key printed events, then said that the tenant might not exist. | It says that the position was not saved, and why. |
| `hawser --json status` and `hawser help status` were bad usage. | Both work. |
| The command's JSON lacked HTTP's `current_version` and `head`. | It has both. |
| The manual did not say that a quota is split between shards. | It has a section on quotas. |
| Adding a node before removing the lost one copied 105 replicas, where the other order copies 65, and put it in another zone. | The manual gives the order. |
| No test ran the manual's Java or its first curl call. | `JavaExamplesTest` and `DocsIT` do. |

## Reading a feed from the command

The guess was that formatting was slow. But `--raw`, which formats nothing, was nearly as slow, and a profile showed the
command waiting: a shard gives one page of 1 MiB at a time, and the next starts where that one ends.

Larger pages would raise every reader's memory on the nodes. Instead the command guesses where the next twelve pages
start, 10% short of the last page's span, and fetches them side by side. It also formats on several cores, and has a larger
young generation, because pages in flight were being promoted (0.9 s of pauses in a 4.6 s run).

150,000 appends of one 2 KB event, on one shard; wall time for the whole command, of which 0.6 s was its start. The load average was 58:

| Output | Size | Before, one run | After, two runs |
|---|---|---|---|
| `--raw` | 305 MB | 5.1 s, 60 MB/s | 1.6 and 1.8 s, 170 to 190 MB/s |
| Lines | 314 MB | 5.2 s, 60 MB/s | 2.2 and 2.3 s, 140 MB/s |
| `--json` | 328 MB | 4.6 s, 70 MB/s | 2.1 and 2.3 s, 140 to 155 MB/s |

The goal was 200 MB/s, and whole runs on this crowded machine fall short of it. It was not measured on a quiet one.

Java's and HTTP's feeds [came to do the same](reading-ahead.md).

## Open when the trial ended

- In one test run, four nodes that were vouched for just after they started elected no leader in 90 s. By reading, a node
  shows its vouch only to peers whose pulses it already has, or when a link opens, so one in between never sees it.
- While a node is not yet sure of its directory, a request is refused in the words of its last shard, so an append to
  shard 0 was told that "shard 63 waits for node 6". The advice was right.
- A healthy cluster shows hundreds of rejected frames after a move. They are harmless, and look alarming.
- `cluster up` accepts a folder that holds other files.

## A second trial

Another model, new to the code, repeated the main path at `d55cd6f` with about 150 commands and requests, most of them
mistakes. It got no wrong answer, and the manual was right wherever it followed it.

| Found | Now |
|---|---|
| JSON in UTF-16, as PowerShell writes it, was stored as bytes, for good. | It is refused, as is JSON in a legacy code page. |
| `tenant create "acme "` made a second tenant, which cannot be deleted, and `--from` kept a spreadsheet's quotation marks. | The first is refused, and the marks are taken off. |
| A token with a blank or a carriage return around it was "not a committed entry". | The command trims tokens and cursors. |
| A number that was too large was "not a whole number", and three flags shared one message. | Each names its flag and its fault. |
| `hawser reed` suggested `credential`. | A suggestion must share the first letter; otherwise the commands are listed. |
| `receipt --out no/r` said that `no/r` does not exist. | It names the missing folder. |

Left as they are: `receipt --out` overwrites a file, where `export` refuses to, and a position takes any text that looks
like a cursor.

## A billing team's trial

A third model had only the README and the manual, and built the tarball as they say. Five local nodes, 16 shards, one run of each.

| Task | Result |
|---|---|
| A wallet on Java 17: eight threads try 3,200 payments from 2,000 cents, at expected versions, while a node is killed | Compiled the first time. 2,000 were taken, and no balance fell below 0. |
| Two groups of two workers, in Java and the command; one of each paused for 12 s, and the other then killed | Each group handled all 2,020 events, with 10 and 13 repeats. In Java no stream waited over 6.7 s. |
| A provisioner, a monitor, freezes and listings, by command and HTTP | As the manual says, refusals included |
| 21 small files to import, among them UTF-16, a code page, gzip, an array, joined files and a cut line | Each was taken or refused with its line and cause, alike by command and HTTP. |
| 400,000 lines by command, interrupted twice; 200,000 over HTTP, interrupted once | The totals were right, and a stream that was read from each was whole. |
| nginx by the recipe, under another name, through a kill, a removal, a rotation and a recovery | Worked, but for the rows below |

| Found | Now |
|---|---|
| An added node lacked the name that nginx checks, and `status` said healthy. | `node add` gives it the names that the directory has for most nodes. A founder's names are not there until a rotation. |
| A request that nginx sent to a frozen node hung. | The manual says so. The timeout must outlast a long poll. |
| The recipe for importing over HTTP buried its answers in curl's meters. | One line for each part |

## A restore drill

The same model archived 200 MB to SeaweedFS and to a folder, let the nodes trim, killed and deleted them, and restored on other addresses, once onto
three nodes in place of five. Every archived event came back. A later token and cursor got `lost_in_restore`, and its receipt failed `--expect`.
An old authority file, a missing one and four changed bytes were each refused by name.

**It also reported losses where there were none.** After a flush and a restore, every reader that had caught up was refused, and so was
`--expect` with an export. Each certificate is an entry, so a quiet shard is always one entry past its archive, and cursors ended there.

| Option | |
|---|---|
| Archive the certificate too | That makes another. |
| Forgive a cursor just past the cut | Its hash cannot show that the entry held no event. |
| **A last page ends before the log's closing control entries** | Chosen. No format changes, and old clients gain too. Each poll of a quiet shard passes those few entries again. |

A reader then waits on the last trimmed entry, so its hash now comes from the replica's base and not from the store. `--expect` reads the whole export, and
compares its last append. The simulator's rule changed from "through the commit" to "past every committed append". A cursor that has passed a neighbour's
lost event is still refused: telling those apart would take a new format.

| Also found | Now |
|---|---|
| A group whose position was lost could only start again from the beginning or the end. | A position can be reset to the cut, in all three interfaces. |
| The steps left out S3's options and the old trust root, and had profiles edited by hand. | They have them, and use `trust refresh`. |
