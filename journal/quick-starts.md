# A JVM command that starts quickly

**The problem.** One `append` should take half a second in all. The first working version took 0.87 to 1.08 s, although it
already had a JDK 25 ahead-of-time cache, made by rehearsing a three-node cluster and the common commands in one process.
All figures here were taken while other builds kept the 32-core machine at a load average of 20 to 40.

A class-initialisation log of one start (1.15 s with logging) showed three costs of about 0.25 s each:

1. **Checking signed jars.** The cryptography libraries' jars are signed, and the JVM checked one before `main`, in a
   command that uses neither. The tarball now has one shaded, unsigned jar.
2. **picocli.** Its classes are compiled for Java 5, and the ahead-of-time cache leaves such classes out. We had expected
   building only the requested subcommand to make parsing cheap; loading picocli itself is the cost.
3. **Netty's native libraries**, unpacked and linked at each start. They now load on two threads while picocli parses.

| Variant, 11 interleaved runs | Least, s | Median, s |
|---|---|---|
| One jar, cache | 0.715 | 0.832 |
| One jar, overlap, no cache | 0.748 | 0.915 |
| **One jar, overlap, cache** | 0.521 | 0.623 |
| One jar, overlap, a classic class-list archive instead | 0.513 | 0.588 |
| One jar, overlap, cache, Netty allowed `Unsafe` | 0.475 | 0.617 |

The last two are within the noise, and the ahead-of-time cache is one flag, so it stayed.

The cache fits one JDK build, so it cannot ship in the tarball. The launcher makes it on first use, which took about 12 s
under that load. Local nodes use the same file: 30 nodes with 48 MiB heaps and 34 replicas each had a median PSS of 67 MiB
idle and 85 MiB (at most 100) after 40 s at 600 appends a second.

**The build.** Stopping the forked compilers at C1, with the
serial collector, cut two modules' compilation from 41 to 24 CPU seconds. The same flag is a trap for anything that
hashes, so of the commands only `append` has it.

**The handshake.** On a quiet machine one append then took 526 ms. The same log showed 80 ms inside the first handshake:
the JDK builds its tables for P-256 on first use. A third thread now does that while picocli parses, and a fourth loads
the signature library for commands that need it. `append` also starts with a heap in which it never collects, and without
replaying the cache's compilations. The median of nine became 406 and 420 ms on two clusters. Before the two flags, the
same scenario gave 518 and 575 ms on two other virtual machines, so part of the gain may be the host. picocli and Netty's TLS each
still take about 200 ms, side by side.
