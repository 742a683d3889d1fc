# A connection stayed slow after its link had healed

**How it showed.** Once, after a node's link had been narrowed to 500 kbit/s for 18 s and healed, a window's first superstep waited 30 s for a healthy node. No link was reported broken.

**Wrong guesses.** A half-received frame could hold the memory for all others, and the 30 s matched the keep-alive. But such a connection is closed within a second. A ledger that could not be written was
[another](../closing/future-behind-a-narrow-line.md), but a loop is not saved before its first barrier.

**Likely cause.** A line counts as only slow while any byte arrives, so something was trickling. That kernel's congestion control is BBR, which paces a connection by the rate that it has lately seen. We
tried it without Windlass. Some connections sent small messages through the same narrowing for 18 s. Three seconds after it had healed, each sent one large message.

| Slowest connection of each run | 500 kB | 2 MB, with more uneven traffic before |
|---|---|---|
| BBR | 1.7, 3.3 and 3.9 s | 0.1, 0.5, 1.5, 1.8 and 2.1 s |
| Reno | under 0.05 s, twice | under 0.05 s, twice |
| Cubic | | under 0.05 s |

That is the same kind of stall, but an eighth of its length. The 30 s were never seen again, so that this caused them is an inference.

**Fix.** Where BBR is the machine's default, the engine's connections ask for Reno, which every kernel allows. That change had been [tried and taken back](../../decisions/loop/the-time-of-a-superstep.md#what-failed) for another stall, which it did not
end. Reno gives way more on a line that loses packets steadily, which was not measured. The connections of ledgers and voters are the JDK's, which has no such option, so they keep the default.
