# Loops side by side

## Problem

A batch's windows looped one after another, even where no window needed the one before. A small window's superstep is nearly
all barrier, so 200 such windows paid for about 9,000 barriers.

Two things stood in the way. The exchange passes barriers in one total order. And a table is versioned window by window, so
W+1 cannot write to it before W has finished, while the keyed API's per-window stores were tables that every round wrote.

## Choices made on paper

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How do loops overlap? | In lockstep: one barrier carries a tally for each window, and a parcel names its window in its channel number. The exchange did not change. | An exchange for each window. It hides the wait but sends as many frames, and each would need its own memory. |
| Who may use carried state? | The oldest window alone. A loop declares when it needs it: never, at its finish, or throughout. Every node works out from the loops' positions who sits a superstep out. | Finding out at the first use of a table. Partitions would find out at different times, in the middle of a call. |
| Where do a window's results wait? | In loop state, copied to the table at the finish. Tables and their stored format are as they were. | Tables with several open windows, which means a second undo log. |
| What is cut? | The batch's first window, as before. The others start again after a failure. | A cut of all. The first batch after a failure has one window anyway, so progress is certain without it. |

Two traps showed while writing it. A loop that ends with trailing messages and then waits would lose them, since mail is
closed a barrier later; they are now forwarded with each superstep. And a keyed loop saved by the last release has its
results in the table and not in loop state, so the build's hash changed and such a loop starts again.

## Measured

Five node processes on six cores that other work shared, at a load average of 40 to 150. The `bfs` example, about 45 supersteps a
window, all windows closed by one call after a warm-up of 300. Every tenth window was checked against a plain search.
Three clusters for each of the first two rows, started alternately, and one for the last.

| Windows at once | 200 windows of 1,000 edges, twice on each cluster | CPU | 30 windows of 50,000 edges | CPU |
|---|---|---|---|---|
| 1 | 14.0, 18.1, 21.9, 16.9, 20.1, 19.1 s | 25 to 34 s | 5.0, 7.4, 7.6 s | 18 to 19 s |
| 16 | 6.3, 5.7, 5.0, 6.8, 4.6, 4.3 s | 9 to 16 s | 4.3, 5.1, 2.8 s | 9 to 12 s |
| 64 | 4.2, 5.7 s | 9 to 13 s | 3.6 s | 11 s |

So 16 it is: 64 gains nothing that shows, and each window holds its own loop state. One at a time costs what it did before
the change: 24.5 and 18.1 s against 24.7 and 19.5 s, after a shorter warm-up.

The very first pair of runs showed almost no gain: 6.9 s before and 6.4 s after, with the shorter warm-up. The old code never came
near that time again. Busy cores make a barrier dear, so these figures probably overstate the gain on a quiet machine. It has not been
measured across a network.

## Not done

A window that closes while a batch runs waits for the next batch, and a batch is published as a whole. So a window that never
converges holds back the earlier ones of its batch until it reaches the limit on supersteps.
