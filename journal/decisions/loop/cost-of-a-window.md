# What a window costs on one machine

All timings are of five nodes pinned to 8 cores of a 32-core AMD EPYC virtual machine, unless they say otherwise.
Profiles are from async-profiler on a busy machine, so only their shares mean anything.

## Nearly empty supersteps

`soc-sign-bitcoinotc.csv` in one-minute windows has 31,467 windows with input, most of one link. It had to take 2 minutes.
On a busy machine it took about 10 ms a window, and the same windows took 2.4 s in all in `LocalRunner`. In the profile
the job's code was 2% of the CPU, and waking and parking threads was over 16%.

| Design | The file, one run each, with other clusters on the other cores |
|---|---|
| Every frame is a call: an acknowledgement, a fiber and timers at the sender, a fiber at the receiver. | not timed on this machine |
| The next barrier acknowledges a small frame, and the network's thread takes frames in if the turn is free. | 18,453 windows in 110 s |
| Also, the loop's fiber has a platform thread, and runs one lane of each superstep itself. | all 31,467 in 98 s |

The first of the two runs lost more time to the host, so the last step's gain may be smaller than it looks.

**Who notices a lost frame.** The receiver could ask for it, but that needs a new message, and a sender that has ended its
batch must still answer. We let the sender repeat an unproven frame after 250 ms as an ordinary call, which also keeps
the detection of broken links as it was. The price is one repeat of each batch's last frames. With the repeats removed,
5 of 200 simulated seeds fail, so the simulation does cover them.

**Not running light supersteps inside the turn.** That would save the same two hand-offs, but a query can hold a
partition's monitor for long, and a step with few messages can be slow. Either would delay heartbeats. So the fiber gives
up its turn and computes on its own thread. It does not wait for helpers that have not started, so nothing has to guess
whether a superstep is light.

Fewer supersteps for a tiny window were not tried. On paper, skipping the trace when nothing is hooked saves one of nine.

## Full windows

A payments window of 2.4 million links takes 7 s of CPU, and so most of its 1.1 s on 8 cores. The profile of the
middle windows is flat:

| Threads | Share |
|---|---|
| compilers, of which four fifths C2 | 28% |
| the job, of which the largest parts are table inserts (6%) and growing arrays (4%) | 25% |
| BookKeeper's client and bookies | 15% |
| the collector | 8% |
| fibers and other virtual threads | 7% |
| network | 7% |
| HTTP | 3% |

Another 2.6% within the job is charged to the lambda in `Turn.inbox`, from every loop that reads an inbox. We take it for
those loops' own time, wrongly attributed, but did not prove it.

One node's log showed two or three passes in a window. A large one spent 0.15 to 0.45 s in the loop, about 0.02 s in the
finish, and 0.04 to 0.24 s syncing its changes.

### Tried, and not kept

Each row is one run beside its own control. Figures are median seconds from the first byte to published, and of lag.

| Change | With | Control |
|---|---|---|
| `-XX:MaxHeapFreeRatio=100` | 1.72, 1.09 | 1.88, 1.14 |
| the same, in another run | 3.14, 2.05 | 2.99, 2.03 |
| a pre-touched heap of 3 GiB, against a young generation of 128 MiB | 1.95, 1.25 | 2.06, 1.27 |
| the parallel collector | 1.75, 1.05 | 1.63, 0.97 |
| regions of 32 MiB | 1.56, 0.97 | 1.63, 0.97 |
| C1 only | 1.92, 1.30 | 1.72, 1.09 |
| less inlining | 1.69, 0.98 | 1.69, 1.00 |
| C2 only for the data path | 2.34, 1.36 | 2.33, 1.34 |
| no uncommon traps | 2.33, 1.10 | 2.33, 1.34 |
| C2's call thresholds about ten times higher, and a heap that never shrinks (alone on the machine) | 1.05, 0.71 | 1.07, 0.70 |
| no early passes | 2.33, 1.53 | 2.21, 1.42 |
| passes from 150,000 links | 2.02, 1.20 | 2.21, 1.42 |
| passes from 1,250,000 links | 2.15, 1.34 | 2.21, 1.42 |
| the next pass does not wait for an early pass's sync (alone on the machine) | 1.04, 0.65 | 1.05, 0.71 |

None is beyond the noise: the same build gave 1.07 s and, five minutes later, 2.25 s when the host was short of CPU. Most
rows were also run four clusters at a time, which was a mistake, because they share one disk. The first clusters on a
fresh machine were always slower, and we had wrongly expected heap flags to cure that.

Higher thresholds did save 6% or more of the CPU in all four comparisons, but no time in the quiet one, and a lightly
loaded node would stay longer in slow, profiled code. Overlapping the sync would need one more state in the commit
protocol, for 0.06 s. An AOT cache and fewer copies of a batch were not tried. No single copy is over 0.5% of the CPU.

## Figures

    taskset -c 0-7 ./windlass bench manual [--workload W] [--ids text] [--peer peers/flink]

Commit `becabcb`, three runs, alone on the machine. Each cell has the runs' medians in seconds, and in brackets the worst
window of all. Every run was exact, and nothing was refused.

| | Publish lag | First byte to published | Union-find | Flink | Acknowledgement p99, ms |
|---|---|---|---|---|---|
| baseline `77d8d65`, payments | 2.40, 1.60, 1.85 (4.57) | 2.74, 1.96, 2.20 (5.21) | 0.14, 0.15, 0.16 | | 424, 180, 217 |
| payments | 0.76, 0.65, 0.86 (0.98) | 1.10, 1.05, 1.32 (1.41) | 0.14, 0.14, 0.15 | 1.96, 1.98, 2.25 | 235, 204, 244 |
| hub | 0.81, 0.69, 0.79 (0.96) | 1.28, 1.08, 1.20 (1.39) | 0.16, 0.14, 0.14 | 2.22 | 207, 231, 224 |
| bridge | 0.71, 0.85, 0.84 (1.63) | 1.19, 1.29, 1.32 (2.08) | 0.15, 0.15, 0.19 | 2.18 | 244, 213, 246 |
| text ids | 0.99, 0.93, 1.05 (1.29) | 1.95, 1.83, 2.04 (2.17) | 0.18, 0.17, 0.15 | | 409, 357, 417 |

The aims were a lag of one union-find and a total of two. We are at about five and eight. Two would be 2.3 s of CPU on all
8 cores, and the job's own code takes about that.

With `--preload`, two runs, and the heaps measured after a full collection:

| Accounts at the end | Heap of all nodes, MiB | Resident, MiB | Publish lag | First byte to published |
|---|---|---|---|---|
| 30.9 million | 1,646, 1,603 | 27,084, 13,815 | 1.21, 0.75 | 1.86, 1.17 |
| 210.3 million | 8,254, 8,263 | 43,409, 32,114 | 1.61, 0.64 | 2.07, 0.95 |

A further account costs 39 bytes of heap. The resident sets, which include free heap, grew by 95 and 107 bytes for each.
The larger run took 58 GiB more disk than the smaller.
