# Lukewarm code

Partly superseded: nodes now [start with the low thresholds](../project/deleting-what-costs-users-nothing.md#compiling), and `JvmFlags` is gone.

## Problem

Outside the loop the profile was flat: no method had 2%, and yet a request took 2.9 ms on HTTP's threads alone. [An earlier trial](../loop/compiling-less.md#what-did-not-help) with only the quick compiler had led us to
believe that optimising such code would not help. That was wrong: it had compared two kinds of unoptimised code.

`bench cpu` now notes the kind of each frame. After 24 million links, 4% of all samples ended in the interpreter, and 17% in code that was still counting its branches. Such code is large, and
each call also touches its counters, so after a wake-up it misses the caches far more often. A node sees 24 requests in a window, and our threshold for optimising was 60,000 calls.

## Options

Five nodes had eight cores beside two other such clusters, without the link store, with 24 million links of warm-up and 14 million measured. Each row is three runs, in ns a link.
In the first run of the rows with a star, the machine's memory was fresh, which cost the bookies up to 280 ns more.

| | All | Compiling | HTTP | Messages | Coordination | First byte to published, s |
|---|---|---|---|---|---|---|
| As before * | 3,933; 3,297; 3,154 | 231 to 255 | 155 to 175 | 429 to 483 | 232 to 321 | 1.33; 1.11; 1.12 |
| Compile after 30 calls in place of 200 | 2,724; 2,999; 2,840 | 163 to 180 | 108 to 115 | 378 to 416 | 186 to 212 | 1.01; 0.95; 1.10 |
| That, and optimise after 1,000 * | 3,423; 2,851; 2,782 | 600 to 702 | 88 to 94 | 260 to 278 | 136 to 186 | 1.19; 1.13; 1.08 |
| The serial collector | 2,576; 2,976; 2,976 | 202 to 221 | 132 to 152 | 367 to 417 | 205 to 234 | 1.19; 1.14; 1.15 |
| 0.4.0's ahead-of-time cache * | 4,346; 4,224; 3,922 | 233 to 250 | 182 to 197 | 466 to 496 | 279 to 298 | 1.31; 1.25; 1.30 |
| A cache that one node had trained on 13 million links | 3,187; 2,916; 3,334 | 156 to 175 | 99 to 117 | 373 to 445 | 210 to 270 | 1.10; 1.10; 1.13 |

So optimised code takes over a quarter off all that is not compiling, and the compiling is paid once. In a second round, thresholds of 2,000 and 6,000 left the same cost beside the loop's, and compiled for
570 to 800 and 380 to 420 ns. Those two did not run under equal load, so only their shares compare.

**But low thresholds make a start dearer.** One node's start took 1.33 times its time without the compilers before, 1.55 with the first change, and 1.66 and 1.82 with 6,000 and 2,000.

| Tried against that | Result |
|---|---|
| Thresholds 16 times as high for the packages that load and make classes | Those last two figures have it already. |
| Thresholds that rise sooner with the compilers' queues | 1.78 |
| Low thresholds only for large nodes | Not built. Their starts are the ones that users wait for. |
| **Lower them once the node serves and has used two more seconds** | 1.39, and 1.34 once the interpreter looked at its thresholds after every 32 calls in place of 16 |

## Choice

The last, with 30 and 6,000. The JVM has no call for those flags, so `JvmFlags` finds them by the tables that HotSpot exports for debuggers. It writes only over the value that we set ourselves, and a JVM
without the tables keeps the thresholds of the start. A test compares the result with what the JVM reports. Nodes under 1 GiB are left alone, since their room for code is small.

A run that measures only a node's first minute sees the compiling and little of its gain.

## What a cache can and cannot do

**Cold code is about a third of a young node's processor time,** by the third row: the work without compiling is 2,180 ns there, against 3,200 with it before. Time from first byte to published follows that, so fully optimised
code would leave four to five times the union-find. The goal of 1.2 needs under 750 ns a link.

JDK 25's cache holds profiles and no code, so the compiling remains. Even the well trained one did not shorten that time.

**0.4.0's cache made a node a quarter slower** under load, which nobody had measured: the index's probes took 376 to 425 ns in place of 175. Its rehearsal was tiny and had the JVM's usual thresholds, so we suppose that the
nodes optimised by its profiles. With the new rehearsal, which has the nodes' flags, one run with the cache cost 3,217 ns and one without 3,228. Smaller `ProfileDelayFactor`s gave 3,220.

## The collector

| Tried | Result |
|---|---|
| The serial collector | Collecting takes 102 to 114 ns in place of 143 to 162. Not chosen: a full collection of a large heap would stop every node's superstep. |
| A larger least young generation, no concurrent refinement and compact headers | No change |
| Promoting after one collection | No change in the share of collecting. Chosen, since the mean pause fell from 22 to 14 ms on two-core machines under live load. |
| Survivor regions four times as large, and promoting after three collections | Half as much is promoted, and collecting takes 56 and 100 ns in place of 95 and 108. The whole did not change. |
| One collecting thread | No change |
| A heap of 1,400 MiB in place of 730 | 29 to 59 ns in place of about 180 on eight cores, and no gain in one run on four. Not chosen: it would take over a quarter of the room for accounts. |
