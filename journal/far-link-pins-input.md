# One link with a far-off time kept all later raw links on disk

**Found by.** The tester of storage and metadata (a model).

**How it showed.** After one link of the year 2099, the ledgers grew by the size of every window although only two were kept, and each takeover read them all.

**Cause.** The input journal was trimmed only from its start, up to the first record of any window that had not expired.

**Fix.** A checkpoint drops every ledger that none of its windows' stretches touches, wherever it lies. The open ledger is ended when most of it is not needed. Journals of state are still trimmed from the start, which their standbys rely on.

**Test.** `BoundedCostTest.aRecordFarAheadKeepsOnlyItsOwnStretchOfTheJournal`.

**Cost.** None measured. A window has one stretch, from its first record to its last. So links that keep coming for the same far window still keep what lies between them.
