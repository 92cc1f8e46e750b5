# S8: one host with no key shut out other callers

**Found by** a model tester of a messy network.

| Script | Showed as | Cause | Fix | Test |
|---|---|---|---|---|
| `noise-shuts-out-new-callers` | 300 junk connections a second from one host cut off new callers and health checks. | All hosts that had never shown a key shared one allowance. | Hosts that try often, refused tries included, share one, and those that call seldom another. | `HandshakeBudgetTest.hostsThatFloodShutOutNoNewcomerThatCallsSeldom` |
| `keyless-requests-take-down-the-proxy` | Requests with 110 headers made nginx fail every tenant. | A head that did not decode cost the proxy a whole failed handshake. | It costs a tenth, as any request does. | `ConnectionTest.aRequestThatCannotBeReadCostsItsProxyNoMoreThanAnother` |
| `burst-of-valid-connections-is-refused` | 290 of a known host's 800 connections were hung up on. | A turn, or a refusal, was fixed as if every earlier handshake would fail. | Refunds bring turns forward, and a known host is refused at once only if its turn is too far off even so. | `HandshakeBudgetTest.aKnownHostsBurstGetsItsTurnsAsThoseBeforeSucceed` |

**Rejected.** An allowance for each stranger has no bound in all, and a common ceiling above it is reached by a few flooding hosts. Charging a known host only a tenth at first
would have let thousands of its handshakes run at once, and evict each other.

**Wrong guess.** A burst of 16 for a host that calls seldom was too few: the script's load balancer checks 20 times at once, and lost two. It is 64.
A model tester of this fix found the same with a pool of connections (`flood-shuts-out-a-newcomers-pool`): its later turns stayed behind the flood after its first had succeeded. They now move to the host's own allowance.

**Replaced tests.** Two tests asserted that one stranger's failures refuse another. They now assert that they refuse that stranger, at the same rate.

**Cost.** Strangers may cost a port 100 failed handshakes a second, not 50.

**Slow addresses.** Ten or more that each stayed under five tries a second still filled the allowance of those that call seldom. That line now falls as the allowance fills: a host presses
once its recent tries are a third of the room left, as in the pools. `hostsThatEachTrySlowlyShutOutNoNewcomer` has 25, 100 and 500 such hosts. Their overflow now goes to the other allowance, so
`strangersTogetherHaveABoundHoweverManyTheyAre` was replaced: it asserts one burst for first tries, and exactly one more for any number of others. The bound on the port is unchanged.

**Left, and no fix is possible.** Before a handshake, only its address tells a caller from noise. Addresses that each try once are exactly like newcomers, so any bound on the first refuses the second as often.
It takes 50 new addresses a second. `ConnectionTest.aFloodWhoseAddressesEachTryOnceShutsOutNoNewcomer` is the known bug.
A proxy is one host: more than 500 bad requests a second through it still delay its other callers.
