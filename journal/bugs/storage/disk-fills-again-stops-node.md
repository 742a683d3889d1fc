# A disk that filled again ended its node

**Found by** the tester of the core, on 0.5.0.

**How it showed.** A full disk had room for a moment, and filled while its voter rejoined. The node exited with status 70.

**Cause.** ZooKeeper's start writes two files of epochs if they are missing, and wraps a failure in a `RuntimeException`. The boot gate had just deleted them.
There was a second way: `Voter.startServer` gave up after five failed writes, which it could not tell from the gate's refusals.

**Fix.** `History.restart` writes both files, so the server's start writes nothing. Catching the exception would have meant taking a half-started server apart. A write that fails there has its own
exception, and is tried again without a limit.

**Tests.** `BootGateTest.aServerStartsOnADiskThatHasFilledSinceTheGate` and `aVoterOutlastsAnyNumberOfWrites…`.
