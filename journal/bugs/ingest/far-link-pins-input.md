# One link with a far-off time kept all later raw links on disk

**Found by.** The tester of storage and metadata (a model).

**How it showed.** After one link of the year 2099, the ledgers grew by the size of every window although only two were kept, and each takeover read them all.

**Cause.** The input journal was trimmed only from its start, up to the first record of any window that had not expired.

**Fix.** A checkpoint drops every ledger that none of its windows' stretches touches, wherever it lies. The open ledger is ended when most of it is not needed. Journals of state are still trimmed from the start, which their standbys rely on.

**Test.** `BoundedCostTest.aRecordFarAheadKeepsOnlyItsOwnStretchOfTheJournal`.

**Cost.** None measured. A window has one stretch, from its first record to its last.

## Links that keep coming

A window whose records have whole ledgers between them now has a stretch for each group, in the index and in the checkpoint, so the ledgers between go. An older node reads those as one stretch.
At most 16 windows have up to 1,024 stretches each. `ManyLedgersTest.recordsThatComeNowAndThen…` shows it: over 400 windows the ledgers grew by 37 KB, and by 144 KB without the change.

## A far link in every ledger

Each such batch still kept the ledger that it was in, until its window expired. A sender whose clock is far ahead so kept them all. It takes a large `--future-windows`.

**Fix.** After a checkpoint, the owner sifts the ledgers that lie before the last record of a window after which 16 more with input have expired. With the default limit on the future there are none. If less than half of one is needed, it writes a copy
without the expired input, and swaps the two in one change of the manifest. Until then the copy is garbage, like an unfinished attachment.

Positions order a window's passes, so every record keeps its own. The entries that it no longer fills are empty pieces, and a record without input stands for those that are gone. No format changes, so 0.3.0 reads the copy too.

A read that is under way may come to a ledger that has just been replaced, and a single node would take its deletion for a loss. So a journal now deletes no ledger that one of its reads may reach.

**Dropped.** Appending the live records again changes their order. An offset in the manifest would be lost when 0.3.0 rewrites that. Choosing ledgers by the windows' stretches fails for a clock that is ahead, since each window's
stretch then covers everything. Counting the 16 windows by their numbers made every gap in the input start a sifting for nothing.

**Tests.** `FarInputTest`, which also kills the owner at later and later steps of a copy, and `BoundedCostTest.recordsThatKeepComing…`. On one real node and on three, with a far link in every batch and two kills, the ledgers stayed between 34 and 74 MiB
over 150 windows, and all 300 far links were published.

**Cost.** Such a ledger is read twice, at most two full ones for each checkpoint, and once more by each new owner. Each entry before its last needed record still takes a byte and the store's header. A ledger of which over half was needed
at that time stays whole until its windows expire, or the next owner looks at it.
