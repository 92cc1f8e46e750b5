# A retired key's passes worked for 24 s more

- **Found by.** A model that compared the manual's 24 s for passes with the 5 s for which a retirement waits.
- **How it showed.** A connection that had made a named call stayed open through a rotation. After the old key was retired, it still read events with a pass for that key, which the key's thief can have collected.
- **Cause.** Such connections were spared until a sweep, so as not to cut an order short. Nothing else looked at the key that they were opened under.
- **Fix.** Once that key is retired and the node has another, the connection takes no new request. Its client is asked to connect again before that, like all others.
- **Not real.** By reading, HTTPS callers cannot reach a retired node through another: a node that forwards holds the same 4 s leases as any client.
- **Test.** `PassTest.aRetiredKeysPassesEndWithIt`.
- **Cost.** One comparison for each request. A rotation waits up to 1 s more for such a connection.
