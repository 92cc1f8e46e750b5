# A tenant's key could count the appends on every shard

- **Found by.** A model tester, whose part was the core.
- **How it showed.** With an edited `history`, `POST /v1/import` gave the exact number of entries of shards on which the key had no tenant.
- **Cause.** The answer about a shard's history had gained the lengths of its log's parts, for put-backs, and any credential may still ask for it.
- **Fix.** The lengths are 0 unless the credential has a tenant on the shard. A refusal would have stopped sinks whose records choose among a few tenants, since they ask every shard.
- **Test.** `ImportAndListTest.aKeyLearnsTheLengthOnlyOfItsOwnTenantsShards`.
- **Cost.** A look-up of the credential's tenants for each such question. A tenant still learns its own shards' lengths, as it does from its tokens.
- **What a tester broke.** A sink that had been given a key for fewer tenants took those zeros for a put-back after the next restart of all nodes. It now passes over a shard to which it cannot write
  (`WriteMarksTest.aKeyThatHasNoTenantOnAShardDoesNotWaitForIt`).
