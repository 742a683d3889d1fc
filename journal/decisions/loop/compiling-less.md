# Compiling less

## Problem

Compiling was the largest stage of a link's cost: 550 to 700 ns of about 4,000, after 19 million links of warm-up. It falls with time, but each node pays it again at each start,
so it grows with the cluster.

We had blamed the libraries. `-XX:+PrintCompilation` showed that over half of the optimised code was the loop's. On one thread without a network, C2 took 17 s for 29 million links, and the
loop itself 36 s. Five nodes each do all of that compiling, for a fifth of the links. There were two causes:

- **Each method was compiled four to ten times.** A method that loops over a batch is called seldom. So each of its loops was compiled for entry in the middle, then the method itself, and all of that again after each
  branch that had not been seen before. Our own `Tier4MinInvocationThreshold=6000` made that worse.
- **Each time it took in 3 to 6 KB of bytecode,** since a read of a page goes through many small methods of `MemorySegment`.

## Options

The loop ran on one thread for 14 million links from a cold start. The four runs were side by side.

| Flags | C2, s | The loop, s |
|---|---|---|
| as before | 9.6 | 21.3 |
| `FreqInlineSize=100`, `InlineSmallCode=1000` | 5.3 | 20.0 |
| **those, whole methods after 10 calls, and single loops only after 2 million turns** | **2.8** | **20.2** |
| the same with 50 and 700 | 2.3 | 22.0 |

On five nodes with the link store, compiling fell from 705 to 338 ns a link, in one run each. The loop's stages took 847 and 874. Lookups of four ids took 215, 198 and 171 µs in three steps with less inlining, and 207, 199 and 157 with the usual. That one pair of runs does not exclude a cost of some percent.

## What did not help

The first three ran for 29 million links.

| Tried | Result |
|---|---|
| Never inlining the table's methods | C2 took 15.7 s in place of 17.8. |
| No traps for unseen branches | C2 took 17.0 s, and the loop 19% longer. |
| No escape analysis, peeling, unswitching or split ifs | C2 took a quarter less. Objects of `MemorySegment` rely on the first, so it was left. |
| Only C1, to see what profiling costs the code that is never optimised | Messages took 440 ns in place of 460, and bookies 284 in place of 322. The loop took over twice as long. |
| The ahead-of-time cache | Compiling took 461 ns in place of 460 to 560. It serves the start, and has no effect this late. |
| Huge pages for the JVM's class data, on two of five nodes in one run | Their network, fiber, bookie and HTTP threads took as long as the others'. |

So the seldom-run code of messages and ledgers is not slow for lack of optimising. It runs on cold caches after a wake-up, and only fewer messages help.
