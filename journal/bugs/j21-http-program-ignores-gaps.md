# J21: an HTTP program that ignores `gaps` skips removed events with a 200

- **Found by.** A model's reading of the journal.
- **How it shows.** A program from before removals replays a feed or a stream. The page says what is missing in `gaps` or `first_kept`, which the program does not read.
- **Why it is not fixed.** Such a program sends the same bytes as one that reads those fields. The second is promised a 200 and the kept events, and the first would need a refusal.
  No answer is right for both.

| Option | Verdict |
|---|---|
| Refuse unless a parameter says that the caller reads gaps | It ends the skip, and stops every HTTP reader and TypeScript client of `66bfdd3c` at its first removal, against two promises. |
| Refuse only keys from before level 4 | A new program with an old key stops, and an old program with a new key still skips. |
| Another 2xx status | Most libraries take it for success, and those that compare with 200 include the programs that read gaps. |

Nothing is removed without an operator's order, so the operator is the one who can check the readers first.
