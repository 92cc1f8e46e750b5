# An export filled a slow link, and failed

- **Found by.** A model, as a lead after [the same mistake in readers](followers-never-catch-up.md). A real export of 19 MB from 16 shards then showed it.
- **How it showed.** At 4 Mbit/s it took 61 s. At 2 Mbit/s it exited 1 after 31 s, and blamed the directory.
- **Cause.** `Exporter` asked for 16 pages of up to 1 MiB at once, whatever the link. They missed their deadline, and the answers that renew the lease queued behind them.
- **Fix.** It begins with one page, and goes by `LinkWindow` as an import does. At 2 Mbit/s it then took 82 s, of which the bytes need 77.
- **Test.** `ExporterTest.anExportBeginsWithFewPages`.
- **Cost.** An export reaches 16 pages at once only after six, and has fewer while pages take over 2 s for another reason, such as a slow archive.
- **Left.** By reading, a run of small pages still opens the window for large ones that follow, until some have been slow.
