# K17: a provisioner could end a small node with OutOfMemoryError

- **Found by.** A model, by reading the code.
- **How it showed.** On one node with a heap of 128 MiB, a provisioner's `tenant create --count 900000` ended the node after 349,000
  tenants, within its 64 MiB of orders.
- **Cause.** The allowance bounds the bytes of orders, whatever the heap, and a tenant made in bulk takes several times its order's bytes.
- **Fix.** The directory's leader estimates the directory's heap from its counts, and refuses a provisioner's order past half of its own.
  Operators' orders go on. It is no rule of the directory, so it needs no level.
- **Test.** `FullDirectoryTest`.
- **Cost.** The leader's heap stands for every node's. The estimate counts no names, so it is low for credentials that each name thousands
  of tenants.
