# Reading ahead for every reader

**Problem.** Large reads ran at 61 to 174 MB/s over HTTP and from the command, and Java's pages of one shard at 126. A
page was one round: the node read and hashed 1 MiB of entries on one thread, encoded it and sent it, and only then did the
caller know where the next began. Only the command guessed ahead.

## Options

| | |
|---|---|
| Larger pages | Not built. Their size is a documented limit, and bounds every reader's memory. |
| Split each page over several threads | Not built. It keeps no state, but fetching, encoding and sending still take turns. |
| Keep the next HTTP reply ready | Not built. One page ahead is still one thread reading, and it does nothing for Java. |
| **Guess the next pages of each shard or stream, under one budget** | Kept, as `ReadAhead`, for Java, HTTP and the command. |

Committed events never change, so a guessed page is right if it covers the position asked for. What can change is kept
out of it. Only a fresh answer says that a feed has no more. For a page of a stream, the node sends the caller's own
request for the one version after it, which checks the key and the token and gives the head. A guess goes one page deeper
each time that the reader has to wait, so a slow reader holds two pages, and the first page of a read causes none.

## Measured

`hawser bench features`, one run each, on three quiet 32-core virtual machines. MB/s through Java / HTTP / the command.

| | Before (`1f5582b`) | Read-ahead, with a JSON checker and writer of our own (`b1e389a`) | Read-ahead, with Jackson (`5688e7a`) |
|---|---|---|---|
| Scan | 252 / 61 / 140 | 284 / 126 / 241 | 319 / 116 / 215 |
| Stream feed | 126 / 93 / 174 | 384 / 210 / 227 | 435 / 213 / 202 |
| Tenant feed | 236 / 132 / 133 | 300 / 184 / 171 | 381 / 187 / 183 |
| All-tenant feed | 138 / 107 / 102 | 299 / 188 / 223 | 321 / 177 / 178 |
| Following | 511 / 107 / 88 | 564 / 315 / 246 | 464 / 271 / 192 |
| Export | 111 | 226 | 170 |
| A short append from the command, ms | 407 | 361 | 479 |
| `status` from the command, ms | 1,087 | 896 | 1,130 |

The last two rows and the export do not use the code that differs, so the third machine was probably the slower by a
fifth, though other commits lie between the runs too. The gain of our own JSON code is then within the noise over HTTP, and
at most a quarter for the command. It had halved the command's CPU time (10 s to 5 for 300 MB, on a busy machine), because
little code needs little compiling. We removed it a second time: JSON is a library's job. Netty's check for UTF-8, a tenth
of the command's samples, became the JDK's decoder. A client's budget also rose from 64 to 128 MiB between the two runs.

The command now writes one page while it encodes the next, and an export syncs as it goes. It collects on several cores,
since the pages held for 64 shards had cost the serial collector 0.55 s of a 3 s run.

## What is still missed

These profiles are from a busy machine, with our own JSON code.

- **HTTP** is limited by cold JVMs. The scan comes first in the table, and is the slowest cell with 2 KB and with 256 KB
  events alike. Repeated eleven times, a scan of 200 MB had a median of 380 MB/s, and 206 in its slowest run. Warm, a node
  spends half its samples reading and hashing entries, a fifth on JSON and a tenth on TLS and sockets.
- **The command** prints nothing for 0.5 s, takes another 0.5 s over its first 60 MB while it compiles, and then runs at
  about 350 MB/s. Only the quick compiler, G1, a larger young generation, and four times the data in the start-up cache's
  rehearsal each gained nothing that we could tell from the noise.
- **Small events** cost a lookup, a read and several hashes each, whatever their size.
- **`status`** spends half its time starting. The rest is spread over decoding 20,000 replicas' reports, judging 4,096
  shards and printing them. Dropping the optimising compiler cut its CPU time from 4 s to 1.5 and its wall time by a fifth.
