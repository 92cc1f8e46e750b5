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
`TokenBucket`.

The rigs share the form of their HTTP requests (`HttpForms`), and keep three ways of sending them. A later review tried to drop one.

| Merge | Why not |
|---|---|
| The feature timings on the JDK's `HttpClient`, which torture uses | They would measure that client. A scan of 100 MB gave 77, 89 and 92 MB/s, in turn with 95, 102 and 174 through `HttpsURLConnection`: one node and the caller on four cores of a shared machine. |
| Torture on `HttpsURLConnection` | It can repeat a request unasked, which would hide a wrong first answer, and its pooled connections cannot be closed when the trust files change. Not tried. |
| Either on the load's Netty pool | Torture would lose a client that shares no code with the server, and the timings their event streams. Not tried. |

The Java in `bench/` is a module only so that it is linted. The peers' drivers need Kafka's and BookKeeper's jars, which a user's first build should not
fetch, so only CI lints those, with `-P peers`.

A scan of the compiled classes for members that nothing calls found three methods and a field, after some 130,000 lines. A search for runs of six
repeated lines found six pairs that were the same to the letter: four in tests, and two lists of a command's options.
