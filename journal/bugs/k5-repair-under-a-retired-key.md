# K5: a repair took a seal by a retired key

- **Found by.** A model's review of the changes since format 2.
- **How it showed.** By reading, and then in a script. A member answered a request for a damaged entry with the true entry, under a key that its leader had given up
  before. That copy would be refused by every follower that it was sent to, and by an audit.
- **Cause.** `Repairs` checked the sealer's node, and not its key.
- **Fix.** `RightfulSealer` gives both. If the key is retired, it must be no older than that of the nearest sound run before the damage.
- **Not chosen.** Finding the control entry in force means reading back through a term of any length. Waiting for the entry just before would mend a lost segment one entry at a time.
- **Test.** `HostilePeerTest.aCopyUnderAWrongSealRepairsNothing`.
- **Cost.** One more read for a repair of an entry whose key has since been retired. In the directory, such entries are mended in order.
