# A batch was not fenced, though half of it was not saved

- **Found by.** A model tester, whose part was the clients and connectors.
- **How it showed.** A late try of an older ticket handed shards to a newcomer, while the worker held their events. Its save got `fenced: false`, and 6 of 12 events came again, to the other.
- **Cause.** The check compared the roster with the one that the worker had last seen, and a ticket has none.
- **Fix.** If someone has written in its name since the ticket was made, it looks for an event that it is past in a shard which that write left to others.
- **Not chosen.** The shards in the ticket: nodes of `b6150dae` would refuse it during the upgrade.
- **Test.** `TicketTest.aBatchIsFencedOnlyIfALateTryHasHandedItsShardsOn`.
- **Cost.** One more read of the position after a lost reply.
- **Since then.** [A save names its batch](../groups.md#was-my-batch-saved), which replaced the search for events.
