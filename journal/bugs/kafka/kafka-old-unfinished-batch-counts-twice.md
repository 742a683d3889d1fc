# A batch that 0.3.0 left unfinished counted twice after a reset

**Found by** a tester of the fixes for 0.4.0 (a model), from the code.

**How it showed.** A source of this release finished such a batch, and the offsets were reset before it had cut one of its own. It stopped and advised the batch's first offset, from which the links count again. If the batch began at offset 0, it did not stop at all.

**Cause.** Such a batch brings no memo, and [the offset that the cluster keeps](kafka-reset-over-old-records.md) was the one before it.

**Fix.** The cluster keeps the offset behind the unfinished batches. A commit that no tool has replaced does not ask for it, since the log may have become shorter.

**Tests.** `ForgetfulGroupTest.suchAResetStopsItAtTheEnd…` and `.soItDoesIfThatBatch…` failed before. `.withNoResetASourceGoesOn…` fails without the second rule.

**Cost.** The advice also passes a batch that never arrived. The error says that nobody can tell.
