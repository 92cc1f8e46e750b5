# A trimmed shard's move first read back days of log

- **Found by.** A model's reading of [the fix for L7](l7-damage-is-trimmed.md), which caused it. It was never released.
- **Cause.** The leader read back all the archived log that it kept before it offered any new member a base, though most moves leave most copies where they are.
- **Fix.** The base is offered at once. The joint configuration waits for the word of each member that leaves, which reads back its own log only if no majority of the
  next members has been there since its oldest volume (`Leavers`). That also covers a move that adds nobody, which had no look.
- **Rejected.** Having the leader judge: one that started from a base cannot know how far back the others keep. Having old members keep their replicas until they have
  looked: the drain would end, and the machine be wiped, before that.
- **Tests.** `TrimmedMovesTest.aMoveReadsNoVolume` and `EarlierSkipsTest`; planted as `move-without-a-last-look`.
- **Replaced check.** `OnlyArchivedIsTrimmed` took a learner's start from a base for a trim. It now lets a learner lack what the archive lacks while a majority of the voters keep it, and checks that again at each configuration.
- **Cost.** Two messages, at level 3. Below it the leader looks before every trimmed shard's move ends.

Five real nodes on three cores, one shard of three members that keep 64 volumes of 1 MiB, and a mock of S3 that takes 150 ms a call. Each figure is one run of `node drain`.

| | First member | Second member |
|---|---|---|
| `b6150dae` | 6 s, 16 calls | not run |
| With the fix for L7 | 54 s, 396 calls | 4 s, within a minute of that look |
| Now | 6 s, 15 calls | 54 s, 405 calls |

The second wait is what L7 costs: one copy of three would be left. `node remove` waits for no look. With the store down it waited in `b6150dae` too, for
[the new member's base](k15-new-replica-waits-for-the-store.md).
