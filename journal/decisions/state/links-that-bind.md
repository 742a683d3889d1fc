# Links that bind

**Problem.** On payment traffic, all links put all customers into one ring. [Kinds and caps](../../../docs/caps.md) keep some links out of the rings. Kinds are a filter. Caps are harder: whether a link binds depends on the rest of its window,
while the loop runs in early passes, shares a pass among windows, and cannot take a join back cheaply.

**Goals.** The rings equal an oracle's. Processor time is at most 1.3 times that without caps. An id takes at most 2 bytes. A placeholder with 3 million links in one window binds nobody and slows nobody.

## Where the answer lives

`store/Binding` alone says whether a stored link binds: by its kind, and by its first time against the windows from which its ends are full. The loop, repairs, rebuilds and reads all ask it.

| Option | Verdict |
|---|---|
| A flag in the link store | No. A retraction can move the first sighting, and each flag is at two ends in five copies. |
| Every partition knows all full ids | No. Nothing bounds their number, and `*=0` makes it every id. |
| Each end's owner knows of its own ids | **Chosen.** Whatever follows a link visits both owners anyway. |

The rules are stored in the job's state, so a backup carries them, and no read can judge by other rules than the loop did.

## Waiting for the close

An early pass cannot know whether a later link will make an id full. Joining at once and undoing it would turn every filling id into a repair. So a link that would join two rings through a capped id waits at the `Gate`.
It is still looked up and stored early, and dropped early if an end is full or both are in one ring. Only the joins are left for the close.

That took two additions to the engine. `Superstep.hasLastInput()` tells a pass that no more input will come. `Finish.awaitClose()` asks for such a pass even if there is no input left.
Windows share a pass only if they all have their last input. Each id's window of filling is then worked out from the windows of its neighbours.

## Counting neighbours in half a byte

A set of neighbours for each id would cost more than the forest. The link store has them already, but a read costs far more than a link. So each id has an upper bound, in the bits of the largest cap plus one.
A sighting raises it. Only when it would pass the cap does the `Census` read the store, and set the bound to the true count. Retractions need not lower it, and neither does a shared pass that is cut short: it stays a bound.

A partition tells an owner of at most cap + 1 distinct neighbours of a busy id. So a placeholder's owner hears a few rows from each partition, however many links there are.

## With retractions

- **A full id ends only when it is unseen at a window's close.** A retraction and a new link in one window leave it full. Such a window shares no pass, since a later window's lookup could not tell that the id starts afresh.
- **A rebuild must not join a link whose window is unsettled.** Its arrears wait for the close, and its scan starts one window later than without caps.
- **An account whose links all fail to bind still exists.** Repairs and rebuilds used to take "no link left to follow" for "gone", and now tell the two apart.

## Results

[Performance](../../../docs/performance.md#caps) has the figures, most of which are from a busy machine.

| Goal | Outcome |
|---|---|
| The oracle's rings | Met, by `components` and by three nodes. In windows of a minute the largest ring has 4,525 accounts, of which 947 are customers: 0.09% of those. |
| 1.3 times the processor time | Met on the generator's payments, at 1.18 and 1.26. **Missed, at 1.48, where all payments come five times.** In a profile of that, the census took a sixth of all samples, nearly all in reads of the store. |
| 2 bytes an id | Met by the layout: 15 ids share 8 bytes with caps up to 14, and 4 do with a cap of 10,000. Caps of 10 added 5 MB to the fullest node's need, with 5.3 million accounts. |
| The placeholder | It bound nobody, and took 6 supersteps where joining it takes 28. |

`components` gains less from being local. With caps it needs real windows and a link store, and took 136 s in windows of a day and 193 s in those of a minute, against 71 s.

## Tests

Three oracles share no code with the job: `BindingOracle` for `MixedRunTest` and `CapsTest`, `BindingModel` in the simulation, and `Bindings` in the checker. The payments were checked by a fourth, in NumPy and SciPy.

| Run | Outcome |
|---|---|
| `MixedRunTest`, 500 seeds with caps, retractions, shared passes and lost heaps | Two found [a fault in comparing forests](../../bugs/state/a-search-climbed-into-an-ended-ring.md). |
| The same, 92 seeds, once histories were checked for their `formed_window` | Seed 58 failed that check, for [a reason that has nothing to do with caps](../../bugs/reads/formed-window-of-a-returning-account.md). |
| `scripts/simulate --caps 1 500` | No wrong answer. Seeds 16 and 163 miss `MAKES_PROGRESS`. |
| `check local mixed --retract --bind-kinds ,card,device --cap card:=4 --cap '*=12' --restore-onto 3` | Passed: 13 faults, 6 million links, 22 retractions, about 70,000 full ids and 10,636 reads. |
| The same with `--cap '*=3'` alone, expiry and no restore | Passed: 5 faults, 1.6 million links and 7,419 reads. The machine was overloaded, and the median lag was a minute. |

Both failing seeds of the simulation have passes of 128 bytes, windows of 100 ms and a saved loop after every superstep, which is [a known way](../testing/stalls-tried-again.md#the-simulation) to run fewer windows than close. Seed 16 fails with the rules off too. `CappedRunTest` stops at seed 12.

## What is left

- Repeats made ids be read from the store again and again. That [has since been mended](repeats-at-capped-ids.md).
- Removing a full hub reads all its links, though few of them bind.
- Each window that applies a retraction goes through the table of full ids.
