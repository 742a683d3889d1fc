# Fewer hops for a batch

## Problem

[A request of 500 links](what-a-request-costs.md) cost about 4 ms of processor time, whatever was in it, and sharing syncs by a short timer had gained nothing. The goals are 4 µs for a link in
batches of 500 and 3 in batches of 10,000, with 150 bytes written and 90 kept.

**All four goals are missed.** A link in batches of 500 costs about a tenth less than before, and writes a sixth fewer bytes. Large batches were not measured again, and little of this touches them.
[The floors](#the-floors) of the present design lie above every goal.

## Method

    windlass bench whole --nodes 5 --accounts 2000000 --links 300000 --batch 500 --hub 0 --removals 0 --lookups 20 --cluster-option=--memory=2g --warm-up 50 --phases calm,kill

The nodes and the client had eight cores of a 32-core virtual machine whose other cores and whose disk were busy. A script read each thread's time and wake-ups from `/proc/PID/task/*/schedstat`, and the bytes from `/proc/PID/io`,
for 16 to 30 s after 50 or 60 s of warm-up. The nodes were still compiling, which is 1.4 to 2.3 µs of every total for batches of 500.

**These are single runs, and the times are weak evidence.** In one run even the loop's threads, which no change touches, took a third longer. Trust the counts. A comparison on a separate machine gave nothing, because its host withheld over a third of the processor time.

## Where a request's time went

| Threads, before | ns for a link, batches of 500 | Wake-ups a second | ns, batches of 10,000 |
|---|--:|--:|--:|
| Syncs | 1,700 | 13,000 | 280 |
| The bookie's connections | 1,620 | 4,850 | 400 |
| The ledgers' client | 1,040 | 2,870 | 260 |
| Fibers | 1,500 | 3,750 | 730 |
| Messages between nodes | 1,300 | 3,390 | 880 |
| HTTP | 1,240 | 2,770 | 200 |
| The loop, the link store and images | 2,960 | 1,800 | 2,750 |
| All, with compiling, collecting and the voters | 13,840 | 36,200 | 7,330 |

The profile has no hot spot, since every step runs with cold caches. Decoding one message of 12 KB takes some tens of microseconds, which a warm loop would do in a few.

## What each change gained

One build had a switch for each change, and each row has the changes above it. The runs came minutes apart, and every one that ended was exact. The first run of the last row was cut off by my time limit, before its answers were checked.
"A request's threads" are the first six groups above.

| | All, ns | A request's threads, ns | Of that, HTTP | Wake-ups a second | Bytes written | Acknowledgement p99, ms | With a kill: the same; readable p99, s |
|---|---|---|---|---|---|---|---|
| Before | 13,680; 13,500 | 8,040; 7,150 | 1,600; 1,540 | 31,800; 28,200 | 307; 354 | 94; 109 | 766; 1.8 |
| The store's two changes | 12,130 | 6,920 | 1,490 | 29,900 | 253 | 88 | not run |
| No thread for HTTP | 11,830 | 6,330 | 750 | 27,500 | 317 | 74 | not run |
| Straight to the owner | 11,890; 12,830 | 6,490; 7,180 | 700; 770 | 27,100; 27,700 | 256; 265 | 27, second run | 113; 2.0 |

The runs with 354 and 317 bytes also spent more on the link store, probably on a large merge. An earlier pair of 30 s showed the store's changes alone: its threads fell from 3,320 to 2,580 ns, all wake-ups from 36,200 to 30,900,
and the bytes from 325 to 273, with a p99 of 36 and 39 ms. The store's two changes were not timed apart.

**Sending to the owner shows no gain in the total.** The network's threads fell from about 1,050 to 880 ns, and woke half as often as in the first table, but other threads differed by more.
It is kept for what loopback cannot show: one round trip less in each acknowledgement, and one crossing less for each link. Neither was measured on a real network.

- **A lone entry is written once** (`123911f7`). At this rate nearly every entry reached its bookie alone, so its copy in the store's journal shared no sync. The choice is made after each burst, so entries of several ledgers still share one.
  Such an entry now has what large ones always had: no second copy, if it is damaged between a crash and the next start.
- **The receiving thread syncs,** in the same commit, while the mean of recent syncs is under 1 ms and no other is under way. That saves two wake-ups for each of a request's four syncs. If a quick disk stalls, that bookie's reads wait for the one sync.
- **No thread for a batch of up to 48 KiB** (`9e8d649f`). The JDK's client sends headers and body apart, so some batches still arrive in pieces and take the old way.
- **The client sends to the key's owner** (`62550eba`). A node lists only its own partitions, and no addresses, so a proxy cannot make the hint wrong, and a client learns all owners in one round of the nodes.
  The price is a second copy of the hash of keys, in the client. Both copies are tested against the same cases.
- `b001a28d` asks for the free disk space ten times a second and not for each entry, and parses each bookie's id once. Those were 81 and 14 ns in the profile.

No stored format changes, and no step of a recovery does. A start after a crash has less journal to replay.

## What lost

**Rounds of 50 ms** (`eb9dfe54`). Every node held small batches until the wall clock's next tick, before any of the changes above. Unlike the earlier rounds of 20 ms, this does share: the three groups of the ledgers' threads fell from 4,360 to 2,380 ns,
the whole from 13,840 to 11,320, and wake-ups from 36,200 to 21,700 a second. But the acknowledgements' p99 rose from 36 to 75 ms, and a sender that waits for each answer would get twenty batches a second.
A node cannot reliably tell such senders from others. A sender that can wait gains twice as much by sending larger batches.

**Fibers on the thread that wakes them** (`de3d4d88`). The threads of HTTP, the network and the ledgers' client ran a batch's fibers themselves while the fibers' own thread slept. That halved its wake-ups, to about 1,950 a second.
By the profile that is worth 3% at most, and the two runs were too noisy to show it. The first version could lose a fiber, if one went on elsewhere just as its carrier left it, and one run on starved cores did stop for good.
I mended that race without proving that it was the cause. A carrier could also wait for a lock behind a fiber that only it would run. So little gain is not worth such a rule.

**Cheaper syncs** were only timed, in a loop with 2 ms of sleep, on ext4 without a journal. These are two runs each, in µs of processor time for 9 KB, of which the sleep is 30.

| Append and `fsync` | Append and `fdatasync` | Overwrite and `fdatasync` | Overwrite with `O_DIRECT` and `O_DSYNC` |
|---|---|---|---|
| 220; 214 | 162; 193 | 120; 161 | 105; 120 |

A journal that is overwritten in place would so save at most 0.7 µs a link. It would bring back the second copy of each entry, and the simulated power cuts cannot model it.

## The floors

**Batches of 500.** With nothing shared, a request is ten messages through sockets: two of HTTP, six for the copies and two for the receipt. Each costs about 45 µs in the kernel here. Three syncs of 190 µs and one of 100 bring that to 1.1 ms,
or 2.2 µs for a link, with no Java code at all. The loop and the link store add 2.7. So 4 µs is out of reach on this machine unless requests wait for each other or the loop gets cheaper.

**Batches of 10,000.** The loop and the link store alone take 2.75 of the 3 µs. Most of the rest follows the number of passes and barriers, and not the requests. The voters take about 0.45 µs, all of it for windows and polls.

**Bytes.** This is one run with 10 million accounts and batches of 10,000, by the sizes of the files, which misses a little of the short-lived ones. `/proc` gave 299 written and 147 kept.

| For a link, all copies | Written | Kept |
|---|--:|--:|
| The raw link, three times | 50 | 50 |
| The state journals, mostly the link store's two ends | about 45 | about 45 |
| Those records again, in the stores' journals | 41 | 0 |
| The link store's runs and their merges, on owner and standby | 93 | 22 |
| Replaced last times, for backups of earlier windows | 25 | 25 |
| Images | 35 to 43 | 2 |

The first two rows are already over the goal for kept bytes, and the ids are random, so they do not compress. Only a link store that keeps less of a repeat can meet either goal.

## What to try next

| Step | At most |
|---|---|
| Keep a repeat's time at one end. To know a repeat takes a lookup, or else the other end must hold no times at all. | about 80 bytes written and 45 kept |
| Take a backup's last times from the raw links, which are kept for just as long, and drop the replaced times. | 25 bytes, written and kept |
| Give the link store's list of runs an image of its own, so that logged runs do not make the tables' image due. | 35 bytes written |
| Fewer passes for each window. Each one writes a state record and a run for every partition. | about 1.5 µs |
| Hand the one copy or receipt that stays on the writer's node over without a socket. | 0.3 µs |

## Wrong guesses

- I expected `fdatasync` and overwriting to remove most of a sync's cost. Half of it is the waiting thread's sleeps and the flush, which stay.
- I took the voters for part of a request's cost. Their threads take as long at 30 requests a second as at 600.
