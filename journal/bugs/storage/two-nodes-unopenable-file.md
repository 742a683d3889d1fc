# On two nodes, a file or a store that never opened was not repaired

**Found by** the fixer of storage (a model). The guarantees said "repaired", and the page on storage said that the node stops.

**Cause.** A store is set aside only once its open ledgers are sealed. The seal waited for the stopped bookie, since one denial is not enough while a copy is merely silent.

**Fix.** The node that is about to give its store up knows that this copy is gone, and its own seals count it so. That is the same evidence as with an empty
disk on two nodes. The other node must still deny the next entry from a sound disk, and show each ledger's end, so two failing stores never give up together.
The store is kept until the refill is complete.

Waiting 20 s for the silent bookie inside the seal would not have worked: a store with one bad file starts again at once, and answers.

**Test.** `ForgetfulDisksTest.oneOfTwoNodesReplacesAStoreOrAFile…`.

**Cost.** Of two nodes, one whose store will not open now runs and logs errors for 20 s before it is refilled, where it used to exit.
