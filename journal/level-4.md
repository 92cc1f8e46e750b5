# Running beside an earlier release only from level 3

## The problem

A review of `dd38d47e` counted some 25 gates that ran only beside levels 1 and 2. They included a second heartbeat format, a probe that stood in
for a credit, and a judgement by heartbeats that could call a new key unknown. Several known issues existed only on those paths, and each change to
consensus had to keep them working.

## The decision

This release behaves the same at every level, except where the level decides what is stored or signed. A cluster below level 3 goes by way of
`dd38d47e`, or stops once.

| Gate that stays | Why |
|---|---|
| The directory's replay, and the reports that a node makes to it | A record keeps the effect that it had at its level. |
| Orders without a credential, at level 1 | Every cluster begins there, and `cluster upgrade` is such an order. |
| The pin, the directory's base and `directory-members` in a bundle | A node whose upgrade is refused must be able to go back. |

## Refusing a straight roll

Below level 3 an earlier release ignores questions that this one waits for, so catching up could stall. That includes `dd38d47e` itself.

| Option | Verdict |
|---|---|
| Refuse to start below level 3 without a flag | A new cluster and an emptied node also start at level 1, and the full stop would need the flag. |
| Exit on meeting an earlier release | One node that was forgotten in a full stop would end all the others. |
| Refuse the link | Chosen. The new node is cut off and says why, and the old cluster goes on. |

The hello now ends with the sender's newest level, which earlier releases ignore. A node refuses a peer that knows less, if its own directory is below
level 3 and holds all that the peer's heartbeat names. So an emptied node in a level-3 cluster refuses nobody. Two copies could both be behind, so
a refusal lasts 20 s, and is then judged again.

## Keeping the way back open

The simulator's `WayBack` had a list of message kinds, which a new field or kind of entry would have passed. It now walks each message, entry, base,
hard state and heartbeat, and compares types, fields and constants with a list that was taken from the classes of `dd38d47e`. It does not see inside
byte arrays, or the bundle's files. Only a roll with the real release covers those.

## A wrong guess

A heartbeat's directory hash looked nullable only for the old format. A node's view of itself has none either, and without that case a node no
longer counted itself in a majority. Thirteen scenarios with a bare majority failed.
