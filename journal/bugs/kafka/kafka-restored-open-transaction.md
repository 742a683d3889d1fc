# A transaction that was open in Kafka's backup lost letters and repeated links

**Found by** the tester of Kafka (a model), as lost letters. I found the repeated links from the cause.

**How it showed.** After a restore, 84 of 100 invalid records behind the transaction had no letter. If their leader epoch began at or behind the transaction, its links counted twice.

**Cause.** A source compares what the cluster has had with the log, and saw the log only up to the first open transaction. What lay behind that seemed to be gone.

**Fix.** The partition waits until the transactions that hide judged offsets have ended. The offset to wait for is fixed at the first attempt, since a busy topic may always have one open.

**Test.** `ForgetfulGroupTest.recordsBehindATransactionThatIsOpen…`, which failed before.

**Cost.** One more question after a reset or a restore. During the wait, which lasts until Kafka aborts the transaction, each round asks the cluster for the partition's 32 turns again.
