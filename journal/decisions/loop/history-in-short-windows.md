# History in short windows

## Problem

A fraud team loads 90 days of history into a cluster whose windows last a minute. The same 4.2 million links had taken 30 s and 1.5 GB in daily windows, but 217 s and 4.2 GB in one-minute windows.
That is 129,600 windows of 32 links each. They already [shared their loops](a-backlog-in-one-loop.md), 150 at a time.

We loaded such a file of synthetic payments with text ids into three nodes of 3 GiB, on eight cores that others were using too. Daily windows took 82 s of the nodes' processor time, and one-minute windows 854.

**We expected the job's own work for each window, and it was a tenth.** Over half went to the link store's runs. Each window left a run of two or three entries in each partition, for the owner and for the standby, which makes six million.
Merges were allowed only 128 inputs and ran behind, so thousands waited. Adding a run copied their list, and choosing a merge, counting bytes and spilling each went through it. Merging took 19%, and the collector 15%.

## Options

| Option | For it | Against it |
|---|---|---|
| Make the lists cheaper | It changes no format. | Six million runs would still be packed, logged, unpacked and merged. |
| Run a batch as one window | Nothing is left of the cost. | No window could be read as itself, and point-in-time lookups are why history is loaded. |
| Put all of a batch's values into its first or last window's run | It is the simplest. | The last window of a batch can be dropped and run again, which would lose or double values. |
| **One run for the windows that are committed together** | A read already leaves out what is later than its window, since merged runs need that. | A new flag in the journal, and a rule that nothing is rolled back to the middle of a run. |

We built the last. Each window logs only its latest time, and the last but one of the shared loop logs the run. A value's spans stay apart at the windows' ends, so a backup of any of them has its own last sightings.
Removals are never put off, because a merge up to a window must have all of that window's. A run ends at four blocks, which bounds the sort of one value that repeats without order.

## Each change by itself

The machine's other load changed from run to run, and with it the processor time of the same code, from 298 to 425 s. The sizes are exact.

| Change | The nodes' processor time | Disk of all nodes |
|---|---|---|
| Before | 854 s | 4,944 MB |
| One run for a shared loop (`e7fd2b7e`) | 298; 396; 425 s | 4,355 MB |
| A record of many small windows is deflated (`61d749ef`) | 5% more, by the profile | 2,946 MB |
| The next batch starts before the last one's commits move to pages (`79192f50`) | not separable from the noise | the same |
| Daily windows, for comparison | 82 s | 1,852 MB |

The third change came from a trace: a batch took 75 ms in its pass, and 50 ms passed before the next began. The coordinator wrote two or three pages of commits and its own record first. It now does that while the next batch runs.
**By itself that made batches smaller,** which `SharedLoopTest` caught with 51 loops where it allows 32. The nodes' reports still listed the windows that had just been committed, and the pause had hidden that. So they now list twice a batch's windows.

## Together, on an idle machine

0.6.0 and `8f48b561` ran in turn, three times each, with the nodes and `ingest` on the same eight cores. The second has all other changes up to then too, such as a running count of the cached pages' totals, which had been added up anew for each page.
All twelve loads gave the same counts of accounts and components. The labels were not compared here.

| | 0.6.0 | Now |
|---|---|---|
| One-minute windows: seconds until all is published | 144; 145; 136 | 97; 88; 89 |
| The nodes' processor time, s | 917; 925; 857 | 398; 355; 363 |
| Disk, MB | 4,925; 4,903; 4,886 | 2,958; 2,988; 2,942 |
| Daily windows: seconds | 20; 17; 18 | 18; 17; 18 |

So short windows cost five times as long as daily ones, where they cost eight times. **History still pays for them.** Half of the cores are now idle, since 864 batches follow one another at 100 ms each. Larger batches are the next step.

## A backlog of large windows

[Fifty machines](where-the-time-goes.md#at-the-limits) could not work off a backlog, since a batch ended at 50,000 links for each node, whatever its heap. That was three of their windows.
A batch may now have 400,000 for each (`380c1061`), and a node ends it sooner once the waiting input is a quarter of what one pass may take there. So the heap is bounded by bytes, which the count of links never did.
In the simulation, 40 windows that took four loops take one. **It has not run on fifty machines.**

That entry also blamed the solver's bound. We had misread the code: the bound already grows with the windows that share the loop. What stays true is that a window of over 393,000 links on up to 128 partitions is joined in rounds, and shares only its sync and commit.

## Not built

- **Larger batches.** A batch has 150 windows because each commit is reckoned with all of the job's aggregates, though it publishes about five. Going by the last commits would give 450, and by the trace 1.5 times the speed. It needs a way out if a job suddenly publishes more.
- **Entering only the parts that a window touches.** All 70 or so note each window, which is about 6% of the processor time. Doing it at first use would make a pass wait for running queries once for each part.
- **A record by columns,** with each part's name once. It would save the encoding as well as the disk, for far more code than deflating took.
