# Paths and histories after removals

**Problem.** A path follows the hooks, which are the links that joined. Up to 0.6.0 a repair kept that tree whole: it moved one side of a removed link, or stored a *bypass* for it.
[A repair by heights](../state/removal-by-heights.md) only proves that a ring still holds together, and leaves its hooks alone. So a hook may name a link that has gone, and nothing says so.

**Outcome.** Readers ask the link store whether each link is left (`PairLinks`). A history leaves out those that are not. A path is mended (`PathMender`), and nothing is stored for that.

## The design

1. A sighting is left if the store has its pair and kind with a first sighting that is not later. Both owners are asked, since a busy account's entry may lack the first sighting.
   The same answer names the pair's earliest link that binds, which takes the place of a removed one.
2. The links that are left go into a small graph. From every account of the old path, the reader goes down the heights, one round trip for each step, until the graph joins the two ends.
3. It asks the store only for those links down that the path takes. One that is not there is dropped.
4. If the ends are still apart, the search for shortest paths crosses the gap. Past that search's limits the reply is a 503.

Bypasses of 0.6.0 are applied first, by the reader of that release. Its result is then checked and mended like any other, so a ring may have both.

## Where it departs from the plan

| Planned | Built | Why |
|---|---|---|
| Go down from the two accounts at which the path breaks first and last. | Go down from all of its accounts. | A path across two merged rings breaks in both, and their trees have different anchors. See also the wrong guess below. |
| Read which trees count, from the ring's root. | Treat every row as a hint. | The store has to be asked anyway, for each link's time and kind. The trees of an absorbed ring count no more, but they still mend the paths within it. |
| Search until the other end or the current tree is met. | Use the search for shortest paths as it is. | It is needed only while a flood is under way. |

Storing a bypass for each removed hook would keep reads as they were. It was not built: a repair would have to learn which removed links were hooks, and find a link between their two sides, which is the race that heights replace.

## What failed

- **The wrong guess: that both accounts of a lost link are firm.** The first version (`afe6707c`) went down only from those. All answers were right, because the search hid the gap: 1% of 29,000 mended paths needed it.
  But it was still needed after all floods had ended, in 8 of 200 seeds of `HeightRepairTest`. An account may leave its ring although it has links to it, and come back without a height. The firm ones are then its neighbours, further along the path.
  In a giant that would have been a 503 for good. Since `d4e50baf` no seed needs a search once the floods have ended, and that test asserts it.
- **A path of over 10,000 hooks was called too long, although removals had left one of 200.** The first version looked for another only if accounts had left the ring. It now asks the store about the hooks that it has fetched.
  If the only removed links are among those that it has not fetched, the reply is still that the path found is too long.

## Checked

- **In one process,** at `d4e50baf`: 300 new seeds of `HeightRepairTest`, 200 of `SplitTest`, and 500 of `MixedRunTest`, of which 200 have caps or kinds. All passed.
- **In the simulation,** 60 seeds of `RetractedRunTest.pathsAndHistoriesCiteOnlyLinksThatAreLeftAndBind` passed.
- **On four nodes,** with two random giants of 150,000 and 75,000 accounts. Release 0.6.0 applied 400 removals, and the cluster was then upgraded. The replies to 150 paths and 15 histories of its last window were the same before, after, and at the end.
  Ten more windows removed 1,000 links each, two nodes were killed in turn, and the giants merged half way. Every link of about 900 paths, and of the histories, was one that was left.
  By then 98% of paths had lost a link. Their median length had fallen from about 150 links to 46, because the heights lead more directly than the hooks.

The machine was overloaded during that run, so the time of a mended path has not been measured. No giant of over 300,000 accounts was tried.
