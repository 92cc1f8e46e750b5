# G4: an object came back after `gone`, and the list went on saying so

- **Found by.** Model testers of erasure, and of S3 servers.
- **How it showed.** A backup was copied into the archive after a purge, or a request that a node had given up landed late. `erasure list` said `gone` until the next purge.
- **Cause.** The list went by the purge's record, and asked the nodes about their disks, but nobody about the store.
- **Fix.** The manifest now lists all that a purge has left. For each `erasure list`, a majority of the shard's members lists the store against it, by the same code that ends a purge (`LastLook`).
  An upload that the manifest lacks must begin after the sweep, in no earlier term. Otherwise the list names the object and says `hidden`, and the next purge deletes it.
- **Rejected.** A scrub, which would leave the list wrong between its passes. A look by the command, whose credentials need only list, and so cannot fetch the manifest.
- **Tests.** Five in `LastLookTest`, and a backup in `ArchivePurgeTest`.
- **Cost.** Each `erasure list` makes a majority list the shard's objects, and read 80 bytes of each volume since the last purge. While the store is down, or has lost the manifest, nothing is shown as gone. None of this was timed.
- **Left.** Nodes cannot list versions, or a folder's half-written files. So an object that is put back into a bucket with versions and then deleted by name is found only by the next purge.
  A purge that is paused just before its last record can replace a later one's, whose manifest has taken the place of its own. The list then says `hidden` until the next purge.
