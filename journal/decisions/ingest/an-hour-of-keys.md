# An hour of idempotency keys

**Problem.** A key's verdict must hold for an hour. Release 0.2.0 kept all verdicts in a map in the heap, and wrote the whole
map into each input checkpoint. Five local nodes with `--memory 1g` took 8,000 one-link requests a second, with keys of 128
bytes, for 54 s. After 433,435 keys they answered every new batch, of any sender and size, with a 429, and would have for an hour.

The aim is 20,000 requests a second on five nodes: 72 million keys, or 1.9 million for each of 40 partitions with the slack
after the hour. A lost partition must take input again within tens of milliseconds, because a window waits for it.

What makes this hard is the *new* key. A repeat is rare and may cost a read. But before a partition decides any key, it must be
sure that none of the 1.9 million is the same, and so must a node that has owned it for a millisecond.

## Options

The times are for one partition of 1.9 million keys, on one core of a busy machine, without the read from the ledgers. The
second and third rows are probes of the table alone, filled to 80%.

| | Memory on a node, of 8 partitions | A new owner reads | and then computes for |
|---|---|---|---|
| A map in the heap, as before | 3.4 GB with UUIDs, 4.8 GB with 128 bytes | 163 or 338 MB | 650 to 800 ms |
| Entries of 40 bytes in pages, with a 128-bit digest for the key | 760 MB | 95 MB | nothing for an image, or 270 ms to rebuild |
| Entries of 8 bytes in pages, each a fingerprint and a position in the input journal | 152 MB | 19 MB | nothing for an image, or 100 to 260 ms |
| **Sorted runs attached to the journal, with a Bloom filter for each** | 38 MB | 4.75 MB | 1 to 5 ms |
| The same runs without filters | 1 to 2 MB | 15 blocks for every new key, for ever | |

- Digests do not fit a node of 1 GB, and have no place for a note, which can be 900 kB.
- Positions in the journal keep the raw links alive for an hour, whatever `--keep-links` says. And a table that changes needs
  deletion, and an image that is written again and again.
- Runs never change, expire whole, and are checked by BookKeeper like any ledger. Their cost is disk and merging. A verdict takes
  50 bytes and its key, and is written three times on its way through two merges.

**Choice.** Runs, as in a size-tiered LSM tree. A filter says only where a key cannot be, and is stored with its run. A verdict
always comes from a block in BookKeeper, compared by its whole key. With 20 bits for each key and 15 runs, a new key costs 0.5 µs,
and one in a thousand costs a read.

## Sizes

A partition moves its verdicts to a run when they take 512 kB of heap, which is about 2,000, and then writes a checkpoint. That
bounds the records that a restore reads for their keys. Without merging there would be 950 runs, all in one manifest. With runs
large enough to need no merging, the heap and the tail would be 16 times larger. So eight runs of a level become one, unless
that would span over a quarter of an hour, since a run lasts as long as its youngest key.

A merge goes through ranges of hashes. Equal ranges would do for honest keys, but the hash is no secret, so the ranges follow
the blocks' own first hashes.

## What a new owner waits for

The names of the runs are in the manifest, which the owner has read anyway. So the restore reads nothing of them, and the
partition can report its sealed windows and run its pass at once. Indexes and filters are read beside that, all runs at once.
Only a submission waits for them.

Two other ways were considered and not built. Asking each run's block until the filters are there costs 240 kB for a key, so twenty
waiting keys would read as much as all filters. A standby could hold the filters, for twice the memory. It would still have to read
the newest runs, and so make the same round trips.

## The limit

Any limit on the *number* of keys locks everyone out once it is reached, because room comes back only after an hour. So the limit
is on their *rate*: what the filters' share of the pages can sustain for an hour, with a minute's worth at once. A flood then
costs others nothing from the moment it ends.

While it lasts, a batch may reach further into the bucket the more links it has. The flood keeps the bucket at its own
threshold, and batches of twice its size never notice. Shares for each sender would be fairer between equals, but a cluster
without tokens has no names for senders, and behind a load balancer no addresses either. Senders of equal batches share the rate.

The rate alone does not bound memory. A key also stays while its window is unpublished, which may be days, and survivors inherit
filters. So a filter for which there is no room is left in its ledger, and that run costs a read for each new key.

## On a local cluster

Five nodes with `--memory 1g` and two cores each, on a machine with a load average of 40 to 110. Each request had one link and a
key of 128 bytes. No run lasted an hour.

| Run | Result |
|---|---|
| 3.06 million keys in 180 s, at 11,000 to 23,500 a second as the machine allowed, with a node killed | no 429 and no late link; 550 MB resident in each node |
| 1.80 million keys in 120 s, with a node killed | 300,828 repeats after their windows had closed, a tenth with another body, were all answered rightly |
| The new owners in those two runs | restored a partition's input in 83 to 286 ms, and read the filters of 22,000 to 64,000 keys in 23 to 246 ms |
| One node of `400m`, offered 3,000 a second | took them for 25 s, and then 859 a second against its limit of 862 |
| 150,000 keys taken by release 0.2.0 | all kept their verdicts after the upgrade |

The restore no longer grows with the keys, but it is above tens of milliseconds at this rate. It is the journal's last 1,000 or so
records, each an entry of its own. Putting several records in an entry is the next step.

**What I had not foreseen.** The first run's repeats began as the lost node's copies were being repaired, and all four nodes ran out
of direct memory. Repeats alone did not do that. Busy bookies made reads slow, slow reads went to a second bookie, and
BookKeeper's client never frees the answer that loses: its decoder takes one reference too many. Keys made reads frequent enough
to show it. `SurplusAnswers` frees them, and the second run above, with the same overlap, ran out of nothing.

It first wrapped the read's callback, through a proxy written into a private field of the client. An answer that came after the
read's time-out of 5 s never reached that callback, and still leaked. Doing without speculative reads would have left the same leak,
and made every read wait out a paused bookie. Now a handler behind the decoder drops the extra reference, which covers both cases.
The price is that the client runs on our own NIO thread, as it already did with TLS, and not on its epoll thread. We did not time that.
