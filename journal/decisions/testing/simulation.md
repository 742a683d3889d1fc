# Simulating the engine, and what that found

## Running blocking code deterministically

The engine is blocking code on fibers, and finds its current scope through a `ScopedValue`, so each fiber needs a thread
of its own. Real threads handing a baton around would cost a context switch for each turn, and a killed node's threads
could only be ended by unwinding them, which runs `finally` blocks that a crash never runs. I did not build or measure that.

I used virtual threads with a scheduler of our own, through a constructor that needs `--add-opens`. A turn is a method call
on the world's one thread. With `-Djdk.trackAllThreads=false` a thread that never gets another turn is garbage: 10,000
seeds run in a 3 GB heap. A seed costs 0.17 s of CPU for about 34 simulated seconds.

Worlds run side by side in one JVM, to share the compiled code. A virtual thread that meets a contended JVM-wide lock
yields and is woken by a foreign thread, which would let real time into the order. So a thread keeps its turn unless it
is waiting for a future.

Reads are compared with the model only at the end, because a published window may hold records whose verdict no client
has heard yet. Each attempt of a batch carries its own note, so two logged attempts show even when their times agree.

## Bugs found

The seeds are those of the code at that moment.

| Found by | Bug | Fix |
|---|---|---|
| Seed 99; 51 of the first 1,500 stalled | A member without partitions reads no cut. After a resume it waited at barrier 0, and the others at the cut's. | Only owners join the exchange. |
| Seeds 507 and 1244 | The rules for membership could together exclude every node, and the coordinator threw. | No plan is made then. |
| The fan-out scenario | With the smallest buffers each message was a parcel. Messages did spill, but the heap still grew by 93 MB, against a limit of 16 MB. | Outboxes hold at least 1 KiB for each partition. |
| Seed 6706, 1 in 10,000 | **A key got two verdicts.** With two of three voters heard and one clock 68 minutes slow, the lower median was the wrong clock. A verdict stamped then expired once the time was right again. | Each partition ages its keys by a monotonic clock that goes on from its last decision. |
| Reading on from that, then a scenario | A new coordinator announced its own clock as the cluster's until it had heard the voters. One slow clock got punctual records refused as future. | A directive carries the time only once a majority is heard. |
| Seed 9311, 1 in 10,000 | Nodes cut off with their coordinator acknowledged for up to 7 s: 3 s until it fell silent, and 4 s until they noticed. The data was safe. | Contact ends 4.5 s after the coordinator's last write. |
| Lasting faults | One full disk among five stopped all windows: each attempt failed on that node's scratch space. | Such a node gets no work while most have room. |

For the keys I first thought of a cluster-wide uptime kept by the coordinator. A node's view of it lags by any pause, and
it needs a field in the control record. The partition's own clock needs neither, and can only lose time.

## Not fixed at first: a slow node

With one node slowed for good, by up to 500 times, 11 of 3,000 seeds missed the 60 s limit on progress. Windows crept on,
or were held open for delayed input. Nothing evicts a slow member. I considered evicting by the delay of heartbeats, and
did not: heartbeats are built to be unaffected by slow steps and slow disks, so that would cure the simulated fault and
not the real one. For this fault alone I weakened the check, to one window within 10 minutes. That was wrong. The check is
back, and [the engine passes it](../cluster/slow-and-starved-nodes.md).

## Where my tests were wrong

- I expected no record to be late under pauses with a grace of 1 s. A request stuck in a paused node is sent again only when
  its client gives up, here after 3 s, and the cluster cannot know that. The scenario now uses the default 5 s, and its
  clients try the nodes in turn. Over 30 windows each with kills and with pauses, on 5 and on 9 nodes, the worst verdict
  took 3.4 s and the worst lag was 9.2 s. The 15 s limit was not touched. The original case is
  [back beside it](../cluster/slow-and-starved-nodes.md#requests-stuck-in-a-silent-node), with a fix in the engine.
- With 100 ms windows, no grace and clocks 150 ms fast, every punctual record is rightly late. The final check that input
  is accepted now sends a spread of times.

## Planted bugs

Each was planted alone in a copy of the engine, and run on the 200 seeds that CI runs.

| Planted bug | Failing seeds | Mostly as |
|---|---|---|
| Recovery drops a ledger's last entry | 144 | `ONE_KEY_ONE_VERDICT` |
| The latest window comes from the node's own view | 101 | `READS_NEVER_GO_BACK` |
| A key that is in flight is decided again | 72 | `ONE_KEY_ONE_VERDICT` |
| A window is sealed with appends in flight | 40 | `ACCEPTED_INPUT_IS_KEPT` |
| Survivors do not roll back | 35 | `RESULTS_ARE_EXACT` |
| A cut leaves out undelivered messages | 23 | `RESULTS_ARE_EXACT` |
| A commit does not wait for state to be synced | 4 | `RESULTS_ARE_EXACT` |
| A repeated frame is taken again | 3 | `RESULTS_ARE_EXACT` |
| The coordinator reads without a lease | 3 | `READS_NEVER_GO_BACK` |
| A refused write is taken for one's own, by version alone | 3 | `ONE_KEY_ONE_VERDICT` |
| A frame of another epoch is taken | 1 | `RESULTS_ARE_EXACT` |
| Broken links exclude nobody | 1 | `MAKES_PROGRESS` |
| A journal can be opened from an older epoch | 0, and 4 of the next 1,800 | `MAKES_PROGRESS` |
| Contact with the coordinator never ends | 0 of 2,000 | caught by a scenario written for it |
| Uncommitted changes are not overridden in the journal | 0 of 2,000 | caught by a scenario written for it |
| An owner answers before it has the asker's plan | 0 of 2,000 | caught later, by a scenario written for it |

The 200 seeds catch 12 of 16, two of them by a single seed. So run some thousands after any change to the engine.
