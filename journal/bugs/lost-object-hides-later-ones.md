# A lost object hid what the archive had after it

- **Found by.** A model tester of the operator's tools, and a model's reading of the fix of D8.
- **How it showed.** With one object of the directory gone, disks that were put back went on without a later revocation. A shard whose certificates were all missing verified, and restored as empty.
- **Cause.** A restart counted only what it could link to its own log, so a gap looked like the other side of a fork. A restore looked only at certificates.
- **Fix.** `LaterDeltas` passes over a signed delta only if it is shown to leave the node's copy, or to be of a history that was replaced. After a recovery, one of unknown history is no answer.
  A shard's certificate likewise counts if a base before it is lost. Where an era lists no certificate of a shard, a restore reads its bases, and one with more events is damage.
- **Tests.** `PutBackTest`; planted as `lost-delta-hides-the-archive`, `doubtful-delta-is-an-all-clear`, `lost-base-hides-the-archive` and `no-certificate-is-no-event`.
- **Cost.** A cluster that is lost, or copied, during a shard's first upload needs `--cut-at-damage`. If the store loses an object of a directory history that was given up, a restart of all its members may need `--without-archive`.
- **Rejected.** Calling every base beyond the newest certificate damage. A copy of a running archive has those, since `eras/` is copied before `shards/`. So a store can still hide its newest certificates, as it can hide all its newest objects.
