# Atomic appends and key delimiters

## The problem

A billing service that was killed between two appends left money debited and never credited, and invoice numbers that were never posted. The log
had lost nothing, and the books were still wrong. [The manual](../docs/using/atomic-appends.md) describes what was built, and [format 4](format-4.md#sections) its bytes.

## One entry

| Option | Verdict |
|---|---|
| One entry with a section for each stream | **Built.** Consensus, tokens, moves, trims and restores already treat an entry as a whole, so none of them needed a new rule. |
| Consecutive entries with an end mark | Not built. A commit, a truncation, a block and an archive cut can each fall between two entries. |
| A commit across shards | Not built. It needs locks, a coordinator, feeds that wait for a decision and receipts over two logs, and a restore cuts each shard by itself. |

An atomic append to two streams costs 1.2 to 1.3 times a single append. These are microseconds of CPU for each call, summed over five nodes:

| Run | One event | One event in each of two streams | Ratio |
|---|---|---|---|
| 1 | 331 | 390 | 1.18 |
| 2 | 341 | 414 | 1.21 |
| 3 | 325 | 429 | 1.32 |

The nodes and `hawser bench` shared eight cores, with files in memory, 64 shards and 200 tenants. Each run sent 10,000 calls a second for 10 s, of 400-byte
events with random ids and no reads, in turn after one warm-up of each. At that rate much of the cost is for each flush, so the ratio at capacity may be higher. It was not measured.

## Retries

A plain retry drops its stored events and appends the rest. That would split an atomic append, so any overlap but a whole retry is an `id_conflict`. This also makes
the comparison cheap: a retry lies in one entry, so the leader finds one id and reads one entry, where a plain retry may read a thousand.

A stream that is only checked is not stored, since that would put names in the log to which nothing was written. So a duplicate reports the checked version that the retry itself gave.

Expected versions are compared with proposed versions, so racing transfers need not wait for each other's commits. That is safe because the entry commits only after those
before it. A conflict lists committed versions only, after a fresh proof.

## The delimiter and older clients

The key must be in the stream's name, because clients, followers and offline verifiers all compute the shard from the name. It is fixed when the tenant is made, since
existing names may contain the character. A client that ignored it would send streams to the wrong shard for ever. So a range with a delimiter is written with a width of 0,
which every earlier reader refuses. The question was how to tell such a client why.

| Option | Result |
|---|---|
| New clients add a flag to each lookup | **Built first, and wrong.** We took added fields to be ignored, which holds only for replies. A node of the release before refuses the request, so new clients could not use it at all. The targeted tests passed; a run against that release's real program showed it. |
| Ask again with the flag after a refusal | Not built. It costs a round trip, and more state in the client. |
| The reply is a refusal, followed by the range | **Built.** An old client ignores what follows the refusal, and shows its message. |

An export's first line is written before its pages are known. The command changes that one byte to format 4 when it meets an entry that needs it. Writing
format 4 always would be simpler, but would stop every auditor's verifier for tenants that use nothing new.

## What the tests found

The simulator and `torture` both race transfers, and require money to be conserved at each entry. Both catch `atomic-half-write`. The simulator also catches the four other planted
bugs named `atomic-*` within its first four seeds.

Two readers had been missed, neither of which lost anything:

- A restore passed over entries with sections when it dated a branch, so `--history newest` could refuse, or date a branch too early. The compiler
  cannot find an `instanceof` for the old kind; a second search by hand did.
- `torture` took two streams in one entry for a fork, once batches were packed into sections.
