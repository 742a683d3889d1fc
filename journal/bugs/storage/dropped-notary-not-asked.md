# A healthy notary was dropped, and the seal did not wait for it

**Found by** a tester of durability (a model), on six real nodes.

**How it showed.** All nodes were killed, two disks lost their last 18 to 71 ms, and the third copy stayed away. The notary was up and well. Window 0 was published with 600 of 610 acknowledged links.

**Cause.** The notary was also the partition's new owner. It could not open the journal, so the coordinator dropped it, and a dropped node counts as slow until it has passed a trial. A seal gave up on a slow notary before its answer could arrive.
The deeper cause was that the end of a ledger was decided twice: by `SealRule` over the copies, and then by a veto with less patience.

**Fix.** The notary is [an input of the one rule](../../decisions/storage/one-rule-for-the-end-of-a-ledger.md). Being slow shortens nobody's time to answer. Without a witness, a silent notary gets the 20 s that a silent copy gets, which also covers a cut between it and the sealer.

**Test.** `ReceiptsTest.aNotaryThatCountsAsSlowIsStillHeard` and `copiesThatHaveAllRestartedWaitForTheNotary`, and the table in `SealRuleTest`.

**Cost.** A seal waits up to a second for a slow node that is really silent. After a start of all nodes, a missing notary holds a ledger up for 20 s, as a missing copy does.
