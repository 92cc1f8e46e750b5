# What the fixes cost in speed

`b6150dae` against a later commit, in turn, three runs each, on one otherwise idle 32-core machine with five nodes and 512 shards. The fixes were not priced apart.

```sh
hawser cluster up --dir /tmp/c --shards 512
hawser bench --rate 15000 --seconds 10 --warmup 10 --tenants 4000 --fresh 0.2 --seed 1 --via client   # then --via http
```

| Each run | `b6150dae` | `d7eec1b9` | `b6150dae`, another day | `c8a19e79` |
|---|---|---|---|---|
| Java: CPU an append, µs | 702, 630, 622 | 663, 613, 624 | 736, 671, 659 | 672, 658, 648 |
| Java: p99 of appends, ms | 21.9, 8.8, 9.1 | 9.5, 8.6, 8.8 | 22.8, 8.9, 9.3 | 9.4, 10.5, 10.1 |
| Java: p99 of reads, ms | 10.8, 3.8, 3.5 | 4.0, 3.6, 3.7 | 10.9, 3.9, 4.0 | 4.0, 4.0, 3.8 |
| HTTPS: CPU an append, µs | 979, 938, 945 | 957, 924, 937 | 1,001, 979, 981 | 1,004, 1,019, 995 |
| HTTPS: p99 of appends, ms | 13.2, 9.4, 9.0 | 9.8, 9.0, 8.8 | 12.4, 9.3, 9.6 | 9.9, 11.7, 9.3 |
| HTTPS: p99 of reads, ms | 6.1, 3.9, 4.0 | 4.5, 3.9, 3.9 | 5.5, 4.5, 4.4 | 4.5, 4.7, 4.3 |

The host was busy during the first pair of each day. At `d7eec1b9` no difference shows. At `c8a19e79` HTTPS took about 2% more CPU, and the p99 of Java appends was about 1 ms worse
in the two quiet pairs. Three runs cannot tell either from noise. No run gave a wrong answer.

| Each run | `b6150dae`, a third time | `aa278ce2` |
|---|---|---|
| Java: CPU an append, µs | 713, 647, 649 | 626, 649, 612 |
| Java: p99 of appends, ms | 22, 9.8, 8.6 | 8.0, 9.2, 9.5 |
| Java: p99 of reads, ms | 11, 3.8, 3.7 | 3.6, 3.8, 3.6 |
| HTTPS: CPU an append, µs | 933, 939, 916 | 972, 946, 957 |
| HTTPS: p99 of appends, ms | 9.2, 8.7, 9.1 | 9.7, 8.6, 8.8 |
| HTTPS: p99 of reads, ms | 3.9, 3.9, 4.0 | 4.2, 3.9, 4.2 |

At `aa278ce2` HTTPS took 3% more CPU, and more in every pair, so that is likely a real cost. Java shows none.

This load has binary events, and no archive, feed or group. So it does not measure the new check of JSON, the reservations of feeds, the round of checks before a group's save, or
the reading back of the archive before a trim.
