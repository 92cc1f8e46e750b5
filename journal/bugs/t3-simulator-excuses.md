# T3: the simulator excused too much

- **Found by.** A model's reading of the checks.

| Excuse | Now | What then failed |
|---|---|---|
| Every reply of a misled node was hidden. | Only those of the shard that was forged there, or all if the directory was. | Nothing, in 600 thief seeds |
| Recovery vouched after a forgery. | It does not. | 6 of those seeds: [K3](k3-misled-nodes.md) |
| Recovery vouched whenever a removed node had a seat. | Only while such a shard has no majority that counts. | Nothing, in 1,800 plain seeds, 250 with a thief and 60 with an archive |
| No seed had a thief and an archive. | `sim/run --thief --archive`, which ends with a restore | Nothing, in 400 seeds |
| No seed cut a log inside a run. | 36 of the first 60 seeds of `--resize` do. | Nothing |
| A retirement is judged by the product's own rule. | Unchanged | |

The last is meant. That rule is what tells the operator that a retirement is complete, so the thief must strike from that moment. What it then achieves is judged by the record of commits, and not by the rule:
`count-only-this-orders-keys` weakens the rule, and is caught. An earlier, stricter rule of the simulator's own had hidden that bug.

`SimulationTest` runs a dozen seeds of each new mode. The thief of random seeds still forges no term and no delta of the directory; only scripts do.
