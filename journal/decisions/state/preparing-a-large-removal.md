# Preparing a large removal

**Problem.** A [repair by heights](removal-by-heights.md) keeps all its work in the heap, and reads, moves and joins all that it cuts off while a window waits. So a hub or an expiry held windows for as long as it was large,
and started again at every failure. Past the heap's limit it became a rebuild of all labels. Where that had no room, piled-up retractions were tried in ever smaller instalments, and one hub waited for good.
The notes of removed links had a limit too. The aims: no window waits more than 2 s, a failure costs a slice, the heap holds a slice, and a hub of 3 million shows within 20 s.

**Outcome.** Slices find and store what is cut off, beside the windows (`bb218f15`). One window then waits while stored lists are applied, which takes a core 14 µs or more for each account that moves. Beyond 150,000 accounts for each core, the rebuild is used as before,
unless it lacks the room. The heap, failures and expiries are solved that way. **The hub of `bench whole --giant hub` is not:** it moves three tenths of all accounts, and slices were slower there than 0.6.0. Such a hub now goes straight to a rebuild.
**On twelve machines a hub of 3 million took 56 s,** against a goal of 20 and 34 s in 0.6.0. Searching was 48 s of that, reading 1.8 s, and the move of 5.3 million accounts 3.1 s, which is also over its 2 s.

[A later entry](a-hub-costs-what-it-cuts-off.md) has the causes of that, and what replaced these searches.

## The options

| | What the window waits for | Why, or why not |
|---|---|---|
| Staged nodes, as [planned](removal-by-heights-plan.md): build the pieces in the live forest, and hide them until one window | a few supersteps | Hooks are stored in the order of their windows, and readers find a hook's accounts by its moment. Staged hooks have no window yet, and lie among those of windows that still use the old nodes. Every reader, the index of sizes and the lookup would need a rule for them. |
| Move the pieces at once, and hang them on the old ring by the removed link | one write for each piece | A hub has about as many pieces as links. Histories would change before the retraction shows. |
| Keep the second forest in step at all times, and repair it in slices | a switch | Every cluster that retracts would pay for two forests, and the first hub for a whole rebuild. |
| **Prepare everything but the writes, and let the writes take several passes** | 14 µs of a core for each account | No reader changes. It is linear, so it needs the rebuild above a size. |

Only the last was built. The arithmetic decided: a hub of 3 million that cuts off 9 million accounts is 94,000 for each of 96 cores, and an hour's expiry at the target is 125,000 for each of 400. We guessed 5 µs for each, and so under a second of writing. Clusters took three to eleven times that.
What had made such a repair slow was the searching and the reading from disk, and neither has to be in the window.

## How it works

`Preparation` has the phases. Each slice is an ordinary `Repair` with fewer stages, so budgets, suspension and the log are shared.

**Why the last check need not see the removed links again.** An expiry has too many for that. A slice leaves each of their accounts staged, or firm in some tree. That stays true of the links, whatever happens to the trees later.
But a ring may be absorbed by a new link of an account that is to leave, and then nothing shows that its rest is cut off from the larger ring. So each slice stores the anchors of the trees that it has used, and the last repair has those as its ends.
One firm end from each ring and partition would not do in their place: a later slice may find just that one cut off.

**Links are read beforehand.** The link store tells a staged account's owner of each new link anyway, and the account is then read again. The last check reads only those that came since.

**Overtaking.** An expiry takes minutes at size, so retractions by name go on between its searching slices. Their ways avoid the links that the expiry removes, and the accounts that they move are staged. Each gets the repairs'
one place in turn: after an overtaking repair the slices have the rest of that window. While links are being read, nothing overtakes. That spares the stored links any versions.

**Passes before input.** A pass's changes are all in the heap, three times over, so one pass can move only some tens of thousands of accounts in a partition. The engine now lets a job ask for passes that get no input (`47b60270`).
The other way was for the job to put the input aside. But it cannot tell whether its window is in the middle of a batch, where no further pass follows.

**No instalments.** The last repair keeps one row for each ring that loses accounts, and is given up beyond about 260,000 of those for each GiB of heap and partition of eight. We meant to take a pile in several moves for that case.
But so many moves need about as much memory as a rebuild of all that such a node can hold, so nothing would be gained.

## The notes

The plan had a new format with two flags. None was needed (`f711b9ca`): the limit went, and a link that did not bind gets no note. With caps that depends on both accounts, so the marking asks the other owner once for each account and superstep.
That adds two supersteps to it, in such clusters only. Retracting a full device with 900 customers now moves the 3 accounts of its ring. Before, each customer's ring was joined anew too.

## On a cluster

    ./windlass bench whole --nodes 3 --cluster-option=--memory=3g --phases calm --accounts 100000 --hub 0 --links 5000 --lookups 300 \
        --warm-up 12 --windows 20 --giant hub --giant-accounts 5000000

The hub has 550,000 links, and cuts off 1.5 million accounts. `a4f01f1a`, which removes as 0.6.0 does, and `86a90e9f` took turns on six cores of an idle machine with 32. Beside the second and third run of `86a90e9f`, the runs of the next two tables used other cores. Every answer was exact.

| | Until the hub shows | Readable p99 in the first 20 s |
|---|---|---|
| 0.6.0 | 39.5; 33.5; 34.5 s | 4.3; 4.0; 3.8 s |
| Slices | **48.1; 57.9; 42.5 s** | 1.7; 1.7; 1.5 s |
| Slices, on eight cores and nodes of `1200m` | 28.2 s | 1.4 s |
| Slices, on eight cores, with a node killed every 9 s | 54.5 s | 8.3 s |

The move came after those 20 s, so the second column does not have it. It took 3.3 to 3.9 s in 7 passes on six cores, and 3.7 s in 18 passes with the small heaps. The limit on a move was then 300,000 accounts for each thread, and this is why it was halved.
Of the rest, the first slice took 20 to 38 s, the other two 10 s, and reading 4 s. The rebuild that tidied afterwards took 12 s in another run. **Our wrong guess was that the way which costs what it cuts off must be the quicker one.** A removed link costs as much as rebuilding a dozen accounts or more.

**Slices were starved of probes.** The bound that keeps a repair's supersteps short let a slice's thousands of searches send only some 70 probes in a partition and superstep. Each probe then unpacked a block of the store by itself.
With 8 supersteps to spare in each pass, `RemovalCosts` searched for 500,000 accounts in one thread:

| Probes under way in a slice | Supersteps | Processor time | Worst lag in `SlowSuperstepsTest`, which allows 1.5 s |
|---|---|---|---|
| As in any repair | 2,120 | 15.9 s | within that |
| Eight times as many | 316 | 6.9 s | 2.2 s |
| **One more for each running search** | 682 | 6.9 s | within that |

The second also feeds a few wide searches in a small slice, and those made windows late. It ran once on three busy local nodes, where a hub of 360,000 among 8 million accounts showed after 13.1 s, against 11.1 s with the first. The load was 76 to 97, so that says little.
The third has not been timed on a cluster. Neither the other tables here nor [the run on twelve machines](../loop/twelve-machines-with-heights.md) have it.

Our first guess was another: that the new tree's flood waited in its queue behind the giant's first. We wrote a rule that drops a replaced tree's turns, could not make a run in which it mattered, and left it out.

Removals by time, from a random giant of 5 million accounts and 7.5 million links, on three nodes and eight cores. Windows took a second, and 100 links were retracted by name in each. One run each, with the counts of accounts and rings checked.

| Links | Until it shows | Of that, searching | Worst time from a close to its publication | Windows for those by name: median; worst |
|---|---|---|---|---|
| 180,000 | 9.4 s | 5.2 s | 0.10 s | 3; 7 |
| 900,000 | 30.4 s | 22.1 s | 0.45 s | 4; 7 |

## What each change gained

`RemovalCosts` with the shape `hub`, in one thread and without its counting proxies. The machine had a load of 60 to 100, so the processor times are high and vary by a third. One run each, all exact.

| | Accounts that move | Messages for each | Processor time for each: search | read | move |
|---|---|---|---|---|---|
| As first built | 750,000 | 37 | 36 µs | 4.4 µs | 8.3 µs |
| With the three changes below | 500,000 | 16 | 19 µs | 3 to 6 µs | 7.0 µs |

They were made together, but each shows in messages of its own:

- **No vain first try.** An ordinary repair searched for 7 s of the 27, with 5.4 million messages, before it had too many leavers. One with over 4,096 notes in a partition now goes to slices at once.
- **No flood unless a search waits for it.** The hub was the anchor, so the giant got a new tree, and its 3.6 million offers took most of one slice. Few ends need that tree: the hub's neighbours have different levels, and find each other.
- **One copy of each link.** Both of its accounts read it. The neighbour's owner is told anyway, and now keeps one. The messages of joining fell from 10.2 to 6.2 for each account.

These gained nothing, and were dropped:

- Letting a search with a height give way after 4 accounts instead of 256: the same messages, and 291 supersteps against 233. We had guessed that the ten neighbours of a hub in one small ring all search it. They do not, since a ring that is staged is skipped.
- A first slice an eighth as large: a tenth fewer messages, and 293 supersteps.

**A hub whose links came slowly** has them all in its own partition, unlike any that a benchmark loads. Its search would take two supersteps for each 16,384 removed links, so a retracted account now leaves without one.
With that layout forced, the same hub took 239 supersteps and 14 messages for each account. A slice's size follows what the last one cost the busiest partition, so it needed no other rule.

## Checked

`PreparedRemovalTest` mixes hubs and ranges of time with links, tags, caps, small retractions, backlogs, lost heaps and restores, and compares every read and every height with an oracle. It runs 16 seeds, and 294 more passed once. `PreparedRemovalFaultsTest` kills one simulated node, or all, at
every few supersteps of each phase. Three runs of a fuzzer against real nodes of `600m`, with kills, expiry or both, had 20 prepared removals and no wrong answer. Rules were left out in turn. `LargeRemovalTest` fails without the anchors, without reading again after a new link, if an overtaking way may use an expiring link, if its leavers are not staged, and if a move goes by a root that has been attached since. Sixteen random seeds missed the third, which is why it has a case of its own.
**No test needs the rule** that a flood does not go on from a staged account. Another was not tried that way: that a slice keeps the running window's links in a cluster with caps.

## What is left

- On twelve machines the move took 3.1 s for 55,000 accounts in each partition: 0.5 s to leave, 1.1 s to join, 0.7 s for pieces, and 0.55 s to sync. That is 56 µs for each account and core, four times what we saw on one machine. So the limit does not keep 2 s there. A lower one would give that hub to a rebuild of 367 million accounts, which takes minutes.
- Searching takes most of the time: about four probes for each account that leaves, and most of each is unpacking a block of the link store.
- A move is linear. On few cores a large one still goes to the rebuild, which costs the whole graph.
- A large ring that loses its label looks through all ids while the window waits, as in any repair.
- Beyond an eighth of all accounts, a move is followed by a rebuild that tidies.
