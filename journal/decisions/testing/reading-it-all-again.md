# Reading the engine again after resizing, backups and holds

One reader who had not written the code went through all of `api`, `engine`, `cluster` and `components`, and asked of each
new feature what it takes for granted about an old one. All four faults lay where two features meet, and the random runs had
found none of them. Each had a failing test before its fix.

## A saved loop outlived the meaning of its state

The stored form of a cut had a version, and the old one still decoded. But what a cut *means* had changed twice. Contraction
had noticed, and refuses an old cut. Keyed loops had not: they used to keep a per-window store in the table, and now keep it
in loop state. Resumed from a cut of 0.1.0, such a loop would find no values and publish what follows from that. This was
seen by comparing the two versions of `Binding`, and was not run against the old release.

A marker in each loop's state, as contraction has, would leave every later change to remember the same. A cut only saves
time, so the upgrade of the control record now drops it. **A release that changes what any loop keeps must do that again.**

## Growing from three voters to four

The boot gate waits for one answer for each voter that may have missed a write, one for a bad disk, and one more. It counts
by the new number of voters. For four that is three answers, and the newcomer's empty disk uses up the allowance for a bad
one. But the write was confirmed by two of *three*. If one of the two is silent and the other has an old disk, it is gone.
Growing to five was safe, because two empty disks raise the number to five, and that was the only case with a test. The same
test with four showed the newcomer voting while an old voter had not answered.

Keeping the previous number of voters in the list of nodes would be exact, but changes a stored format. Instead, four voters
that have been changed need all four answers while one is empty. Four nodes never promised to go on in that state.

## A step began on stale word

`fully_replicated` rests only on reports made after the question. While a step is announced it is always false, so that check
was skipped, just when a replacement is about to give up a disk. A node that had just died counted as up until it was given up.

A probe for each such status was the first idea. Five voters ask twice a second for as long as a step waits, which at 1,000 nodes
would be 10,000 reports a second. The status now waits for the next regular round instead, and names a node that has missed it.

## Holds before the first plan

A new cluster on the wall clock closes windows without the rules on outages, since it has no ingest yet. That short cut also
skipped the holds, which it could already confirm. One method now says which windows are due.

## Suspicions that came to nothing

Frames of a later hop that arrive early in the grid, a plan from before a restore rolling its pages back, pages of one window
from different owners, packed columns of 0 and 64 bits, and contraction's cached ranks after a roll-back. These were settled
by reading, and got no new tests.
