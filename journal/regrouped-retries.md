# Exactly once by id, however a retry is grouped

## The problem

0.1.0 recognised a retry by finding one of its ids, and comparing that entry's whole list of events with the request's.
An outbox that restarts does not remember its batches. After `[a, b]`, both `[a]` and `[a, b, c]` got `id_conflict`,
"for other content", which was false, and `c` could not be written until somebody split the batch by hand. The simulator
never saw it, because its clients resent the same request object and its check had the same idea of a retry as the code.

## What an overlap means

| Option | Verdict |
|---|---|
| Keep the batch as the unit, and say so in the error | Every outbox must then store its batch boundaries before it sends. The promise is about ids. |
| Skip any stored id and write the others | `[z, a]` succeeds with `z` after `a`. A caller that put them in one append for their order is not told. |
| Stored events must be a contiguous prefix | `[a]` and `[b]` with another writer's event between them could never be retried as `[a, b]`. |
| **Stored events must be a prefix, at rising versions** | Every regrouping of an ordered outbox passes, and success always means that the stream has the events in the order asked. |

An expected version is a claim about what the writer had seen. With a stored prefix it holds only if the prefix directly
follows that version and ends the stream, which is when the whole append, sent first, would have given the same stream.
So `[a, b, c]` expecting 2, after `[a, b]`, is a conflict with the stream at version 2. That reads oddly, and has its own
message. Accepting it would give one number two meanings. A whole duplicate ignores the expected version, as before.

The client reports a definite failure after an unanswered attempt only for an id conflict, or a version conflict with
the stream past the expected version. Both still prove that no attempt wrote or will:

- Other content and a wrong order stay so. A new event before a stored one can only be stored after it, in the wrong order.
- To write later, the events after the expected version would all have to be this append's first ones. Those that are
  there now would be among them, and the append would have been written now.

The simulator checks this directly: no request may both write and get such a conflict.

## Where the work is done

An append with new ids costs what it did: one lookup for each id. Only when one is found does `Overlap` read entries, away
from the loop and against one commit index. Without that bound, an entry that commits between two lookups would look like
a new event before a stored one, and give a false, final conflict. The rest of the append then goes back through the
fair queue and all the checks, since its ids may have been taken meanwhile. Nothing stored changes, so entries of 0.1.0
are compared like any others.

A request of 1,000 small events can name 1,000 entries of 1 MiB. Refusing it would break the promise, so it reads 1 MiB
and then queues again behind other long reads. An index of content digests would save those reads, at 32 bytes for every
event and a new index format. Retries are too rare for that.

White space around a JSON value is not compared. `echo` adds a line break that the command keeps, and an HTTP body cannot
carry, so the same event conflicted with itself across the two. Trimming it in the command would have broken retries of
events already stored.

## Evidence

Of 12,000 new seeds, 8,394 wrote the rest of a partly stored append and 5,341 answered a regrouped duplicate. None failed.
Seven planted bugs are each caught within 1,000 seeds. The slowest takes 586: an expected version that is checked against
the head and not against where the prefix began needs a foreign event inside the prefix. `RegroupedRetryTest` has that case too.

## Wrong guesses

- The simulator's check that a refused append wrote nothing matched entries to requests by equal lists of events. An entry
  is now a suffix of its request, so it counts requests and entries for every suffix.
- Its check that a version conflict never reports the expected version had to go. The new rule is checked in full instead.
- Adding `written` looked harmless, and broke two tests that compare whole replies.
