# A hold did not stop a drop that was under way

- **Found by.** A model tester, whose part was the operator's tools.
- **How it showed.** `purge --drop-lost-history` was paused before its first deletion, and `hold add` exited with 0. The purge then deleted that tenant's lost history.
- **Cause.** The purge asks for holds just before it deletes, and nothing can call back a deletion that it has sent.
- **Not mended.** The drop takes effect at that last look, as an erasure does at its commit, and a hold saves nothing that was removed before it. The manual now says so.
  `hold add` could wait for the drop, but no record says that a purge is dropping, or that it has died.
