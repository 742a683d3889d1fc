# Leads that nobody has followed yet

From the testers of 0.3.0 and of the fixes for 0.4.0 (models). Each is read from the code unless it says "seen". Bugs that have been shown are in the README's known issues.

## Storage and changes of nodes

- Seen once: with all three disks of three empty, `blocked_by` says "Not enough non-faulty bookies available", and names no disk.
- The voters' catalog, and the totals of kept windows, are in no budget.

## Closing

- Seen: `NeverLateTest.aNewCoordinatorKnowsForHowLongANodeHasBeenGone` misses its bound on lag in rounds 2015, 2021 and 2022, perhaps by its own measuring.
  `aQueueWithPausesOutlastsAFailureInTheGrace` misses its bound by 0.3 s in half of all rounds.
- Seen once, on an overloaded machine: 51 s of lag after the coordinator was cut off.
- Seen: a file whose few rows all lie three minutes ahead still closes the present, even with `--keep-open`. `go-live` then refuses.
- A body that keeps the least rate and takes over 60 s gets a 408, which only the Java client retries.
- A control record of 0.3.0 lacks the time that has lasted, so two starts with a wrong clock during an upgrade may get past the guard.
- The checker still excuses calls of under a second within 0.5 s of the due time, and `FaultsIT` allows 1% of timely links to be late.
- After `go-live`, a starting node's status says `clock: manual`.

## Memory and jobs

- A standby unpacks a large record beside its node's own loop, under no guard. With few partitions that might end a node whose loop nearly fills the heap.
- Not tried on real nodes after the fixes: saved loops of 0.3.0, and windows of several passes under kills.

## Clients

- The Java client's hold never moves back, so on a full cluster a later batch for an earlier window is not held. With over 100 delayed clients, the rest get no hold.
- A reader that resumes a stream across a restore is not told that those windows are made again.
- `/v1/events` sends no first `id`, so a browser whose node dies before the first event resumes at the latest window.
- For jobs without passes, later input in scratch files counts against the room that is kept for the open window.
- One CSV row with text after a closing quote keeps its whole batch from taking a hold.
