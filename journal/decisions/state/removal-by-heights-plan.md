# Removal by heights: the stored format and the plan

This entry settled what [heights](removal-by-heights.md) store, also for expiry and for freeing rows, and divided the work while they were still switched off. It is kept as it was written.
What was built differs for [the second forest and for memory](removal-by-heights.md#switching-it-on), for [late windows](windows-before-repairs.md), for [large removals](preparing-a-large-removal.md) and for [freeing rows](expiry-and-freeing-rows.md). The `-v2` notes, `staged-nodes` and `due-links` were not needed.
Of the list at its end, two repairs at once, a flood in the store's order, a full id's binding neighbours and the log's double count are still open.

## What is stored

All new parts start empty, and nothing that exists changes its layout. Parents, hooks, lists of members, extra nodes, links and tombstones stay as they are. So no migration is needed, and a backup carries the new parts like any others.

| Part | Holds | Size | Built |
|---|---|---|---|
| `heights`, a numbered table | For each slot: its tree, its level (20 bits) and the address of its down (44 bits) | 8 bytes of memory, or 24 in a ring of under 4,096. Nothing until a first tree. | yes |
| `tree-codes` | For each large tree with rows in this partition: its id, and how many rows have it | at most 1,023 rows | yes |
| `plantings` | For each root that has had a tree: the current and the previous one, their anchors, a rank, and the ends since planting | 56 bytes for each ring of 16 or more that has lost a link | yes |
| Two queues of the flood, `flood-taken`, `unsent-tree-news` | The turns that a flood has left | about one row on disk for each account, until `--keep` has passed | yes |
| The same parts with `-second` | The heights of the second forest | 8 bytes more for each account, once a rebuild has needed a repair | no |
| `removed-by-name-v2`, `removed-by-time-v2` | Today's notes of removed links, and whether the link bound and whether an expiry removed it | as today | no |
| `staged-nodes`, a table | For each account that leaves in the background: its new node, and the cut from which that counts | about 40 bytes for each, for the time of the move | no |
| `due-links`, a set | For each period of expiry: the links that may come of age in it | about 10 bytes for a quarter of the links | no |
| `free-slots`, an archive, and `reused-slots`, a table | The slots that may be used again, and the window in which each was | 24 bytes for each reused slot | no |

A tree's id is a rank and its root's address, so no two are ever the same. The codes keep a giant's rows at 8 bytes after any number of floods, and let a rebuild drop them without touching a row.

## Data of 0.6.0

A table without heights keeps the rule, so the first removal in a ring plants its tree. It waits only until the flood and its searches meet. At 5 million accounts that took 50 supersteps, and the flood went on behind it.

| Under way at the upgrade | What happens |
|---|---|
| Tombstones are being set | That goes on. The old notes are read beside the new ones until they are used up, and count as links that bound. |
| A repair of either forest | It was only ever in the heap, so it starts again, by heights. |
| A rebuild | It goes on from its stored phase. Its switch drops the trees of the forest that ends. |
| Instalments | Their registers are ignored, and keep their places. |
| Stored bypasses | They stay until the next rebuild. A window that has bypasses and no tree in that ring is read by `Detours`, as today, so that reader stays. |

## Members, paths and histories

These are built. [Paths after removals](../reads/paths-after-removals.md) says how, and where that differs from what was planned here.

## The fall-back, in the background

Today every leaver is moved while a window waits. That is right for a few thousand in each partition, and must stop there. Larger moves are *staged*:

1. The proof takes its notes in slices. Ways are stored as they are found. Each leaver gets its new node at once, in `staged-nodes`, which nobody reads yet. So a failure costs a slice, and the heap holds only one.
2. Slices join the staged nodes by the links that are left, as a rebuild does. A window's new link with a staged end is kept for them too, and makes its other account an end. Each root adds up the sizes and tags that it will lose.
3. One window's first pass checks the last ends, takes those sums off the roots, and makes the cut count. Readers and the loop then prefer a staged node. Its pieces were filed beforehand, as for a rebuild's switch.
4. A sweep writes the staged nodes into the accounts' own rows.

This costs what is cut off, and covers hubs and expiry. **The rebuild stays** for what no search can bound: two parts that both exceed a search's reach, a chain of more than about 400 links, and tidying.
Two giants are recognised in about 60 supersteps, where races took 400. The second forest gets heights of its own, so removals by name still go on beside a rebuild, and the races can go altogether.

## Expiry

An expiry is one retraction, and shows in one window. At 100,000 links a second the hourly one has 360 million links, and in a random giant cuts off about 50 million accounts. **So it cannot be applied in small steps,** as we first
thought, without changing its rules. It can be prepared in small steps, which is the staged move. The search takes `seen` retractions already, and the tests have them.

Finding the due links is a scan of the whole store today. Instead, a slow scan runs four times in each shortest age, and files the links that may come due before the next. An expiry reads only those of its period again.
That costs four scans for each turnover, and nothing for a repeated link. Filing at every sighting would cost a write for each of a million links a second.

With `--forget-unlinked`, `Departure` leaves an account gone if it has no link left and an expiry removed one of its links. Every account that loses its last link passes through there, since it is an end and its search runs out at once.

## Freeing rows

Heights add no obstacle. A leaver's row is cleared, and no down of a tree that counts names an account without a link. A flood's turn checks its account's tree before it is used. A row of `plantings` must outlive
the rows that have its trees, so a rebuild's clearing empties both.

The obstacles are parents, hooks and lists of members, which name nodes for good. Only a rebuild drops those. So:

1. A rebuild that tidies starts when a quarter of the nodes are extra or gone. With a turnover of at least four times `--keep`, that is at most one in each `--keep`, and each holds about 180 bytes an account for so long.
2. After its switch, an account that was gone throughout is a candidate, unless it has tags.
3. Its slot is freed once the windows before the switch have expired, no backup reads them, and the link store has been purged of its entries.
4. `Forest.arrivalOf` assumes that slots follow arrival, so it asks `reused-slots` first. That an id was retracted is kept by its slot today. It moves to the digests that `RetractedNames` keeps on disk, which only a leaver without links has to read.

The engine needs `Table.remove`, which frees a key, its text and its index entry for later windows only.

## The work

The three parts share no file. The switch can go on once the second has landed, and the first then deletes the races. Paths are relative to `components/.../contraction`.

| Part | Files | Does | Deletes |
|---|---|---|---|
| **The search** | `heights/`, `split/{Repair,HeightSurvey,Losses,Effort,RepairLog}`, `RepairPlan`, `RebuildPlan`, `RetractingPass` | Heights for the second forest. Several proofs at once. The switch. | `Race`, `Referee`, `Facts`, `Informant`, `TreePath`, `RemovedEnds`, `Survey`, `Recheck`, `Orders`, `NewBypasses`, `LinkReads`, and the stages for heats and pruning: about 2,400 lines |
| **Reads** | `query/`, `SplitChecks`, the manual | Whether a hook's link is left. Paths down the tree, and the search where that fails. Then `HeightRepairTest` checks everything, and merges into `SplitTest`. | `Detours.bypassedAmong` |
| **Notes and staging** | `removal/`, `split/{Removed,Departure,Rebuild,Inheritance}`, `store/{Nodes,NodeTable}` | The new notes, without a limit on their number. The staged move. Later `due-links`. | `Instalments`, 90 lines, once moves are staged |

The third part needs one thing of the first: a proof that takes its notes in slices, and hands over its leavers after each.

What the search still lacks, in the order of its weight:

- **A removed link that did not bind makes two ends.** A full merchant then reads all its links to find the few that bind. The new notes leave such links out. For a full id that does lose a binding link, its few binding neighbours should be stored when it becomes full.
- **Only one proof runs at a time,** and a lost one starts again, though its ways stay. That is the floor on one machine. At 100 to 280 ms for a superstep, its 23 take 2 to 6 s, and the next batch waits as long.
  Any number may write heights at once. But a proof must then drop the ends and roots that an earlier one has moved, and `Rings` throws if it meets a dissolved ring.
- **A late pass still waits for up to 24 supersteps** if the final check finds new ends, and twice that the next time. While passes have no time to spare, repairs begin only every 5 s. Both rules were made for the races.
- **A flood reads the store in the order of its queue.** At billions of accounts that is a block for each. Its widest levels should be read in the store's order.
- **The budgets do not count heights,** and a proof that lacks the memory for them waits without saying so in `blocked_by`.
- **The log counts a removed pair twice,** once for each end.
