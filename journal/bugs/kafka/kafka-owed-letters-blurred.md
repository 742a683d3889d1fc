# Counted links got `unconfirmed` letters after an outage of the dead-letter topic

**Found by** the model that let links go on during such an outage, as a limit of that fix.

**How it showed.** After more than 20 runs of rejected links, a restart or a rebalance gave a letter to every link from the 20th run to the last.

**Cause.** A commit has room for 20 runs, and the others were only in the source's heap.

**Fix.** Before a commit, the runs that do not fit go to the cluster as memos of empty batches, 100 to a page. A page's key names its first offset, and the page tells where the next begins, so the commit needs only two offsets. The first page that is written at an offset stays. Two readers may cut pages differently, but each page is true, so a writer reads back what is there and goes on from its end. That replaced the limit of 100,000 runs in the heap.

**Tests.** `FailedBrokerTest.aSuccessorGivesNoCountedLink…` and `OwedLettersTest.successorsWriteExactly…`.

**Cost.** During such an outage, two calls for each 20 to 100 runs, and a page of up to 2 KiB that the cluster keeps for good. If the cluster refuses the page, the commit is blurred as before until it takes it.
