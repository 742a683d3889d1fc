# Two bugs that random runs did not find

## The problem

Early passes changed what a journal holds and when a window is done. The simulation's only incremental job was components,
whose minimum hides lost and doubled input, and on the manual clock no run had the 500,000 records that start a pass. So
20,000 passing seeds said little about passes.

`Relay` is a linear job that sums, and the threshold became a `Tuning` value that random runs set to almost nothing. 4,000
seeds passed, as did a kill at every seventh operation of a window with three passes, followed by a restart of all nodes. With a
bug planted, so that each pass's record overrides the one before, all five variants of that scenario fail.

Passes turned out to be right. Reading the recovery code for them showed two older bugs.

## A dropped batch, replayed on a checkpoint

A restore applied each record, and undid it if the next one overrode it. That is sound only on the state that the record was
made from. Suppose that a batch of windows 1 and 2 is synced but dropped, window 1 is run again, and the checkpoint later
falls on window 1. The dropped window 2 is then applied to the other attempt's rows. In the scenario it wrote past the end of a
table, so that partition could not be restored on any node.

Random runs missed it because `Sums` adds the same keys in every attempt, so applying and undoing did no harm. The scenario
makes the first attempt differ.

Skipping each record that starts before the checkpoint would be wrong, since a committed batch may span it. Instead a record
is held until the next one, or the plan, says which of its windows count.

## A roll-back to an expired window

Empty windows are committed as soon as they are sealed, which needs only the input side of each partition. A node rolls back
only once all its state is restored. If a run of empty windows longer than the retention is committed in between, the plan's
base has been forgotten, and the roll-back stopped a healthy node.

It needs the coordinator to die between starting a window and storing the empty ones before it, and then a slow restore. My
first 8 seeds of that scenario passed, and I nearly took it for impossible. Of 300, 71 failed. Whatever is forgotten was
published, so a roll-back now stops there.

## A stale owner

No test caught an owner that answers before it has the asker's plan. Cutting a node off and letting it report once did not
work: it was never admitted again. Pausing it does. It wakes, answers the directives that were waiting, is given its old
partition, and hears nothing more. Without the check it serves window 1 from its state of window 0.

## What more seeds found

- Seed 6707 stalled behind a slow node. The text of a failed attempt stays until the next publication, and the rule for slow
  nodes took it to mean that no window was waiting. It now asks whether a retry is pending.
- Seed 14376, the only failure among 10,001 to 22,000, showed a stall. The coordinator is cut off for up to 2.5 s, again and
  again for ever. It was never replaced or dropped, and the published window moved on three times in 69 s. Its own cuts looked to it like
  a starved cluster, which made everybody more patient. It now resigns when all others have fallen silent together four
  times in 30 s, and that seed is a test.
