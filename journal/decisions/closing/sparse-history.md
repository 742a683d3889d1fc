# What a waiting window costs

## Problem

A million links, one a minute, ran three nodes of 512 MB out of memory, and so did one request of 16 MiB with a link in each of
699,050 windows. Restarted nodes read the same input and died again.

Admission counted a window's rows and 100 bytes. But each window also had, in every partition with input for it, an array with
room for eight rows, entries in three trees, and a prepared loop with whatever the job allocates.

## Options

| Option | Against it |
|---|---|
| Count all of that, and push back | The single request would take some hundreds of MB on one node by itself. It would be refused for ever, and stored data would still not open. |
| Limit the windows of a request | It breaks requests that 0.2.0 documents, and does nothing for stored data. |
| Keep each batch whole, and search it for each window | A live batch with one link from a fast clock would stay in memory for eight more windows. |
| Split off a batch's first 64 windows, and keep the others in bundles of 64 | Chosen. Ordinary batches are handled as before. |

Only the last was built. A bundle is opened when it is among a partition's first 256 windows, the most that the coordinator runs at once.
It has one entry in the journal's index. Loops are prepared for the first 16 windows only, since their size is the job's
affair and cannot be counted. What is left of a window's cost is counted: 320 bytes, and 130 for each batch's part of it, both
estimated from the objects' sizes. Records of 0.2.0 are bundled as they are read.

## Measured

Three local nodes of 512 MB on a busy, shared machine. All nodes were killed and started again about 11 minutes in. The labels at
the end were compared with a union-find's.

| Input | Counted while waiting | Result |
|---|---|---|
| One request over 699,050 windows | 22 MB | Acknowledged in 1.1 s. Exact, after 21 minutes. |
| `ingest` of a million rows | 62 MB | Exact, after 29 minutes. Half way, each node had 54 MB of live heap. |

The time goes to the barriers of each window's loop, at 500 to 600 windows a second.

## How fast it can go

The aim is 20,000 windows a second, and we are a hundred times short of it. These figures are for `bench replay` on `soc-sign-bitcoinotc.csv` in one-minute
windows, on four cores of a busy machine. Five nodes of 1 GB took its first 8,000 rows, which make 7,105 windows, and the two builds ran in turn. The last window's labels were exact in every run.

| | Seconds | Windows a second |
|---|---|---|
| five nodes, `d7ed311` | 42, 41, 45 | 160 to 175 |
| five nodes, now | 55, 53, 58 | 122 to 135 |
| one node, now, all 31,467 windows, one run | 16 | 1,930 |

The profile of one of the five is flat: a quarter to a third is the compiler, as much is the network's threads, and the job is a few per cent. No one function explains the loss
against `d7ed311`; the compiler's share rose from 25% to 34%. A window of one link takes four or five barriers of 20 frames each, and needs the window before it, so the 50 µs that the aim allows
are less than one round trip. Tuning cannot reach it. One node would have to fetch the state that a whole batch of windows touches, run them alone, and hand the changes back. That is not built, and the
last row suggests that it would gain ten times, not a hundred.
