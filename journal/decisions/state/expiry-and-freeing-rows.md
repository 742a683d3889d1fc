# Expiry, forgetting and freeing rows

**Problem.** A cluster whose links expire as fast as they come did not level off. Each expiry was a rebuild of all labels, and a day of those took twenty times the graph's disk. The rows of accounts that are gone are never freed.

**Outcome.** An expiry now goes the way of any retraction: by one [repair](removal-by-heights.md) if it is small, and [in slices](preparing-a-large-removal.md) if not. **Forgetting accounts and freeing rows are not built.** The last two sections are the plan for them.

## What an expiry costs now

A random graph of 600,000 accounts and 900,000 links on three nodes got 37,500 links an hour, with an age of 24 hours, and all windows kept. Thirteen expiries took no rebuild, and the disks grew from 176 to 438 MB, and in a second run from 165 to 446 MB.
Each expiry moved about 5,000 accounts. The growth came in steps, probably with the floods that give the giant new heights after every few expiries. The first run ended just before the moves would have started a rebuild that tidies.

On eight cores, [900,000 links of 7.5 million](preparing-a-large-removal.md#on-a-cluster) went in 30 s, and 180,000 in 9.4 s, while windows stayed on time. That is 2,400 to 3,700 links a second for each core.
The target of 100,000 a second on 400 cores needs 250. But those stores were in the page cache, and at the target each read of a search goes to a disk. That has not been measured.

## The scan stays

An expiry still reads every stored link to find those that are due. [The plan](removal-by-heights-plan.md#expiry) had a set of the links that may come due, which a slower scan would fill. We did not build it:

- At the target, an hour's expiry is one link in 40. A block of the store has hundreds of entries, so reading only the due ones would unpack every block all the same.
- The marking reckons with 0.12 µs for each entry that it scans. By that, it is 5 µs for each link that expires there, against about 200 for the search.
- The set gains only where fewer than one link in several hundred expires each time. With 150 million links and twelve cores, the whole scan is 3 s in each hour, by arithmetic.

It would matter for a period of a minute and an age of months. The cheap way then is for one scan to file the links of the next so many periods as it goes. That needs no second scanner.

## Plan: `--forget-unlinked`

The rule, for a window in which the slow lane's cut moves: an account is gone if it has no link left before that window's own, and an expiry among those retractions has removed one of its links. It does not last, unlike a retraction of the account.

1. **One table of three bits for each slot,** laid out like `Staged`: *being marked*, *marked*, and *due*. `Cutter.cutEnd` sets the first at both ends. `Marking.liftWhatIsDone` moves it to the second. A repair, a preparation or a rebuild that takes up a new cut of
   the slow lane moves that to the third, and taking effect clears it. So a cut sees just the expiries that it includes, whatever is marked meanwhile. A table of times would cost 32 bytes for every account.
2. **`SeenRules` must say which rule has matched,** since a user's `seen` may share a fence with an expiry. The setting belongs in the expiry's `Summary`, so that a change of it or a restore does not alter one that is pending.
3. **`Removed.isRetracted` and `retractedSlots` also hold for a due account,** but only for a cut beyond the applied one in the slow lane. That serves `Departure`, `Move`, `Unlinked` and `Rebuild.dropRetracted` alike, and an overtaking repair does not see it.
4. **With caps,** a link that did not bind has no note. Such an account needs one read for any link that is left, and must not become an end: a full merchant would search through all its links.
5. The option goes beside `ExpiryOptions`. `RetractingRun`, `RetractedLinks` and the checker's oracle each have the rule for retracted accounts in one place.

## Plan: freeing rows

[The earlier plan](removal-by-heights-plan.md#freeing-rows) holds. In the order in which the steps can land:

1. **`Table.remove`** in the engine. It frees a key, its text and its index entry for later windows only, and hands the slot out again once no kept window or backup reads it. That touches the log of old values, the images, the journal's changes and backups. It is the largest step.
2. **Whatever is kept by slot has to be reset with it:** `retracted-accounts`, `full-accounts`, the bounds on neighbours, the heights of both forests, `unlinked-accounts` and the filed hooks. No slot may be freed while `Preparation.isUnderWay`, since its lists name slots.
3. **Candidates come from a rebuild's switch,** because only that drops the parents, hooks and lists of members that name a node. The link store must have purged the slot's entries too.
4. **`Forest.arrivalOf`, `Names.reportUnseen` and every use of `carriedSize`** take a higher slot for a newer account. Each needs the window's list of reused slots.
5. **The trigger.** A rebuild that tidies begins when the extra rows exceed a quarter of the slots. Count the accounts that are gone too.
