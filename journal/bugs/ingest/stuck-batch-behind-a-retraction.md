# A stuck batch came in behind the retraction of a denied account

**Found by** the author of the search for a retraction's window (a model), by reading.

**How it showed.** A batch passed the old deny-list and was then stuck. The hub was denied and retracted. The batch's partition went to a node that had been down or had restarted, and that accepted it. So the hub was back.

**Cause.** The least edition of the deny-list was only in the memory of the nodes that the search had asked.

**Fix.** The search first stores a new edition with the voters, and only then reads the latest plan and tells its owners. An owner under a later plan reads the edition before it takes input (`Screening`). One of the two always reaches it.

**Not chosen.** A record in each input journal would cost a write in every partition, and a restore reads old verdicts only later. A field of the control record would be dropped by a coordinator of 0.5.0.

**Cost.** One write to the voters for the first retraction after a change of the deny-list, and one read for each node that a plan gives a partition.

**Tests.** `DatingTest.suchABatchIsAlsoRefused…` and `suchABatchIsRefusedInEveryPartition…`.
