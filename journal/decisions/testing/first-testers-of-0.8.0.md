# The first testers of 0.8.0

Seven testers ran the real programs, each for 25 to 50 minutes on four cores. All were models. Three had release 0.7.0 and no fix, and four read the fixes and tried to break them. Each find has its own file under `bugs/`, or a row in the known issues.

| Part | Finds | The worst |
|---|--:|---|
| The core, with a record | 3 | Retracted accounts outlived their last link. |
| Clients and connectors | 16 | Nested JSON values passed for empty ones, and dropped links. |
| The operator's tools | 5 | A backup that ran across an upgrade was mixed, and verified. |
| The fixes of ledgers and waits | 2 | A cluster of five waited for one node, since an idle ledger never got a notary again. |
| The fixes of removals | 4 | An upgraded cluster kept a forest that 0.7.0 had spoiled. |
| The fixes of clients and files | 9 | `--where 'segment = F'` took `N` for the same truth. |
| The fixes of restores and moves | 6 | The mending of 0.7.0's rings put off a replay's retractions. |

Many finds of the last four were caused by the fixes. Their mends have had no tester.

## The record

The first tester judged about 8 million links on 0.7.0, through some 60 kills, pauses, cuts and resets, with its own fuzzer and the two outside checks. No acknowledged link was lost. Both runs of the check with retractions missed its 60 s for `fully_replicated`, and the cause was not confirmed.

The check with retractions then ran once on the fixes, at `3c9c7884`, for four minutes with caps, expiry, forgetting and bulk. It had 647,000 links, 195 retractions, 100,000 reads and ten faults, and all 87 of its rules held.

## What the fixes cost

The two commits ran in turn, three times each, on a virtual machine of 32 cores that ran nothing else. All answers were exact.

    ./windlass bench whole --accounts 1000000 --hub 0 --cluster-option=--memory=2g --warm-up 10 --windows 20 --phases calm

| | `cf1c6cc0` | `746917bd` |
|---|---|---|
| Processor time for a link, µs | 294; 297; 287 | 312; 316; 304 |
| From acknowledgement until readable, p99, s | 1.10; 1.11; 1.06 | 1.64; 1.14; 1.07 |
| Acknowledgement, p99, ms | 55; 48; 46 | 106; 62; 57 |
| Retraction, median, s | 1.60; 2.59; 1.58 | 2.72; 1.62; 1.59 |

In the worst run the machine's cores waited for their host about twice as long as in the others. The 6% of processor time showed in every pair, and has not been profiled. The checks explain only 0.3%. The larger probes and the watch on calls to the disk are guesses. The runs are short, so they include the compiler's work.

## Changed tests

Second readers found the tests that the fixes changed as strict as before, apart from those that had asserted a bug. `BadDiskTest` no longer requires two of three nodes to seal without the third, which was the loss itself. The clients' tests no longer require a replay to end after 5 s of fresh links.

## Leads that nobody has run

- The heap that `Notes.forgetThrough` takes with many partitions, and `Arrears.noteJoined` with caps and a huge window.
- A failure inside a `Move`, a rebuild without room after three setbacks, and restoring a backup that 0.7.0 had spoiled beside other work.
- With a grid and expiry, rebuilds ran back to back. After an unrelated retraction, a path of over 10,000 links took 27 to 43 s, against 12 to 14 s in 0.7.0, under another load.
- `Readiness` may count a full disk with a stopped bookie as empty. `hasReconnected` fires only once in a spell without a leader. A newcomer that dies just after its admission may leave three voters without a majority.
- A letter that is tried twice, or across two restores, may count twice. A denial's rough date may stay if its node dies during the search.
- A certificate that expires during a restart's handover may still cost a minute.
- `export.json` has no checksum, and `nodes add` does not check the newcomer's memory.
- The Java client and `watch` learn the nodes only once. Python keeps retired nodes in its list, may deadlock in a forked child, and cannot shrink its batches after a proxy's 413.
- A Debezium update that changes the field of `--account` should leave the old account tagged.
- Seen once by hand: two columns `src_type` give `send_frame` an `AttributeError`. A folder `src=web` displaces the file's own `payer`. `watch --from` a future window prints earlier ones.

## The second fixes

Two more testers, both models, had half an hour for the later fixes of restores, Kafka, moves, tags and files. They found eight bugs, most of them fixes that were incomplete. Seven are mended, and those mends have had no tester.
[One is open](../../bugs/restores/old-tag-rows-after-a-backup.md), and no fix has been tried for it. The changes for [slow machines](../loop/slow-machines.md) have had no tester either.

They also read the existing tests that the fixes had changed.

| Test | Their verdict | Then |
|---|---|---|
| `WriterTest.aFailureCostsOnlyItsFailover` | Weaker: its client left out a paused node too. | It leaves out only a crashed one, whose limit fell from 500 to 100 ms. With other seeds, 4 of 40 cases miss the unchanged first limits, all with the coordinator as the victim. |
| `StutteringLookupsTest` | The seed no longer dealt other stops. | It does again. |
| `MendingTest`, `RestoredRetractionsTest`, `BrokerOutagesTest`, `ExportTest` | Each had lost a check. | Each has it back, the first in `SpoiledBackupIT`. |
| Four tests of Python | As strict, but they no longer cover the default unit. | That is the fix's stated cost. |

An outside check of `f9911255` with caps, expiry and forgetting held all of its 87 rules, for a million links, 239 retractions and 14 faults in 270 s.

Leads that nobody has run: over twenty dead nodes on real processes, `largest_ring` during a large load, Kafka with several brokers, and allowed ids in `run`, `lookup` and `ingest`.
