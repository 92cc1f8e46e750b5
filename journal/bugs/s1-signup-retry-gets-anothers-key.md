# S1: a repeated signup got a key to another customer's tenant

- **Found by.** A model tester, whose part was to follow up suspected losses.
- **How it showed.** A signup for a name that was taken got 504, and its retry 409. The manual said that the first try had then committed,
  and to make a key with `/credentials`. That key read and wrote the other customer's events.
- **Cause.** Each try was a new order, so the 409 was the same for one's own creation and for another's.
- **Fix.** A creation takes a `request_id`. Its order's id is a hash of that, the tenant's name, shards and quota, and the provisioner's
  secret. The directory already applies an id once and keeps its outcome, so a repeat learns what became of the first try, and gets a
  further key only if that made the tenant. A refused creation is now 422 `not_created`, so that a service written from the old manual never
  reaches its harmful step.
- **Tried.** Rejected on paper: a header, which an older node would ignore in silence; and deriving the tenant's key from the request id,
  which would let a revoked provisioner's key give tenants' keys. Keeping 409 would have left every deployed signup service open.
- **Test.** `SignupTest`.
- **Cost.** No new record and no level. A program that takes 409 `refused` for a taken name must take 422. Nodes of the last release refuse
  `request_id` with 400. A repeat costs a second order, and leaves the first try's key in force.
