# S4: after `keys recover --after`, events still went to the thief

- **Found by.** Two model testers: one whose part was the operator's commands, and one who followed up other finds. The case of a restore was a third's lead.
- **How it showed.** The thief gave a node another address, or ran `archive set`. The recovery exited with 0, certified the thief's machine, and later events reached it or the thief's folder.
  With an index from before a restore, it took every node for the thief's, and began to remove them.
- **Cause.** `Suspects` knew only the directory's grants: credentials and added nodes, those of a restore included. Every other order was a line to review.
- **Fix.** `Exposure.of` is a switch over every kind of change, with no default. The directory's members apply it to their stored deltas, and the command takes a majority's
  answer. A moved node is removed like an added one. An archive, an unfreeze and a restore's nodes are named, with exit 1. If every node is suspect, none is removed.
  The last look must find nothing left that had to go.
  A model tester saw by reading that a restore's nodes could still go if the search failed and `--keep` named one. Then no node goes whose order also removed others.
- **Not taken.** The audit list's summaries have the same facts, but also tenants' names, so a customer could have had a node removed. More kinds of grant would have changed the
  base, needed a level, and missed orders from before it. Setting the archive back is unsafe, since nodes may have trimmed into the thief's, and a first archive cannot be unset.
- **Tests.** `StolenAuthorityTest.aMovedNodeIsRemovedAndAnArchiveOrAnUnfreezeIsNamed` and `theNodesOfARestoreAreNamedAndStay`.
- **Cost.** One new call, `exposures`, and no level. Until a majority of the directory's members know it, a recovery does all that it did before and exits with 1.
  A majority of them read their deltas since the index three times. An operator's own later move needs `--keep`.
