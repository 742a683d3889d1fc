# Freeing the rows of accounts that are gone

**Problem.** A cluster whose ids keep changing grew until it refused all writes. In an outside test, each window brought 10,000 ids of 69 bytes and retracted those of three windows before.
A node of 600 MB refused writes after 900,000 ids, while 140,000 accounts existed. An account that was gone kept its row, its text and its entry in the index, and so did every text that had ever been a label.

**Outcome.** A sweep removes the ids of gone accounts. Once `--keep` has passed, a new id of the same length takes each row. That test now takes all of its 1.8 million ids, and memory levels off.
The goal was 1.5 times the memory of the accounts that exist. **The rows meet it, at 1.33 times. All memory together does not:** see [the figures](#figures).

[Forgetting accounts](forgetting-accounts.md) says how an expiry makes an account gone.

## The engine: overwrite a key only when nobody can want it

A table's keys had never changed. Readers of old windows, roll-backs, images, checkpoints and backups all relied on that.

| Option | Why not, or why |
|---|---|
| Copy the live ids to a second table in a rebuild, and drop the first | Both exist for `--keep`, which is twice the memory. |
| Log old keys, as old values are logged | An old window must also *find* an old key. That needs an index of the log, in memory or on disk, on the path of every lookup. |
| Let the job overwrite the key of a gone account, with no state in the engine | A roll-back would leave the new key behind, and a slow backup could copy one id in two slots. Either can then be found. |
| **Two steps: make the slot vacant, and overwrite it once it is vacant in every kept version** | A vacant slot's key means nothing, so no roll-back or copy needs the old one. |

The first three were rejected on paper. The vacant slots are bits in an ordinary table, so they are logged, rolled back, imaged and backed up by the code that was there. The only new thing in a journal is the list of keys that have taken slots.

- **Which slots are free is not stored.** A window for each slot would cost 8 bytes for every account. One for each 64 slots would starve a block that keeps losing keys. But a slot is free just if its bit is set now and in all old values since the oldest kept window, and one scan of those gives that.
- **A new key must have the old one's length.** Texts lie end to end, and are found by a list of their ends. Moving them would cost 4 bytes more for every account, and an allocator. Ids have few lengths, or a steady mix of them. The price is that a change of format leaves the old rows unused.
- **The index had no way to take out any row but the last.** An entry that had probed past the gap now moves up. A lookup that runs meanwhile could miss it, so one that misses checks a stamp, and looks again.
- **A standby may have forgotten fewer windows than the owner,** for instance while it writes an image. So each list of new keys says from which window on the keys are right, and a copy refuses earlier ones. An image stores that last, since keys may change while it is written.
- **A pass can be resumed from its saved changes.** In the first draft only `reuse` noted a new key, so the resumed pass would have logged its changes without them. That was found by reading, and has a test.

## The job: a new id is the old account coming back

[The plan](removal-by-heights-plan.md#freeing-rows) was to free a slot once no parent, hook, height, stored link or tombstone names it. That takes a rebuild, a purge of the link store, and a list of reused slots in every place that takes a higher slot for a newer account.

None of that is needed. An account could already go and come back in the same slot, with a new node. All that names accounts by address copes with that, and cannot tell whether the id is the same. So only what depends on the *id* needs care:

| What | How |
|---|---|
| Tags | They were kept by id already. |
| That an id was retracted | It moves to a set on disk. Each account that arrives is looked up there before any of its links can go. Ids that are retracted without an account went to a table in memory, and now go there too. |
| Being full, being staged, and an expiry or a retraction that is pending | The sweep leaves such a slot for later. |
| The forest that a rebuild is growing, which may still have the account | No sweep runs then. A rebuild waits for a sweep before it begins to join, or rebuilds in a row would starve it. |
| The window in which an account arrived, for `formed_window` | A set on disk has it for every account that comes to an old slot. It has it for the same id too, or the answer would depend on freeing. |
| The label of a history's part that is too large to count | It was read from the part's root, even if that account had left. The read now asks whether it has. |
| Texts of labels | Each forest notes those that it has used. The sweep after a rebuild removes the others. |

## What each step gained

One partition got 2,500 text ids in each window, with 1.5 links each to recent ids. Links expired after 40 windows, 10 were kept, and about 111,000 accounts existed. The counts are after three turnovers, of one run each.

| Step | Rows for each account | Other gain |
|---|---|---|
| 0.6.0, by arithmetic | 3.6, and growing | |
| Free only the slots that no ring leads to (a876336c) | 1.56 | |
| Free every gone account's slot, without waiting for a rebuild (cedd8177) | 1.33 | |
| Extra nodes without a key or an index (the same commit) | | 40 bytes each instead of 54, by arithmetic |
| Pack the rows of moved and gone accounts (e71c611c) | | 16 bytes less for each, in both forests, by arithmetic |
| A slot that a rebuild has left out needs no extra node (72dbac12) | 1.32 | 40,000 extra nodes instead of 50,000, and a rebuild in every 13 windows instead of 9. See below. |

Of the 0.33, 0.25 is `--keep` itself.

**Wrong guess: that ids needed a rebuild.** The first version freed only slots that no ring led to, since we feared the reads of empty nodes. Going through every use of an id found one such read, the label above. Its test failed before the fix as predicted.

**Wrong guess: that an extra node for each reused slot would do.** It costs 40 bytes, and an integer's row only 22. In the simulation, a cluster was filled with integer ids and emptied by an expiry. Its budget showed room, but it was full again after a twelfth as many ids.
With first nodes it took 28%. The rest there is the indexes of archives, which are large with the simulation's pages of 256 bytes. First nodes help only if a rebuild has passed since the slot was freed, because lists of sizes and counts of tags may still name any other.

**Wrong guess: one slice of a sweep in each window.** A small heap allows about 2,000 slots in a slice. A real node that had lost 1.7 million accounts was still full eight windows later, and would have needed about a hundred.
A sweep now asks for passes until it has ended (b7a3b037). The simulation's nodes had too much heap to show this.

## Figures

All are of one run on a machine that was shared with other work, and every answer that was checked was exact.

**The outside test** of the first paragraph ends with status 0. Its budget stayed between 92 and 129 MB of 203 from the 40th window to the 180th. With the first version it reached 185 MB.

**A full node gets its room back.** A node of 450 MB was filled until it refused writes, emptied by an expiry that forgets, and filled again with new ids.

| Ids | At first | Budget's need when full, and when empty | The second time |
|---|---|---|---|
| 69 bytes | 560,000 | 84 and 55 MB | 460,000 |
| integers | 1,700,000 | 88 and 55 MB | 1,100,000 |

**Steady churn misses the goal.** `scripts/churn --nodes 1 --minutes 5 --age 40 --keep 10 --every 4 --window 1 --rate 12000 --faults 0` has 300,000 ids of 17 bytes in two partitions. The budget needed 26 MB just before the first expiry, and about 75 MB after three turnovers: **2.9 times.**
Expiries were 3 to 25 s late then, so 330,000 to 460,000 accounts existed. Later they were 50 s late, with 620,000 accounts, and the need reached 96 MB. One partition's 39 MB after about three turnovers were:

| Part | MB |
|---|---|
| Rows, texts and index of about 290,000 slots | 12.4 |
| Extra nodes of both forests | 8.3 |
| Heights of both forests | 7.4 |
| The second forest's rows | 2.4 |
| Texts of labels | 1.5 |
| All else, mostly a page or two for each table and archive | 7 |

So most of the growth is what any cluster with removals needs, and not rows that wait. The last line does not grow with the graph, and dominates a test with few accounts in each partition.

A first run of this never rebuilt at all, and its extra nodes grew without bound. Every expiry was prepared in slices, and only a small repair could start a rebuild that tidies. The figures above are with that mended.

## Checks

- `ChurnTest` compares every read of every kept window with the oracle, while ids are retracted or forgotten, with caps, tags, texts, backlogs and prepared removals. It passed 150 seeds.
- `ChurnRunTest` does so under random faults, and `ReusedRowsTest` through failovers, restarts, lost copies, new nodes and a restore. Both count the slots that reads have shown with two ids.
  Of 48 seeds of the first, **seed 38 missed the limit on progress,** at about b7a3b037. It had passes of 128 bytes, a saved loop at every superstep, no standbys, and a node that died every 2 s. Windows were still being published, but fell behind the clock.
  It fails in the same way with sweeps turned off, so freeing is not the cause. Why a backlog with removals catches up so slowly there is open. That run ended there, so it does not vouch for all other seeds. Seeds 1 to 24 had passed earlier.
- `RemovedKeysTest` has the engine's part, with a standby that lags.
- A cluster of 0.6.0 had 10,000 retracted accounts and one id that was retracted unseen. After the upgrade it took 10,000 new ids, and both kinds of old id still went with their last link.

## What is left

- Only a removal starts a rebuild that tidies. So after a last large retraction, the accounts that take its rows keep their extra nodes.
- The idle forest keeps its heights and extra nodes. Tables cannot shrink.
- A lookup among the retracted ids reads a block of each run. That matters only once a partition has millions of them, and has not been measured at that size. A filter in memory would grow without bound, so the next step is to look up only accounts that lose their last link.
