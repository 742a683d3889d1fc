# A replacement that was started early ran as a twin

**Found by** the tester of the operator's tools (a model), at `0a7b5811`.

**How it showed.** In a cluster that had never been changed, the new machine for node 5 was started before `nodes replace`. It passed for node 5 beside the live one, and fetched its ledgers. The command then
ended it with 78, and never settled.

**Cause.** The first list is in no metadata, so the process found itself in its own `--nodes`. [Comparing first lists](empty-node-serves-another-cluster.md) did not help, since their hash covers only the voters and the size.

**Fix.** A voter now answers with the address that it has for the caller. A node with an unused disk that is elsewhere waits, and logs the command that would let it in.

**Test.** `ForeignDirectoryTest.anEmptyNodeDoesNotServe…`, second case.

**Cost.** A node on an empty disk must spell its own address as the voters do. A voter of 0.3.0 names no address, and lets the twin pass.
