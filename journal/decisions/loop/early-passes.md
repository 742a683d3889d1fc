# Running the loop before the window closes

## Problem

The first rehearsal of the full-size run used 20 one-core machines, each with its full share: 10 million accounts and
120,000 links a window. The whole loop sat between the close and the publication, so lag followed the window's size.

| Window | Lag |
|---|---|
| ordinary, hub, bridge | 0.86 to 1.25 s |
| the first after the preload | 4.4 s |
| most links merge | 3.0 s |
| ten times the links | 6.6 s |

The profile was flat: table lookups, copies, the JIT compiler and the kernel. Tuning might have given a factor of two.
Meanwhile the cores were idle for most of the minute, and for all 5 s of the grace.

## Options

1. **Look accounts up while the window is open.** That is about a third of the loop. It needs access to carried state
   from `prepare`, and every answer must be checked again. Not built.
2. **Run the whole loop speculatively at the window's end**, and run it again if anything more arrives. No job has to
   change. It looks perfect in a benchmark without stragglers and gains nothing in real traffic, so it was rejected.
3. **Run the loop in passes**, each over the input that no earlier one had. The job must say that this gives the same
   result. Built.

## What it took

- No agreed cut of the input is needed. Each partition takes what it has, and the coordinator commits once the window is
  sealed and the passes have taken as many records as it holds.
- The undo log already allowed several entries for a row. Only "which rows did this window change" had to skip repeats.
- Contraction had assumed one run for each window in three places: the order of hooks, which paths depend on; a ring's
  growth; and stale entries in the ranking by growth. A ring's history may now name a ring that formed earlier in the same
  window.

## Result

The benchmark got a `--straggle` option first, so that the last pass could not be skipped. With it, on 200 machines and
2 billion accounts, the first run gave 0.97 s for the hub, 0.72 s for the bridge, 0.72 s for the merging window and 1.1 s
for the burst. What is left is about 22 nearly empty supersteps. Without stragglers, five nodes on one machine publish
about 20 ms after the close.

## What it does not help

- **Sending at full speed on the manual clock.** All cores are busy with ingest anyway. Lag was 0.66 s without passes and
  0.71 and 0.79 s with them, in single runs on one 8-core machine. We had expected a gain.
- **A failure just before the close.** All passes are dropped, and running them again took 3.3 of one failover's 11.6 s.
  Keeping them would need each partition's place in its input, and the job's memory of the window's start, in the journal.
  That was [built later](passes-that-stay-done.md).
