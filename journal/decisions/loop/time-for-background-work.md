# Time for background work

**Problem.** Repairs made windows late, although they are meant to use only spare time. With one-minute windows that was [up to 29 s](../../bugs/loop/background-work-held-closed-windows.md).
With one-second windows on slow hosts, a window's last pass had 10 to 19 supersteps where its links need 7. Beside a hub's removal, links were readable only after 11 s.

**Outcome** (`ca519bb9`). Background work runs in passes over an open window, and a close ends its time. `Grants` decides how much a pass gets, and `SpareClock` counts it down on each node.
A long window is now published within a second of its close on one machine. That was not run at full size. **Beside a hub, 24 machines met the goal of 5 s, and twelve busy ones missed it with 6.7 s.**

## What the traces said

Twelve nodes shared 16 cores, with 200,000 links and 1,000 removals a second. Four were stopped for 40% of the time, so a superstep took about 50 ms, however few messages it had.

| Supersteps between a close and the publication | Why |
|---|---|
| 7 | The links. |
| 8 before those, in every second window | The *hold*, in which a repair changes the forest. It must come before the window's first link. |
| 2 to 12 after them | The search, in the quarter of a window that every closed one gave. |
| Up to 10 of the pass before | An early pass with a hold and links had run past the close. |

The time after the close bought little. It ended the window too late for the next one to have a pass while it was open, so that window's hold came after its close too.

## The options

| Option | Why, or why not |
|---|---|
| Let the barrier carry a flag that the time is up | Not needed. Partitions vote to go on, so the pass ends once the last node has heard of the close. Only the first superstep needs the same number everywhere. |
| A closed window never gives time | Where links take most of each window, no window has an open pass, and a search would get only their 6 or 7 supersteps. Not built. |
| It gives time only if neither it nor the one before had any | Built first. See the simulation below. |
| **It gives time only if neither had a pass while it was open,** and it is under 1 s late | Chosen. The time is a quarter of the window, and at most 1 s. |

Four smaller rules came with it. **They were timed only together.**

- A closed window without spare time leaves the hold to a later one, until the repair is 3 s old. A large removal's move waits in the same way.
- A pass in or after the open time no longer lasts six supersteps for the job's sake.
- An ordinary search rests while windows are late. It could not have taken effect anyway.
- The clock subtracts the superstep that is beginning. Passes had run two supersteps over their time.

## One-minute windows

Three nodes had 6 million accounts, a grace of 0 s and a steady sender. They were kept to one core while 2.4 million links were retracted by their time, so that the work lasted for minutes. Each build ran once, at the same time, and answers were not checked.

| From the close to the publication, in three windows | |
|---|---|
| Before (`0ce566b0`) | 18.9; 0.07; 10.8 s |
| After | 0.24; 0.07; 0.06 s |

The second slice ended 133 s into the removal's first window before, and 132 s after. After the third window the removal reported 95% before and 66% after. The old build had worked 11 s longer by then, and we did not find out whether that explains it.

**Three runs before these showed nothing.** In two the work ended within one window. And with the default grace, early passes seem to have taken all input, so that the close needed no pass. The bug needs input that arrives until the close.

## One-second windows in the simulation

This is the set-up of `SlowSuperstepsTest`, with 60 windows and one seed. Each cell has the median lag, the lag that 90% stay under, and the mean number of windows until a removal shows. The last two columns also have the other changes since, such as early passes without input.

| A message takes | Before (`0ce566b0`) | Time in every second window | Time wherever open passes are missing |
|---|---|---|---|
| 15 ms | 236; 268 ms; 2.0 | 213; 237 ms; 2.0 | the same |
| 25 ms | 660; 842 ms; 2.7 | 365; 416 ms; 3.5 | the same |
| 30 ms | 806; 1,062 ms; 2.8 | 543; 664 ms; 3.5 | the same |
| 35 ms | 910; 1,212 ms; 2.9 | 780; 1,012 ms; **4.6** | 789; 976 ms; 3.6 |
| 40 ms | 1,189; 1,466 ms; 3.3 | 862; 1,191 ms; 4.3 | 907; 1,237 ms; 3.7 |
| 45 ms | 1,721; 1,987 ms; 3.7 | 1,138; 1,440 ms; 4.5 | 1,209; 1,471 ms; 4.1 |

**The wrong guess was that a cluster would stay stuck** without open passes, unless every second window went without time. But a pass whose search has ended does not use its time, and that is escape enough.
The first rule made removals wait over half as long again. The second costs them at most a third.

## Beside a hub

The twelve nodes above each lost 2 to 50% of their time, and a hub of 600,000 was retracted. Each row is one run with every answer exact, and all after the change had the first rule for closed windows.

| Build | Steal time | Readable p99: hub; the calm after it | The hub shows after | Removals' median in that calm | The move's passes |
|---|---|---|---|---|---|
| Before | 0.7% | 5.7; 1.8 s | 15.3 s | 3.5 s | 3.9 s |
| Before, again | 1.9% | 6.6; 1.7 s | 17.0 s | 3.1 s | 4.6 s |
| This change alone | 2.1% | 4.4; 1.5 s | 17.0 s | 3.9 s | 3.4 s |
| With early passes that take no input | 1.6% | 4.7; 1.8 s | 16.4 s | 4.9 s | 3.5 s |
| *Tried:* with a rehearsed move, and other changes of the loop | 2.6% | 3.3; 1.4 s | 18.9 s | 3.8 s | 2.5 s |
| Without that, and with slow nodes set aside (`1cbdd5c4`) | 0.4% | 3.0; 1.3 s | 13.7 s | 2.7 s | 2.4 s |
| *Tried:* the same with a rehearsed move | 0.5% | 3.3; 1.4 s | 13.0 s | 2.8 s | 2.8 s |

Most of this change's own gain is that the move begins 0.6 s before its window's close, where it began 0.4 s after it.

**The rehearsal failed.** A move runs [six times as fast the third time](../state/urgent-work-gets-overtime.md#the-move), so we had the nodes' ahead-of-time cache record one. The first run looked like a gain, but the only like-for-like pair showed none,
and the cache took 49 s to make in place of 41. It is the commit "Rehearse a large removal for the nodes' cache".

## What stands in the way

[Twelve busy machines](slow-machines.md) ran the first rule at the target's rates, once. Links alone took 600 to 800 ms of each second there.

1. **The move.** It began 0.4 s before the close and took 3.7 s. The next pass began 0.7 s later, the window's links took 0.7 s, and the four windows behind it 1.9 s. So links were readable after up to 7 s, with no search in any of those passes.
   Scheduling cannot get that under 5 s. The pieces would have to be [built beforehand and hidden](../state/preparing-a-large-removal.md#the-options).
2. **The hub took 39 s, where 0.7.0 took 25 s on other hosts.** Its search needs about 130 supersteps, and a late window now has 6 where it had 16. More overtime would make links later.
3. **Removals' median was 5.1 to 7.8 s, against 4.1 to 4.3 s,** which is more than the half that it may grow. That led to the second rule, which has not run on machines.
4. A close still waits for the running superstep, one more, and the sync of that pass's changes. At full size a superstep took up to 0.7 s. Nothing bounds them by time.

We also saw a large removal by time stand idle for 22 to 38 s of a minute. A repair that overtakes it keeps the repairs' one place until the next window begins, even if it has no links to remove.
