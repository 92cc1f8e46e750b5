# L15: a refused append got 200

- **Found by.** A model tester, whose part was clients, feeds and groups.
- **How it showed.** A caller sent `Accept: application/json, text/event-stream` on every request. At its tenant's share of memory, about a
  third of 64 large appends got 200 and were not stored.
- **Cause.** `Connection.refuseEarly` answered with an event stream that ends at once whenever `Accept` named one, whatever the method and
  path. `FeedEndpoints` had a second copy of that choice.
- **Fix.** Every refusal goes through `HttpApi.refuse`, which asks the request's endpoint. Only the three feeds answer with a stream.
- **Test.** `ConnectionTest.onlyAFeedIsRefusedWithAStreamThatEnds`.
- **Cost.** None.
