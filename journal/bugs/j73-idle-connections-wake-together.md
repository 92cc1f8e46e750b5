# J73: a tenant's idle connections that woke together delayed its neighbours

- **Found by.** A model, in [tracing K16](k16-new-connections-read-out-of-turn.md).
- **How it showed.** In `WakingConnectionsTest`, all 40 connections of one caller were served in one round of their thread.
- **Cause.** A connection waited for its caller's turn only after a read. Netty reads every socket that was ready when the round began.
- **Fix.** Once a caller has had four slices in a round, what is read from its other connections is held, and served in its turns. Held bytes go before any later bytes, event or close.
- **Rejected.** Pausing all of a caller's connections when it falls behind. By reading, Netty still reads those that it has already found ready.
- **Tests.** `WakingConnectionsTest`, whose expected failure is now an assertion. It was not measured on real processes.
- **Cost.** Up to 8 MiB for each network thread, which no pool counts. Past that, reads are served at once, as before.
