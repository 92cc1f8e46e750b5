# What the fixes cost in speed

`b6150dae` against `d7eec1b9`, in turn, three runs each, on one otherwise idle 32-core machine with five nodes and 512 shards. The fixes were not priced apart.

```sh
hawser cluster up --dir /tmp/c --shards 512
hawser bench --rate 15000 --seconds 10 --warmup 10 --tenants 4000 --fresh 0.2 --seed 1 --via client   # then --via http
```

| Each run | `b6150dae` | `d7eec1b9` |
|---|---|---|
| Java: CPU an append, µs | 702, 630, 622 | 663, 613, 624 |
| Java: p99 of appends, ms | 21.9, 8.8, 9.1 | 9.5, 8.6, 8.8 |
| Java: p99 of reads, ms | 10.8, 3.8, 3.5 | 4.0, 3.6, 3.7 |
| HTTPS: CPU an append, µs | 979, 938, 945 | 957, 924, 937 |
| HTTPS: p99 of appends, ms | 13.2, 9.4, 9.0 | 9.8, 9.0, 8.8 |
| HTTPS: p99 of reads, ms | 6.1, 3.9, 4.0 | 4.5, 3.9, 3.9 |

No difference shows. The host was busy during the first pair. No call failed.

This load has binary events, and no archive, feed or group. So it does not measure the new check of JSON, the reservations of feeds, the round of checks before a group's save, or
the reading back of the archive before a trim.
