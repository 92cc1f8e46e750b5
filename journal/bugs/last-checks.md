# The checks after the last fix

The product is that of `2dbf1b92`. A model that wrote none of it recorded clients' calls under faults, and checked them. Other runs shared the machine, whose load reached 59 on 32 cores.

| Run | Calls | Faults | Violations | Longest stall, but for a tenant's freeze |
|---|---|---|---|---|
| An independent checker, default faults | 162,756 | 35 | 0 | 8.0 s |
| The same, eleven other scenarios | 168,538 | 21 | 0 | 4.4 s |
| The same, with S3 | 132,932 | 25 | 1, of the rig | 4.3 s |
| A rolling upgrade from `b6150dae`, with the way back and level 3 | 146,801 | 29 | 0 | 5.7 s |
| `torture`, seed 91031 | about 140,000 | 20 | 0 | 5.8 s |

The rig's violation was a paused node that got SIGHUP when its shell ended. Two stopped `sleep` processes showed the same, and that seed was not run again.

These runs accept no loss, cut no power, and judge no limit or timing. Nearly every bug of this folder came from reading the code, and not from such runs.
