# `--from N` for one shard gave up events of the others

- **Found by.** A model, by reading the code. Its test then showed it.
- **How it showed.** The command asked for `--from N` for one forked shard. It then took node N's copy of every shard, also where that was merely behind.
- **Fix.** If any shard is refused without the option, it applies to those alone, and to the directory. Otherwise it is the operator's own choice, and applies to all.
- **Test.** The command's `LostMajorityTest.aChoiceThatOneShardAsksForCostsAnotherNothing`.
- **Cost.** With the option, the nodes are asked for their copies once more.
