# One index past which nobody trims or skips

The second pass, and trims on another member's reading, [lost events and are gone](bugs/d4-old-reading-lets-damage-be-trimmed.md). The index still says what a new member may skip.

## The problem

A store can lose or damage a volume after a majority has certified it, so [each replica read a volume back before trimming it](bugs/l7-damage-is-trimmed.md). But a new,
emptied or full member started from the newest base, and so did without entries that nobody had read back. Each way in which that could take the last copy got a rule of its own.
In the end three classes of 480 lines decided by an expiring poll in memory whether a copy might go, and a shard could stop in an outage of the store while it waited for the answer.
With five replicas, nodes fetched 9.7 bytes for each that they archived.

## The rule

Each shard has an index through which it has been read back. A replica takes only a base that ends at or before it, whether to trim or to start from. So every member keeps all that follows
the index, and it no longer matters who leaves or is emptied.

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| Where the index is kept | As the end of each replica's own base, and between two bases in memory | An entry in the shard's log | A read-back is a fact that needs no agreement. An entry would be a new kind for auditors' verifiers, and full disks would need one more commit before they could free anything. |
| Who reads | The first member that wants to, which tells the others | The leader, on request | Leaders change often, and a shard without one can still trim. Lost news costs only a second reading. |
| When | A minute or two after the certificate, and again before the trim if that reading is old | Only before the trim; only early | See below. |
| What is read | The objects that the base lists | Walking the tables | A base no longer relies on tables that were written after the volumes that have been read. |

A lying member can say that it has read a volume. That only skips a check of what a majority has already found in the store, and a lying leader could have done the same with an entry.

## The first version made moves as slow as the retention is long

It read a volume only when a member wanted to trim it. That is the strongest rule, and the cheapest in requests. But a new member then had to copy all the log that the others kept, which is
three days by default, where the release before copied minutes. Reading only early would mend that, but damage in the three days that follow would then be trimmed unseen.

So there are two passes. At first only trims used the second, so a volume that was damaged after its first reading was lost if moves then replaced every member.
Now a former member's deletion and a skip to a base take what a trim takes (`mayGiveUpLog`). The move itself does not wait, since the reading can take hours. Each former
member reads for itself, at a cost that has not been measured. A member that is behind a restarted leader's trim may again have to wait out an outage of the store.

| An emptied node of three; 960,000 entries and `local-retention = 400MiB` | Healthy after | Its data folder then |
|---|---|---|
| `dd38d47e` | 10.8 s | 33 MiB |
| Read only before a trim | 11.9 s | 98 MiB |
| Both passes, two minutes after the load | 8.8 s | 33 MiB |

Each is one run on three busy cores, and the times are mostly the node's start. That size was too small to show the first version's cost in time.

With a short retention nodes now fetch 4.1 bytes for each that they archive: once for each of three signers, and once more. The second pass makes that five, which is calculated.

## A node that goes

Former members kept their logs, but `node drain` ended with the move and `node remove` asked only about seats. So the manual's own steps could take the last sound copy.

| Option | Why not |
|---|---|
| A drain waits until the node has deleted every former replica | Each drain then reads days of log, and none ends in an outage, though the other members have the same entries. It also misses a member that is removed with no drain. |
| Refuse the node that has trimmed least | Members trim at different moments, so with many shards that is every node. |
| `safe-to-stop` refuses too | A stop loses nothing, and a restart forgets the readings, so a rolling restart would wait for the store. It only prints a note. |
| Chosen: hold back a node that keeps entries which it has not lately read back, and which no member who stays has | A node that is down cannot say, and one that lies can make its removal need `--force`. |

A disk that is lost gives no such warning. Once every member of a shard has been replaced, only the store has what they skipped, as after a trim.

## The upgrade

A base of the new format says that it was taken under this rule, and one of the old format does not. Members that an earlier release let skip may still be in a shard. So while a leader's own base is of the
old format, it asks the members before it gives up another copy, in the old messages, which also lets it answer old leaders (`EarlierSkips`). Below level 4 nobody sends news, so each replica reads for itself and trims as it did.

That class can go with the last cluster that has an old base. It has one gap. A leader that skipped stops asking once it takes a base of the new format, though another member may have found damage in what it skipped. That member keeps its copy and
raises an alarm, but nothing holds up its replacement.

## Checks

`LastCopiesTest` used to assert that a move or a refill waits for a damaged volume. It now asserts that they end, and that every new member has the volume. The planted bugs are `skip-past-the-read-back`,
`full-skips-past-the-read-back`, the three `on-an-old-reading` ones, the three `read-back-news` ones, `former-member-goes-unread` and `skipper-counts-as-a-copy`.
