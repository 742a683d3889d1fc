# The whole target's rates on twelve machines

## The question for many machines

The [last run](../loop/twelve-machines-with-heights.md) had 32,000 lookups a second by HTTP, no pause and no lost zone, and its hub took 56 s. Since then a hub's ends explore together, slices pause when a pass has no spare time, and lookups have their own connections.
On one machine a round trip takes a twentieth of what it takes between machines, and 32 cores cannot carry these rates. So only machines can tell: **do twelve eight-core machines hold a million links and 250,000 lookups a second with removals from anywhere, through a burst, a hub, a pause, a kill and a lost zone?**

## The first run

This is one run of `d60c0f14`. Twelve machines of eight cores and 32 GiB stood in three zones, without TLS, with `--window 1s --grace 0s --max-retry-wait 0s --clock manual --keep-links 30`. Four more each ran a share of this:

    windlass bench whole --accounts 320000000 --preload-links 24000000 --links 1000000 --lookups 250000 --pipelines 3 --hub 3000000 --giant random --giant-accounts 50000000 \
        --warm-up 60 --windows 30 --phases calm,burst,calm,hub,calm,pause,kill,zone,calm

The 368 million accounts took three quarters of the disks' budget. A node was paused for 10 s, another killed for 10 s, and a zone killed for 20 s. **All 287 million answers were exact,** and no link was late.

**The hosts were busy.** In the first three phases they took 1 to 39% of a machine's time, and 25% of the median one's, where the last run had 5%. That is about two fifths of the time that the median machine wanted. Loading took 414 s, where 0.6.0 took 146 s on other hosts.
I also built two minutes too early, and so the run lacks the second of the hub's two changes.

| Phase of 30 s | From acknowledged to readable, p99 | Removals' median | Lookups: median; p99 | Never sent | Bare round trip, p99 | Acknowledgements, p99 |
|---|---|---|---|---|---|---|
| Calm | 5.5 s | 6.5 s | 290 ms; 1.7 s | 0.5% | 33 ms | 0.24 s |
| A burst of 2.2 million | 6.9 s | 23 s | 400 ms; 2.0 s | 0.7% | 37 ms | 0.31 s |
| Calm | 6.5 s | 5.7 s | 180 ms; 1.4 s | 0 | 31 ms | 0.23 s |
| A hub of 3 million, which took 101 s | 10.2 s | 124 s | 250 ms; 1.6 s | 0 | 33 ms | 0.30 s |
| Calm | 11.3 s | 95 s | 390 ms; 2.4 s | 3% | 41 ms | 0.34 s |
| A pause | 18.6 s | 65 s | 600 ms; 3.2 s | 10% | 39 ms | 1.4 s |
| A kill | 16.0 s | 44 s | 250 ms; 1.6 s | 1% | 34 ms | 0.37 s |
| A zone | 15.8 s | 46 s | 460 ms; 4.2 s | 8% | 40 ms | 0.72 s |
| Calm | 15.5 s | 19 s | 310 ms; 2.3 s | 2% | 66 ms | 0.63 s |

Each cell is the worst of the four clients. So on such hosts twelve machines carry the rates, and miss every goal for delay. Still, 30 to 50% of most machines' time was idle.

- **Lookups waited for one thread.** Each node walked all its lookups on the thread that reads their messages. It used 186 to 197 s of processor time in about 300 s, or 28 µs for a lookup, so with the hosts' share it was full.
- **Windows waited at barriers.** In the first three phases a superstep took 48 ms. Of the time in passes, 16% was computing, 41% waiting for the last node and 33% messages under way. No node was last for more than a fifth of that wait, so taking work from slow machines cannot help much.
  Four machines were given fewer partitions, 57 s after the start.
- **Removals give way to late windows,** and windows were always late.
