# The Java client as one jar

## The problem

Spring Boot sets the version of every Netty artifact, whatever a library asks for. Under Boot 3.5.6 the client of `dd38d47e` failed with
`NoClassDefFoundError`. Under 4.0.0 an I/O thread met a `NoSuchFieldError`, and the caller was told after 10 s that no node answers.

## Options

| Option | Verdict |
|---|---|
| Use only what Netty 4.1 and 4.2 share | The server has the same transport, and would lose what it gains from 4.2. The next release of either could break it again. |
| Drop the native libraries, and use the JDK's TLS | This is a second TLS path, in the part where trust is decided. Not built. |
| Rename the libraries in the jar that every module uses | `admin` and `node` pass Netty's types to the client, so they would no longer compile. |
| A new module that only makes the jar | The usual way, but the documented `install -pl client -am` would then leave a stale jar in place, with no error. |
| **Make both jars in `client`** | Chosen. The module is `hawser-client-core`, and it installs the renamed jar as `hawser-client`, with no dependencies. |

Netty works out the names of its native libraries from its own package, so those files are renamed too. `./hawser` skips the jar, which
takes about 6 s to make. Publishing to a remote repository will need a `deploy-file` step like the present `install-file`.

Someone can still put the server's jar on an application's class path. `NettyVersion` then refuses at once, and names the right jar.

## Numbers

One client on Java 17 kept 512 appends of 200 bytes under way to one node, on four shared cores. The runs alternated.

| | Appends a second | Client's CPU for each | Start to first append |
|---|---|---|---|
| Separate jars | 77,000, 84,000, 86,000 | 6.3, 7.1, 7.0 µs | 919, 938, 762 ms |
| One jar | 74,000, 92,000, 83,000 | 6.5, 6.6, 7.0 µs | 818, 797, 792 ms |

## What failed

The jar is 17 MB, and the client uses one algorithm of its 6,000 Bouncy Castle classes. The shade plugin's `minimizeJar` could not analyse
that library, and removed 27 classes of 8,187. A list of classes kept by hand would break at run time after an upgrade, so all stay.
