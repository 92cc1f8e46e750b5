# Modules, packages and names

## The problem

`engine` was one package of 59 classes, `directory` one of 41, and `cli` held 8,000 lines of test rigs. The simulated disk
shipped in the product's jar. The build checked the arrows between modules, but not within one, and a scan of the imports
found cycles in `protocol`, `storage`, `node` and `cli`. Many names were our own where the field has one: roster, feeder,
pulse, run, canvass. `Diagnosis`, `Table`, `Succession`, `Lane` and others each meant two things.

The data path was about to be rewritten, so this came first. Other changes were under way, one of them in 70 files.

## How to make the change

| Option | Why not, or why |
|---|---|
| Edit by hand, and rebase | Nearly every file changes, so every other change would conflict with it. |
| Search and replace | `Run`, `Grant`, `Table` and `seat` have several meanings each. It cannot tell which members a new boundary needs public. |
| **A replayable script on javac's attributed trees** | Each stage takes under half a minute on any checkout. A branch follows by replaying it, and taking the difference. |

The script makes public only what another package, or a test in another package, really uses. A variable follows its type's
new name, or a table of words. It leaves alone string literals, the components of the command's records, and nearly all
enum constants, since those become JSON fields, metric labels and error codes. It was used once, and is not kept.

The simulator's trace of seed 7, 9,582 lines, was identical after the moves, and differed only in names after the renames.
`StoredClusterTest` changed only in imports and names. The planted bugs were carried over by aligning tokens, and compiled.

## Where the plan did not hold

- **`storage` has its contract at the top, and `LogStore` in `impl`.** `log` and `index` use `Store` and `StoreSettings`, and
  `LogStore` uses everything, so they cannot share a package. The planned `write`, `recovery` and `maintenance` all use the
  catalog and the indexer, which became a layer below them.
- **`directory` needed `topology`** below `records`, and `Credential` is in `records`: a change carries one, and the
  accounts apply changes.
- **`protocol.log` and `protocol.quorum` used each other,** through `Position` and `Membership`. Nobody had noticed.
- **`Loop` is not called `Mailbox`.** It still holds the settings, store and directory that all parts share, and
  `mailbox.store` would mislead.
- **A shard does not know its appends.** `HostedShard` has a listener, and `Appends.of(shard)` casts it back. A table from
  shard to `Appends` would avoid the cast, for one more lookup in every append.
- **`keys recover` is in the top package of `cli`,** because it runs other commands.
- **The rigs' commands are found by `ServiceLoader`.** The launcher leaves their jar out for the product's own words, instead
  of adding it for three, so that the help and "did you mean" still list them.

## What went wrong

- The table of words renamed a test's "keeps every promise" to "keeps every hard state", and "a standing queue" to "a
  recovery status queue". Both compiled. Only reading the list of renames showed them.
- Splitting `peer` from the `protocol` packages showed that `proof` and `admin` use the gate's classes. The rule now says so.
- A cycle appeared in the simulator while the script was being written, so the simulator has the check too.
- One planted bug had already stopped compiling. Nothing in CI builds them.

## Duplicates

The quotas, the limit on bad signatures and the handshake budget were three spellings of one algorithm, and now share
`TokenBucket`. The rigs keep three HTTP clients: the load needs Netty's speed, torture needs the JDK's client that callers
use, and the feature timings use the blocking `HttpsURLConnection`.
