# Hostile traffic

## Forged frames are not rationed

We had planned to ignore a peer for a while after many bad signatures. A holder of the key can as well sign its
forgeries, and they are then refused for reasons that honest nodes also give after an election, so a ration could not
tell them apart. Either kind cost [under a tenth more CPU](../docs/performance.md#faults-and-overload), so nothing was built.

`forgeries` and `garbage` now overload the cluster with and without the attacker, so that what it serves shows the capacity
lost. They have run only at a small size, and there is no such figure yet.
