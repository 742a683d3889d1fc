# A second `ingest` repeated refusals whose reason was gone

**Found by.** The tester of files and everyday use (a model).

**How it showed.** After a mistaken prefix was taken off the deny-list, `ingest` of the same file still called its links denied, and had no way to send them.

**Cause.** The keys follow from the links, and a key keeps its verdict.

**Fix.** `Rejudging` looks at each verdict. If an entry that it names is no longer on the list, or a `future` link has come within range, the denied and future links go again as a batch of their own. Its key follows from the first key and the verdict, so every later run sends the same and gets the same answer.

New keys for the whole batch would count its accepted links twice. To send the refused links again in every run was rejected too: a round that adds nothing is forgotten after an hour, and would then add what a later round had added.

**Test.** `IngestAgainIT.linksThatAreNoLongerDeniedGoInOnceHoweverTheFilesAreNamed`.

**Cost.** Two reads of the deny-list when a verdict first names an entry. A token without `read` is only told that the verdicts may be old. If the first key added nothing to a window that is still open, it is forgotten after an hour, and a third run then counts the freed links again in `links`, which changes no label. For that reason a job's records are not sent again.

**Later.** [Keys that last](../ingest/keys-forgotten-too-soon.md) replaced the reads of the deny-list, and removed these costs.
