# A damaged control entry that its peers have trimmed holds up its own trim

- **State.** Open, and without a test of its own.
- **Found by.** The simulator: `sim/run --archive --from 40 --seeds 1` at 5f5ba2a4, which a model ran for another fix.
- **How it showed.** A replica asked its peers for a damaged entry each second, got no copy, and never trimmed it. Nothing was lost, and no answer was wrong.
- **Cause.** Such an entry is to be trimmed. But `LastLook.tablesWrittenWith` looks in the log for the certificate of a volume far from the newest, reads that very entry, and fails the trim.
- **Tried.** Taking a `DamagedException` from `ofVolumeWith` there as "not in the log", so that the look goes through the store's bases. The seed then passes. Runs of other seeds and of the scripts with it did not finish, and it is not applied.
