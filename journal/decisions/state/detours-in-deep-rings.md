# Detours in deep rings

**Problem.** [Heights](removal-by-heights.md) were tuned on random graphs, where every account is within about 25 links of any other. We then tried a shape that nobody had tuned for: a square grid of 5 million accounts that lacks a quarter of its links.
1,000 removals a second took a median of 30 s there, and ended in a rebuild. **0.6.0 took 2.5 s.** Any graph whose links follow geography would have met this.

A flood takes one superstep for each link of a ring's depth, which is up to 4,500 here, and it stops after 1,024. Ends waited for it in vain, until the repair was given up after 1,577 supersteps. The rebuild dropped the tree, so the next removal began again.
0.6.0 was quick since nearly every removed link of a grid has a way round of 3 to 30 links.

## The options

| Option | Verdict |
|---|---|
| Let the flood go on to the end | Not built. The first removals would wait for about 3,000 supersteps, or 30 s, and again after each rebuild. Levels beyond 2,048 links also do not fit a row of 8 bytes. |
| Excuse an end that reaches the neighbour it has lost | Not enough. About 25 of 1,000 removals cut off a piece, and then no such way exists. |
| Also excuse an end whose lost neighbour is in a piece that hung on that link alone | Not enough. By arithmetic, one batch in 30 cuts a piece off by two links, and one in 50 gives a piece a new link before it leaves. Either would wait for the flood, and the backlog would make the next such case certain. |
| Order the removed links, and let each search cross the later ones, as if they went one by one | Not built. Each split then hangs on one link. But the store hides removed links, and new links to a leaving piece would still need another rule. |
| **Let one partition judge all gaps together** | Built |

## The design

A link is *lost* if it is removed, or if one of its accounts leaves. Lost links that share accounts form a *gap*.

> If the staying ends of every gap are connected among themselves, all that stays of a ring is connected.

Two ends are connected if both are firm, or if a search has led from one to the other, which is a *detour*. Ends with a height still have to be firm, so the trees' invariant is untouched. Only ends without one may rely on detours.

- **A tree is *deep*** once its flood has gone two links for each bit of the ring's size, which is 46 among 5 million, for as long as it has under 16 times the square of its depth in accounts. Rings of under 4,096 accounts never are.
- There, an end without a height searches until it meets a neighbour that it has lost, or has seen 128 accounts.
- When no search runs, all partitions send their ends, lost links and detours to the first. That *hearing* is two union-finds, and keeps no state. An end that it refuses searches four times as far, and from 1,024 accounts on the flood goes on beside it.
- Any later change calls the hearing off. So a proof ends only on a hearing that had all facts.
- A detour may lead through an account that is later told to leave. That needs a link between a leaver and an account that stays. If there is one, only detours count whose searches began after the last order to leave.

Ordinary repairs of either forest use detours, and the slices of a large removal do not. Rings that are not deep pay nothing: no hearing is held, and no superstep is added.

**Paths** went round removed links by heights, or else by one search from the first gap to the last. In a grid those two can be thousands of links apart. If that search passes its limit, the gaps are now crossed one by one.

## What it costs

These are counts of `RemovalCosts grid 5000000 1000 8` with `-Dspare=12`, as first built. A batch has 1,000 links.

| | Supersteps | Messages | Lookups |
|---|---|---|---|
| The first batch, until the tree turns out deep | 381 | 2.6 million | 675,000 |
| Later batches: median | 84 | 340,000 | 75,000 |
| For comparison, a random giant with heights | 31 | 55,000 | 8,400 |

Counting an end's hearings apart from its earlier waits, and calling a tree deep from two links for each bit in place of three, then cut the first search from 345 supersteps to 150.
[The figures on a cluster](peeking-searches.md#on-a-cluster) are with those of the other shapes.

## What failed

- **The wrong guess: that depth alone tells a grid.** A barely connected random giant is 80 links deep too, but its cycles are long. Its ends searched for detours that do not exist, and kept the flood waiting. Searches took 250 to 400 supersteps in place of 70, and the median went from 1.6 to 2.9 s.
  Its tree grows by a fifth with each link, and a grid's with the square of its depth, so the rule now counts accounts too.
- **A cycle gains nothing,** since a removed link has no short way round. Its repair is given up after the same 402 supersteps as before.

## What is left

- Slices of a large removal hold no hearings. Their facts would have to be stored from one slice to the next.
- Both ends of a link search, and a refused end starts again from nothing. One end, and a search that only pauses, might halve the messages.
- If a piece that leaves gets a new link meanwhile, all detours are searched again. Only those near it would have to be.

## Checked

`DetoursTest` changes two short stretches of a long strip at random, with lost searches, and compares every window with an oracle. `DetourJudgeTest` has the rules of a hearing.

Three rules were left out in turn. **The first version of the random test caught none of them,** although it held hundreds of hearings: a strip six accounts wide hardly ever parts. With widths of two to four, and cuts that take whole rows out, it fails without the leavers' own links.
The rule about detours through leavers is caught only by the judge's own test. No test needs a hearing to be called off by a late fact alone, since in all our runs a search did that too.

The other random tests have rings that are too small to be deep. So for one run every tree was made to count as deep, floods stopped after two links, and searches after one account. `HeightRepairTest`, `SplitTest`, `PreparedRemovalTest`, `ForgettingTest` and the simulation's
`RetractedRunTest` then held 2,400 hearings, with caps, failures and restores, and every answer was exact.

The check of the heights' invariant had also looked at the trees of absorbed rings, which never count again. Before, every end left such a tree. Now an end may keep its row there, so the check skips those.
