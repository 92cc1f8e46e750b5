# Two wrong answers

An overloaded run of `hawser bench` at the tag `first-working` (60,000 appends/s, 4,096 shards, a timeout of 3 s)
reported `"wrong": 2`. Its examples were not kept, and about fifteen other runs reported none.

The search found one bug, in the Java client: it could report as refused an append that the cluster had acknowledged.
A caller who then sent the data under a new event id would have written it twice.

## The cause

1. An append gets no answer in time. The client leaves that attempt open, and queues the append behind another that is
   looking for the shard's leader.
2. The append's deadline passes. The sweep that finds deadlines runs every 50 ms, and has not yet come.
3. The first node answers `Appended`. The client closes the attempt and, since it has found the leader, sends the queue.
4. The queue holds this same append. It is out of time and has no attempt open, so it fails with a definite
   `UNAVAILABLE`. The success, delivered a line later, is dropped.

Now the answered append leaves the queue first, so the caller gets the success. A success also marks the call as having
run, so no other path can turn it into a definite failure. `OutcomeTest` stages the four steps, and fails on the old code.

## Evidence

The bug was found by reading. Each run below had five nodes, 256 shards and eight crowded cores, and used
`--timeout 1 --bytes 200 --tenants 1000 --streams 20 --skew 0 --audit`. *Overload* is 25,000 to 50,000 appends/s with
`failure-timeout=300ms`. *Pauses* is 15,000 appends/s with `failure-timeout=3s`, while one node after another is stopped
for 1.1 s.

| Code | Load | `wrong`, run by run |
|---|---|---|
| `first-working` | overload | 23, 0, 0, 0, 0, 0, 26 |
| `first-working` | pauses | 104 |
| just before the fix | pauses | 0, 122 |
| fixed | pauses | 0, 0, 0, 0, 0, 0 |
| fixed | overload, once with retries, expected versions and fresh reads | 0, 0, 0 |

The old code often passes too, so the zeros prove little alone. Two temporary probes settle it:

- On the old code, one printed each stream that met step 4. In the runs with 26 and 104 wrong answers it named 25 and 52
  streams: exactly those that the bench called wrong. (Two checks can each count one stream.)
- On the fixed code, one counted successes that came to a queued append after its deadline. Three runs had 79, and no
  wrong answer.

## What is not known

That the first two answers had this cause is an inference: the run had the conditions, and the bench counts a refused
append as wrong when a later version of its stream exposes it.

The other suspects were read, and nothing was found: a call with two active attempts, the client port, appends at a
change of leader, the index's races between readers and the loop, and the bench's ledger. They got no stress test of their
own, beyond the audits above. The log's tail buffer was not read; what comes from it is checked against the indexed hash.

## Why the tests missed it

The simulator does not run the client. The client's tests had silent nodes, but none that answered late. With four
million streams and no `--audit`, few streams are written twice, so most cases leave no trace. Use few streams, a short
timeout and `--audit` to test outcomes.
