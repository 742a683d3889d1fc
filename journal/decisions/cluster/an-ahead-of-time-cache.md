# An ahead-of-time cache for nodes

## Problem

On a one-core machine the compiler took 5 to 7 of a start's 15 CPU-seconds, and loading classes came on top. After a stop of all nodes, every lookup waits for that.
JDK 25 can save loaded and linked classes, with profiles of their methods, in a cache. The command line's reads already had one.

## Who makes it

A cache fits one build of the JDK, and a release does not bring its JDK.

| Option | Verdict |
|---|---|
| Ship it in the archive | It would fit few machines. |
| Make it before a node's first start | It takes 16 s on four cores, at the moment when somebody waits for a node. |
| Record a real node's run | The JVM writes the recording when it exits, and a node is usually killed. |
| Rehearse in a second process: one node, four windows, a few reads | Built. `windlass warm-up` does it at installation, and a node that finds no cache does it later, at the lowest priority. |

## What we assumed of the JVM, wrongly

The first version left it to the JVM to refuse a cache that did not fit, and compared only the cache's age with that of one jar. A review tried each assumption on Temurin 25.0.3.

| Assumed | Found | Now |
|---|---|---|
| A cache of other jars is refused. | It is used. We replaced a jar, and the JVM ran the old class from the cache without a word. | The cache's name holds a checksum of our jars, the libraries' names and the JDK's release file. |
| `-XX:+VerifySharedSpaces` makes a damaged cache harmless. | Of 64 damaged files, two stopped the JVM with "Unable to use AOT cache". Both were harmed in their last megabyte. The node would never have started again. | The launcher compares the whole file with a checksum, which takes 16 ms with GNU `cksum`. |
| A cache holds no machine code. | It holds call adapters for the processor that made it. Others report illegal instructions on older ones (adoptium-support, issue 1507). We did not reproduce that. | `-XX:-AOTAdapterCaching`, so that a machine image may carry the cache. |
| Users' flags at worst make the JVM ignore it. | That held for 19 choices of collector, heap, compiler and agent. `-Xshare:off` beside a cache stops the JVM. | The launcher uses no cache beside such flags. |

The JVM ignores the cache with a heap of over 32 GiB, ZGC, JMX, a flight recording or a debugger. That only makes the start slower.

## What it gave

Three local nodes with 34 million accounts shared four cores, and were killed and started at once. These are the times until a lookup of 200 accounts was answered, in four starts each.
The two rows of `1c2d919` ran alternately.

| | Seconds | CPU-seconds of all nodes |
|---|---|---|
| `d7ed311` | 6.5 to 7.6 | 24 to 28 |
| `1c2d919` without the cache | 5.8 to 7.6 | 21 to 28 |
| `1c2d919` with it | 4.4 to 4.6 | 16 to 17 |
