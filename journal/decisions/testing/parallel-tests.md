# Running the tests side by side

**The lanes are superseded by [one queue for all classes](one-queue-of-test-classes.md).** The rest still holds.

**Problem.** Most of the suite's time goes to starting real nodes. The server's integration tests alone add up to over
seven minutes, on a machine with 32 cores.

**Choice.** `scripts/test` takes one lane for each eight cores, and uses that number both for Maven's modules and for the
JVMs that run one module's test classes. Two cores get one lane, and so the same order as before. With four lanes the
whole suite took 11:38 at a load average of 40 to 100, and 9:19 at 30 to 130. A serial run was never timed.

**Ports.** Four test classes each had a search that drew a range at random and tried to bind it. That cannot see a node
that another test has killed and is about to restart. No such clash was observed; it was removed on reasoning. Each JVM
now claims a block by listening on its first port, which the system releases however the JVM ends. A byte-range lock on
a shared file would do the same, but needs a file that all users can write.

**What the first parallel runs found.** None of it had shown when each module ran alone.

| Symptom | Cause | Fix |
|---|---|---|
| A restarted peer was never reached. | Netty 4.2's loop checks for shutdown, runs its tasks and then confirms the shutdown. One that is asked in between ends with its channels open. Read from its bytecode, and not reproduced on demand. | The network closes its channels itself. |
| An entry was confirmed although one of its three bookies was paused. | Most likely, `kill -STOP` returned before any thread had taken the signal. The ledger's ack quorum is all three. | The test waits until `ps` shows the process stopped. |
| ZooKeeper's log took 134 MB. | Its preallocation is read once in a JVM, and another test had loaded it with the default of 64 MiB. | A JVM for each test class of `cluster`. |
| A stopped voter still held a port. | Most likely a ZooKeeper thread that had not yet woken from `accept`. | Stopping waits until the ports are free. |
| The launcher built the server while Maven did. | `bench` did not depend on the server that its tests start. | It does now. |

**Found by following the manual, and by no test.** The archive had one `lib/` for the node, the benchmark and the checker.
When the checker gained a Kafka broker, Log4j came with it, and BookKeeper began to write several lines a second past our
log settings. Each program now has its own folder, which makes the archive 179 MB instead of 145 MB.
