# Runs of the store alone

On a 32-core virtual machine with ext4 on one virtual disk, while other builds ran (load average 13 to 40). One run
each, at commit `dc67821`, which has `StoreBench`; [performance](../docs/reference/performance.md) has whole nodes. Runs hold one 2 KB event and go to 4,096 shards; each store has 512 MiB.

```sh
mvn -q -pl storage -am test-compile dependency:build-classpath -Dmdep.outputFile=target/classpath
java --enable-native-access=ALL-UNNAMED -Xmx3g OPTIONS \
  -cp "storage/target/classes:storage/target/test-classes:$(cat storage/target/classpath)" \
  dev.hawser.storage.StoreBench FOLDER
```

| What | Options | Result |
|---|---|---|
| Time to durable, at 100,000/s | `-Dseconds=39` | p50 0.56 ms, p99 3.6 ms |
| Five stores on one disk | `-Dstores=5 -Dseconds=6` | 100,000/s each; p50 1.6 ms, p99 24 ms |
| Lone writes | `-Drate=1000 -Dseconds=4` | p50 0.32 ms, p99 1.1 ms |
| Restart after a crash, cold cache | `-Dseconds=0` on the same folder | 1.2 s with 10 GB; 0.8 s with 10 million small entries; 2.0 s when nearly a whole memtable is replayed |
| Rebuild of the index, 10 GB | the same, without `snapshot` | 36 s |
| Live heap | `-Dbytes=16 -Dstreams=2000000000 -Drate=125000 -Dwarmup=78 -Dseconds=4` | 66 MiB with 10 million streams, and 66 MiB with one million |
| 200 lightly used stores in one JVM | `-Dstores=200 -DmemoryMiB=8 -Dshards=34 -Drate=20 -Dseconds=5` | 1.4 MiB of heap and 1 MB of disk each |
| Reading whole shards on one thread, cold cache | `-Dseconds=0 -DcopiedShards=N` | 11 MB/s for 10 shards, 38 MB/s for 300, 192 MB/s for all |

Cold reads of a few shards are slow because each run is a random read of the shared log.
