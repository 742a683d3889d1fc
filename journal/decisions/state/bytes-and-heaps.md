# Fewer bytes, and heaps that fit

This follows [what a window costs](../loop/cost-of-a-window.md). All runs are of five nodes on 8 cores of a 32-core AMD EPYC virtual
machine. Profiles are from a busy one, so only their shares mean anything.

## Resident memory was mostly garbage

An account took 39 bytes of heap and about 100 of resident memory. A collector's log showed why. G1 saw long pauses, because the
cores were shared, and grew one node's heap to 13 GB for under 4 million accounts. Old garbage then never reached the threshold for
marking, so each window touched fresh pages. Zeroing those was 7% of the CPU. Archives, which are mapped files, also counted as resident.

| Flags | Accounts | Resident, MiB |
|---|---|---|
| none | 27 million | 37,262 |
| a young generation of at most 192 MiB | 18 million | 24,305 |
| `GCTimeRatio=2`, 15% free, never shrinking | 88 million | 29,495 |
| **`GCTimeRatio=1`, 10 to 20% free, at least 768 MiB** | 88 million | 9,408, of which 1,711 are mapped files |

Each is one run on the busy machine. The last two had lags of 0.96 and 1.00 s. The serial collector was slower, at 1.69 s against 1.02
to 1.22. Only `windlass cluster` sets these flags, with a floor of 1 GiB, since a node with a machine to itself should fix its heap.
Tables outside the heap would have given an exact figure, but every memory limit is a share of the heap.

## Packing rows

A window wrote 58 MB of links and, by our count of its rows, about 100 MB of state, three times over, each to a journal and an entry
log. Most of that was the high bits of addresses, times and sizes. Rows are now stored by column, without the bits that do not vary.

| Design | Nanoseconds to size, write and read a value, on a busy machine |
|---|---|
| plain | 1 to 7 |
| `Long.compress` by the mask of varying bits | 15, but 100 under C1, where it is not an instruction |
| each half cut to its width, in whole bytes through a `ByteBuffer` | 8, but 57 in profiled code |
| **the same in bits, on arrays, with no call in the loop** | 11, and 18 in profiled code |

The one in whole bytes was landed first. The profile of a failover then showed unpacking at 6.5% of the CPU, because a restore runs cold code.

**Packing messages too was a loss.** Packing then took 3.9% of the CPU, and the network's threads took no less. So a record has to ask for it.

## The job

Reads of an account's row by address, for proposals, jumps and attaching, now load a whole batch before they branch. The look-ahead for
keys used to load the row in a key's first bucket, which is often another key's. It now follows the buckets first. Large loops were split
into small methods, since C2 had compiled one of them four times. These were measured only together with the rest.

Sending each link through its two owners, in place of asking both, was weighed on paper at about 5% of the CPU, and not built.

## Flags

Three runs each, alone on the machine, with the new loop and the first packing. Figures are medians of a run, in seconds.

| | Lag | First byte to published | CPU of a window |
|---|---|---|---|
| the previous commit, `8abf606` | 1.59, 0.78, 0.77 | 2.30, 1.30, 1.22 | 15.0, 8.8, 8.1 |
| no flags | 0.62, 0.66, 0.61 | 1.08, 1.11, 1.05 | 7.1, 7.3, 6.8 |
| `GCTimeRatio=2`, never shrinking | 0.67, 0.62, 0.57 | 1.11, 1.02, 0.93 | 7.6, 6.7, 6.1 |
| also starting at 768 MiB | 0.71, 0.62, 0.67 | 1.25, 1.06, 1.12 | 8.4, 7.0, 7.4 |
| also C2's call thresholds at 60,000 | 0.69, 0.60, 0.57 | 1.10, 1.05, 1.01 | 7.0, 6.5, 6.0 |

The 1.59 s was the first cluster on a fresh machine. The thresholds saved 7 to 18% of the CPU, and the compilers' share fell from 22% to 11%.
We had rejected them before, and now use them where nodes share cores.

## Wrong guesses

- **That changing ledgers loads the voters.** ZooKeeper took 7.0% of the CPU with ledgers of 16 MiB, and 6.8% with 256 MiB.
- **That applying changes is what makes a restore slow.** In the 6 s after a kill, with 24 million accounts, the survivors spent 39% of their
  CPU compiling and 3% in `VersionedTable.apply`, or 90 ns for each restored account. It was left alone.

## Figures

    taskset -c 0-7 ./windlass bench manual [--workload W] [--ids text]

Commit `e0a47fe`, alone on the machine and alternating with `8abf606`. Each cell has the runs' medians in seconds, and in brackets the
worst window. Every run was exact, and nothing was refused. The first of the old runs was the first cluster on a fresh machine.

| | Lag | First byte to published | Union-find | CPU | Acknowledgement p99, ms |
|---|---|---|---|---|---|
| `8abf606`, payments | 1.42, 0.80, 0.88 (1.64) | 1.96, 1.26, 1.32 (2.56) | 0.16, 0.16, 0.17 | 12.8, 7.8, 8.3 | 405, 263, 246 |
| payments | 0.55, 0.63, 0.64 (0.74) | 0.91, 1.03, 1.05 (1.24) | 0.15, 0.17, 0.17 | 5.9, 6.1, 6.3 | 193, 206, 216 |
| hub | 0.59 (0.73) | 1.03 (1.06) | 0.21 | 6.1 | 246 |
| bridge | 0.67 (0.89) | 1.01 (1.29) | 0.22 | 6.2 | 228 |
| text ids | 0.76 (0.84) | 1.70 (1.93) | 0.17 | 11.6 | 588 |

The aims were a lag of one union-find and a total of two. On payments we are at 3.7 and 6. Two would leave 2.7 s of CPU on 8 cores, and
a window takes 6, in a profile that is still flat.

With `--preload`, `--export-every 0` and `--cluster-option=--keep-links=1`, one run each:

| Accounts at the end | Resident, MiB | Mapped files besides, MiB | Lag | First byte to published |
|---|---|---|---|---|
| 21.0 million | 6,639 | 553 | 0.72 | 1.14 |
| 200.3 million | 12,949 | 3,208 | 0.78 | 1.12 |

A further account took 37 bytes, and 16 more of page cache. The heaps' floor flatters that, since the smaller run does not fill it. On a
machine with three times more work than cores, G1 still grew the heaps: the smaller run then took 10,781 MiB.
