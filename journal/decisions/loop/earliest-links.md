# Showing a pair's earliest link without keeping every link

This design was [replaced](the-links-that-joined.md). Windows that it published are still read as described here.

## Problem

With one-day windows, `ann,dev` at 09:00 and again at 18:00 in a second batch came back as "first joined at 18:00". A root is
hooked by whichever edge reaches it first, and the manual taught analysts to read "since when" from that link. The tests
asked only that a link had been accepted, and their times rose in the order of sending.

A history had a second fault. Its parts were the roots that a pass attached, and after an early pass such a root could stand
for a ring that no published window showed. The property test knew: it accepted a ring from the start of any pass.

A new test shuffles each window, repeats pairs either way round with other kinds and tied times, and compares with the links
sorted by time. All 113 of its cases failed.

## What makes it cheap

A pair in the forest joined two rings in some window, so it had no link before that window. Its earliest link is in the same
window, and nothing has to be remembered from one window to the next.

## Options

| Option | Verdict |
|---|---|
| Let the earliest edge win each hook. | Not enough. A later pass can bring an earlier time, and a partition's own union-find can drop the earliest copy as part of a cycle while another partition's copy becomes the hook. |
| Search the raw links when asked, and fold them before they expire. | A scan of 24 million links for each window on a path, and a second mechanism for afterwards. Not built. |
| Shuffle links by pair before the loop. | One more superstep in every pass, with whole text ids, and still no answer across passes. Not built. |
| Archive the earliest link of every pair that repeats. | Needs no message for hooks, but grows with links. Not built. |
| Hooks and links meet at the partition of the pair's key, in trailing messages. An earlier link is archived as a correction. | Built. |

Nothing waits for those messages, so no superstep is added. A link is left out only if its ends had one parent before the window.
A hook sends just a 64-bit key and its time. Two pairs that share a key keep the later time, which can only store a needless
correction, since a correction holds both addresses and readers compare them.

Corrections are an archive, sorted by window, pass and key, and found by binary search. A table would have been simpler to read,
but shuffled times correct a quarter of all hooks, and the heap is counted in bytes for each account. The engine refused any
change to a job's state, so it now lets a job gain an archive.

## A filter that did not pay

The first version sent a link only if both its accounts had been asked about more than once in the window, which took two bits
for each account and a second loop over the answers. We expected it to remove nine links in ten. On payments it removed about a
quarter, because new accounts arrive in small rings and name each other several times. Its bits cost what it saved, and it needed a
fallback for a restored loop, so it went.

| Payments, one pass | Messages, millions | CPU for each link, ns, best window of each of four runs |
|---|---|---|
| before | 12.4 | 425 to 458 |
| with the filter | 14.6 | 525 to 586 |
| without | 15.0 | 513 to 542 |

Sending only the edges that the loop drops would save about one million more messages. Every place that drops an edge would
have to report it, and one that forgot would give a wrong time in silence. Not built.

## Cost

`LocalRunner` on one thread, 40 partitions, eight windows of 2.4 million links. The figures are the thread's CPU time, as the median
of the last five windows in each of three runs. The machine was busy with other work, and each pair of runs ran side by side.

| | Before | After |
|---|---|---|
| Payments in five passes and one for stragglers, ns for each link | 493 to 577 | 555 to 598 |
| Payments in one pass | 455 to 572 | 562 to 591 |
| Most links merge, one run | 767 | 947 |
| Random links among 20,000 accounts that are long since joined | 54 to 67 | 91 to 120 |
| The last pass, of 24,000 stragglers: ms for all 40 partitions together | 10 to 13 | 14 |
| Its supersteps | 10 | 10 |

So the loop costs 10 to 20% more on payments, and 90 ns for each link is under 4% of one core at 400,000 links a second. A window that
has no stragglers runs no loop at its close, and pays nothing there. A window that runs in one pass pays all of it as lag. The cost
of the further messages on a real network was not measured.

With times in the order of sending, a window stored under 400 corrections. With random times it stored 309,000. A path of 20 links then
took 8.9 ms instead of 0.3, and 100 merges took 40 ms. Keeping 61 blocks for each request, and searching once for each pass instead
of twice, brought those to 4.6 and 8.6 ms.

## Parts

The groups of a root already say what each pass added to it. What was lost is its label at the start of the window, so a root
that grows in one pass and is attached in a later one now stores a second row, of how the window found it. The difference in size
says how many of its newest groups belong to that window, and a reader opens those as further parts.

The docs had also claimed that a history follows a part of more than half the size of any other. That holds for one pass only: small
rings that join in an early pass can together outrank the largest.

## What is not claimed

The forest is not the one that links sorted by time would give. That would mean replacing hooks when a later pass brings earlier
links of other pairs. So a path proves the window in which two accounts were first linked, and only an upper bound within it. The
manual's "in separate rings until 02:14:09" happened to be true of its sample, and was reworded. So was "the newest 250 merges": a
limit cuts the oldest window that it reaches arbitrarily, since sorting a giant's millions of parts for each read is too slow.

Windows that 0.2.0 published are not corrected, even while their raw links are kept. A job cannot read raw links or write to a published
window, and a migration that did both would serve for one retention period. A bit in each merge tells the two kinds apart, and replies
that show an old one say `"earliest": false`.
