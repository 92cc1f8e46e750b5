# Parallel signups kept the directory from signing its state

- **Found by.** A model tester, whose part was the operator's commands.
- **How it showed.** Beside 120 connections that created tenants, Java clients could reach no new tenant and no moved shard, though `status`
  was healthy.
- **Cause.** Entries are published one at a time. A certificate waited behind all the orders, and by then its head was no longer among the
  64 that nodes remember.
- **Fix.** The leader has at most 16 orders in the log that are not yet in force. Others wait outside it, and certificates and reports do
  not.
- **Test.** `BusyDirectoryTest`.
- **Cost.** An order that has waited for five failure timeouts is refused as `unavailable`, and its sender offers it again. No rule of the
  directory changed, so it needs no level.
