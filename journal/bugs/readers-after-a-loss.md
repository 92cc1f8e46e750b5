# Readers and writers that did not go on rightly after a loss

A model tester, whose part was the clients, found these.

| How it showed | Cause | Fix | Test | Cost |
|---|---|---|---|---|
| `read --follow --accept-loss` exited 1 at a recovery that came while it ran. | It accepted a loss only at its start. | It begins again from its position, or its last cursor. A save that conflicts with an *earlier* version is now called a loss, and not another reader's. | `FollowPastALossTest` | A position's reader repeats what it printed after its last kept save. |
| A Java program began again at 0 after a loss, and `feed` refused the `through` of its own new pages. | `PageEnds` kept the lost history's entry for an index for good. | It gives that up once the feed has been refused, and every page that ended there has been followed by a call. | `PageEndsTest` | An index that a second reader may still hold stays lost for both. |
| A TypeScript append whose outcome was unknown overtook its client's repeats, though the key could read. | Another writer had brought the stream back to the remembered version, and the token was checked only after a conflict. | The token is checked first. | `outcomes.test.js` | One read before each such append is sent again. |
