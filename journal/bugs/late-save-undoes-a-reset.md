# A late save undid a reset

The TypeScript client repeats a position's save at another node. Each node drew its own event id, so a try that had waited in a paused node was stored as a second
save. If the position had been reset meanwhile, that moved it forward again, and the reader skipped its replay. With one of three nodes paused, 9 of 27 resets were undone.

Every try now carries one UUID, which becomes the event id, as in the Java client's retries. It is a header, because nodes of `dd38d47e` refuse an unknown field.
They ignore the header, so they have the bug until they are upgraded.

Two other ways were rejected without being built. Never repeating a save would make every node failure an error in the caller's loop. Loading the version and saving
at it would let a stale reader rewind the position, because the client cannot compare cursors.

The test is in `outcomes.test.js`.
