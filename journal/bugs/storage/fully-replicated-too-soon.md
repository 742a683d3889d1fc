# `fully_replicated` could be true before a copy had moved to a returned zone

**Found by** the lead (a model), from the code, after a test of zones had failed now and then.

**How it showed.** A node that had just been given a crowded copy called itself complete when the missing zone returned, until its next look at the catalog.

**Cause.** `Spreader.isBusy` went by the ledgers that it knew. Its index can be half a second old, and its view of an open ledger a minute.

**Fix.** When a zone comes up, each node is busy until it has read its index through the quorum, and looked at its new and its open ledgers.

**What is left.** The flag is made of reports, so it trails a ledger that becomes crowded later, as when a writer still shuns a node that has just failed it.

**Test.** `SpreaderTest.aNewHolderIsBusy…`.

**Cost.** One write to the voters from each node when a zone returns.
