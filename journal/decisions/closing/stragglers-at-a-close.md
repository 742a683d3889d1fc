# Stragglers at a close

## Problem

A window whose links have all been through [early passes](../loop/early-passes.md) is committed without a loop. But a pass started only while over 1% of the
window was waiting, on the grounds that a smaller remainder takes no longer than none. That is true of a remainder that grows until the close. It is
false of one that stops growing: a single straggler, seconds before the close, put a whole loop into the lag. On 200 machines a loop is most of 0.9 s.

Simply dropping the 1% has two costs. Under a steady trickle, passes would run back to back through the whole grace. And one of them would be running
at the close, so that the last straggler waits for two. The worst lag is the figure that counts, so that would be a step back.

## Options

| Option | What it does |
|---|---|
| Leave it to the close | The old rule. |
| Tell sparse input from steady | Starts a pass at once if stragglers come further apart than a pass takes, and otherwise one pass shortly before the close. Nodes report each straggler at once. The last pass is announced together with the close, and each node begins when it has sealed the window. |
| Halve the time that is left | A small remainder gets a pass only if one and a half times the last pass still fits before the close, and only once as much time has gone by since the last start as is left to spare. |

Both new ones were built. These are lags in simulated milliseconds, for ten nodes whose supersteps take 25 ms, over 40 windows of 10,000 links with 5 s of grace.
Single links straggle at random through the grace. Each cell has the mean and the worst lag, and in brackets the loops' frames for a window.

| Mean gap between stragglers | Leave it | Sparse or steady | Halve the time |
|---|---|---|---|
| no stragglers | 5, 9 (827) | 5, 10 (814) | 5, 9 (827) |
| 2.5 s | 166, 284 (1,337) | 11, 238 (1,895) | 43, 276 (1,746) |
| 1 s | 222, 294 (1,514) | 60, 264 (3,228) | 68, 282 (2,659) |
| 0.3 s | 243, 340 (1,594) | 166, **426** (4,530) | 164, 263 (3,637) |
| 0.05 s | 288, 437 (1,906) | 251, 342 (2,585) | 248, 345 (4,772) |

We chose halving. Telling sparse from steady has the better mean for rare stragglers, but it guesses, and at a gap near the length of a pass it guessed wrong and
ran two passes after the close. It also needed a new kind of urgent report, and a batch that exists before its window is sealed. Announcing the pass with the close saves one
round trip, which did not show here. Halving is one rule in the coordinator, and in no row is it worse than the old one.

Its price is up to five small passes in each grace. Even steady stragglers gain a little, probably because the last pass has fewer links and so fewer supersteps.

## Measured

Five local nodes on four cores of a busy machine. The three builds ran in turn, three times. Every answer was exact, and nothing was refused.

    windlass bench wall --cluster-option=--memory=1g --window 6s --grace 3s --links 120000 --batch 1000 --straggle 2s --windows 8

| Build | Median lag of each run, ms | First window, in cold JVMs | Worst other window |
|---|---|---|---|
| `d7ed311` | 70, 76, 81 | 169, 150, 172 | 126, 118, 149 |
| just before this change | 151, 117, 137 | 316, 263, 319 | 199, 191, 235 |
| with it | 38, 33, 40 | 358, 326, 257 | 45, 50, 69 |

The first window gains nothing, probably because its first pass is so slow that no other seems to fit. The same holds for any straggler in the last moments of the
grace: it costs a loop, as before. That loop took nearly twice as long as at `d7ed311`, and we have not found out why. Nothing was measured on more than one machine.
