# One link with a far-off time kept all later raw links on disk

**Found by.** The tester of storage and metadata (a model).

**How it showed.** After one link of the year 2099, the ledgers grew by the size of every window although only two were kept, and each takeover read them all.

**Cause.** The input journal was trimmed only from its start, up to the first record of any window that had not expired.

**Fix.** A checkpoint drops every ledger that none of its windows' stretches touches, wherever it lies. The open ledger is ended when most of it is not needed. Journals of state are still trimmed from the start, which their standbys rely on.

**Test.** `BoundedCostTest.aRecordFarAheadKeepsOnlyItsOwnStretchOfTheJournal`.

**Cost.** None measured. A window has one stretch, from its first record to its last. So links that keep coming for the same far window still keep what lies between them.

## Links that keep coming

A window whose records have whole ledgers between them now has a stretch for each group, in the index and in the checkpoint, so the ledgers between go. An older node reads those as one stretch.
At most 16 windows have up to 1,024 stretches each. `ManyLedgersTest.recordsThatComeNowAndThen…` shows it: over 400 windows the ledgers grew by 37 KB, and by 144 KB without the change.

Each such batch still keeps the ledger that it is in, until its window expires. So a far link in every ledger keeps them all, and `BoundedCostTest.recordsThatKeepComing…` still fails.
The budget counts those bytes, and nothing is lost. Ending that needs the live records to be copied. Their positions order a window's passes, so they cannot be appended again. The plan was to rewrite a mostly expired ledger
with an empty record in the place of each expired entry, and to swap it in the manifest. It was not built: it rewrites confirmed input, and there was no time to test that under faults.
