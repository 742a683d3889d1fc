# One flipped bit on a running voter kept the others at the gate

Found by the tester of storage and metadata (a model), on real processes.

## How it showed

A bit flipped in the leader's snapshot while it ran. The other voters were restarted, copied that snapshot nine times a second, and never came up. `fully_replicated` had stayed true.

## Cause

A voter reports its position from memory and sends its files unchecked. Nothing ever read a running voter's files.

## Fix

A running voter reads its snapshot and logs back every 10 s. If they do not reach its position, it stops its server, writes its history anew from memory, and passes the gate again. If its memory lacks the last logged writes, it
goes to the gate as a bad disk. Meanwhile its node is not fully replicated.

Merely sending it through the gate would have done for this case, but would have a lone voter throw away the only sound copy, which is in its memory. Serving copies from memory would have cured the hang, and left
the disk dead until the next power cut. The check does not build a second tree, which would triple the heap of a large catalog.

## The same mistake elsewhere

Open ledgers were never checked either. The scrub now reads what the bookie has taken of them, and seals and repairs one that is damaged. It opens each file anew, since an open one hides its own deletion, and a bookie no longer
denies entries that it took in this very run. It takes up to four small ledgers in a turn.

`fully_replicated` can still only speak of what has been read: damage in a ledger is found when the scrub comes round to it, at about 16 MiB in 5 s on each node.

## Tests

`BootGateTest.aRunningVoterFindsDamageInItsFilesAndWritesThemAnew` and `BadDiskTest.damageToAnOpenLedgerThatNobodyReadsIsFoundAndRepaired`.

## Cost

A voter reads its snapshot and up to 16 MiB of log every 10 s, mostly from the page cache. The scrub makes up to four reads of the catalog in 5 s instead of one.
