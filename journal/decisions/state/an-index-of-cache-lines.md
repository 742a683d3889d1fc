# An index of cache lines

## Problem

Finding accounts and growing the index took 260 of the loop's 900 ns. The index is 60 to 85% full and was probed bucket by bucket. A new key passed up to 20 buckets, each a branch, and often reached a cache line that had not been loaded ahead.

## Choice

A line now holds 16 entries, with their high halves together. Four longs compare all of them without a branch, and only a full line leads on to the next. A batch guesses every slot, loads those rows, and lists the wrong guesses, all without branches. Only those,
about a quarter, are probed for one by one. The entries, the load and the growth are as before, so a row takes the same memory.

The figures are of the loop alone, with a standby, at 11 to 17 million accounts in 40 partitions.

| | Index, ns a link |
|---|---|
| Before | 257 |
| Lines, with each long read through its page | 195, in a run of its own |
| Lines, with the page found once for each | 186 |

On five nodes the three stages of the index fell from 339 to 210.

**A wrong guess.** We expected 100, since we took the index to be bound by memory. But a miss costs only 7 to 9 ns when 256 overlap, so the two ends of a link wait 30 to 35 ns for their lines and rows. The rest is instructions, on cores that other tenants share.

**What is left.** Growth takes 60 ns, on both copies together: each row enters 3.5 times. Doubling would halve that, for two more bytes an account. The Vector API would compare a line in one instruction, but is still an incubator module, which prints a warning at every start.
