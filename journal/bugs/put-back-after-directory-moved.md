# After a put-back to before the directory moved, nodes forwarded nothing

- **Found by.** A model tester, whose part was the operator's tools.
- **How it showed.** After the manual's steps every shard served, but HTTPS calls that a node had to pass on got 503, for good.
- **Cause.** `keys/trust` also holds the directory's generation and members, and the steps deleted only its pin. So `KnownTrust.isAheadOf` stayed true, and nothing said so.
- **Fix.** The steps delete every line that begins with `directory-`. A node that is level with its peers and still knows more than the directory fails `/readyz`, and `status` says what it knows and what mends that.
- **Not chosen.** Ignoring those lines in a file that has no pin. Bundles of the first level, and any just after the directory's first move, look the same, and would believe former members.
- **Also tried.** Put-backs to before `cluster upgrade`, `node address`, `keys rotate --node` and `node remove`. Each cluster came back once the order was given again, and the rotation needed no step.
- **Test.** `LostMajorityTest.aBundleThatKnowsOfALostMoveOfTheDirectorySaysWhatMendsIt`, in `cli`.
- **Cost.** None. It remains a step by hand.
