# One idea of an event, of a CSV file, and of a page of a list

## JSON

Three interfaces had three parsers' worth of rules. The command refused a number of 5,000 digits that HTTP took. HTTP
allowed 997 levels and the command 1,000. The Java client checked nothing, so `NaN` was stored for ever and came back to
HTTP readers as base64. One table of cases now runs through all three (`SameEventsTest`); with only the client's check
missing, 21 of its rows failed.

| Where to check Java's events | Verdict |
|---|---|
| Nowhere, as documented | The writer hears nothing, and an event cannot be taken back. |
| At the node | It binds every client, but the leader would parse every payload, which it otherwise only hashes. |
| In `Event.json` | The record's constructor goes round it, and `api` would need a parser. |
| **In the client, before sending** | The caller pays, and gets `BAD_REQUEST` as for any other limit. |

The client gains `jackson-core`. The cost of the parse was not measured. An HTTP append that a node passes on is parsed
twice. Readers still check what they show as JSON, since old events and other clients can claim anything.

Jackson's parser of bytes reports a curly quotation mark as invalid UTF-8. So a text that has failed is parsed again as
characters, only for the message.

## CSV

Traces and inventories now share `CsvFile`. Its first version gave traces the inventory's comments. Files rewritten as
spreadsheets save them showed that a row beginning with `#DIV/0!` then vanished without a word, so traces have no comments
below their header. `1e+05` is read, since R writes that. `1.7E+15` is refused, since a spreadsheet has dropped its digits.

## Lists

Each page of 8,192 tenants filtered and sorted the whole table, at two nodes in turn.

| Option | Verdict |
|---|---|
| Keep a sorted copy for each directory version | Sorted again for every page while orders arrive. |
| A sorted map | Several objects for each tenant on every node. |
| **Remember the order of adding, page by place, and sort at the caller** | One more reference for each item. Nothing is ever removed, so a place is a stable cursor. |

On a 32-core EPYC with five local nodes, `tenant list` after `tenant create --count`, timed from outside with the JVM's start:

| Tenants | 0.1.0 | Now |
|---|---|---|
| 40,000 | 1.8 s | 1.1 s |
| 400,000 | 41.7 s | 2.0 s |

The last figure is the same in three runs, and the others are one run each. `credential list` took 3.5 s for 400,001.
