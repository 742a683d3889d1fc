# From the socket to the log: what a large batch costs, in each form

**The guess** was that copying, decoding and packing made up much of the 640 ns between a socket and three disks, since a prototype that logs the bytes as they came takes 90.

**It was wrong.** In one warm thread a binary link is decoded in 2 ns and packed in 13 to 19, to 17 bytes. Logging the body as it came would save those, and put 41% more bytes on three disks and
their lines, at about 3 ns a byte by the roofline. So it was not built.

The cost is for each request and each entry. A batch of 20,000 takes 3.6 ms on HTTP's threads, and 0.4 ms of that is writing its 32-byte reply. A node sees 24 batches in a window, so
that code is hardly compiled, and the loop empties the caches in between. An entry takes roughly 1.6 ms in the ledgers' client and 2.9 ms in its bookies, by an estimate of their number.

## Each change by itself

Decoding and packing are the best of 40 batches of 20,000 in one thread, in ns a link, from two runs.

| Change | Before | After |
|---|---|---|
| JSON lines are compared with the shape of an earlier line: integers | 372; 390 | 116; 113 |
| The same with UUIDs | 468; 611 | 141; 146 |
| The same with RFC 3339 times, a kind and two other fields | 852; 1,024 | 231; 246 |
| CSV is searched by words, into rows that are sized ahead: UUIDs | 188; 207 | 100; 104 |
| The same with integers, which gains nothing | 79; 81 | 71; 111 |
| Journals store a UUID in 16 bytes | 91 bytes a link, packed in 21 ns | 53 bytes, in 59 ns |
| The Java client finds a CSV batch's times without a pattern. That was a third of the time of `ingest`'s own code. | 710 | 57 |
| An input checkpoint is a record of its journal | 7 writes to the voters, by counting the steps | 1 |
| The deny-list's check rides on the coordinator's lease | 2 writes a second for each node that takes links | none, while that lease is renewed on time |
| A batch of one window is not handed to a compute thread to be split | The stage `input log` took 102 ns, beside 464 for hooking. | 35 beside 384, which includes the cheaper checkpoints and fibers |

**Shapes.** A second JSON parser would have to agree with the first on duplicate names, nesting and limits. A shape is the text between the values of a line that the real parser has accepted, so a
line with the same text and simple values is valid by construction. All else goes to the parser, which also words every refusal. Files use the same shapes, and were not timed.

**UUIDs** are shortened only in journals, which are read whole. Archives are read a row at a time, and would pay on each lookup. The two hashes of a link still take 16 of its 53 bytes.

**Checkpoints.** One that is stale now stays until its ledger goes, which adds a few percent to an input journal. The ledger is rolled before the checkpoint is written, or it would keep the very ledger
that it is to free. An append waits for ever on full disks, where creating a ledger failed, so a checkpoint may be finished by a later round of upkeep. It would otherwise hold the permit that other
partitions need to make room.

A fault test then failed on a later commit. A window with a few records in each of 200 ledgers could not be read between two kills, so reads now skip the ledgers between a window's records. Which
change had tipped it over was not found. 363 of that test's 366 kills were counted from a new segment and not from a copy, so a second test aims at copies alone.

**The deny-list.** Once a write is confirmed, its session sees all that came before it. The coordinator writes every 400 ms, so it can give a version of at most 500 ms ago by a plain read, and a node
uses its copy for that much less. Waiting for the next write would have delayed an idle node's first batch.

## The forms, side by side

One run each at `f7ba9ba7`, on four cores of a busy machine, without the link store, in ns a link. Two equal runs differ by 15% or more there.

| | All | HTTP | Ledgers and bookies | Messages |
|---|---:|---:|---:|---:|
| Binary integers | 4,168 | 183 | 530 | 589 |
| The same with `--shuffled` | 4,843 | 198 | 644 | 669 |
| The same with TLS | 5,542 | 269 | 807 | 912 |
| JSON lines with ids of 20 bytes, in windows of 1 million in place of 2.4 | 7,895 | 495 | 1,080 | 1,149 |
| CSV with UUIDs, likewise | 9,095 | 474 | 1,283 | 1,477 |

The form of the text no longer matters. What is left of the gap follows the bytes, and the smaller windows' fixed costs.

**TLS** adds a third. I suspected the high thresholds for optimising, since only optimised code uses the processor's AES instructions. But the first gigabyte through both ends takes 2.0 s with those, 1.7 s
without, and 1.5 s with the cipher's classes compiled early. Nothing was changed.

`windlass components` on 1.5 million rows spent a quarter to a third of its time compiling, and the same rows in no order cost a tenth more. The Java client's writer took 2.4 µs a link over its second million
UUID links, on crowded cores. Neither was changed.

## What is left

Socket to disk still takes about 750 ns here, with the state's entries, against the prototype's 90 on an idle machine.

- A quarter of the bookies' time is the kernel finding and clearing pages for its cache. Direct writes would save that, but need aligned records, and would block the bookie's one thread under the lock that fencing rests on.
- An entry passes six threads. An own protocol for appends would save perhaps 40% of its cost, and would have to replace BookKeeper's change of a failed bookie.
- Large bodies still go through Jetty's request, which is about half of HTTP's share.
