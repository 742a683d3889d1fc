# Propagation or contraction

The number that counts is the worst publish lag, so the question was which loop body has the better worst window.

## Method

Both jobs ran the `traffic` module's workloads (seed 1) in `LocalRunner`: 40 partitions, eight threads, parallel GC, huge
pages, no network and no log. Ten windows of 2.4 million links; the median of the last seven, and the worst in brackets.
The machine had 32 cores and a load of 28 to 47 from other work, so counts are solid and times are rough. CPU is thread
time inside the loop's calls, without `prepare` (0.4 s for contraction, 0.5 to 0.6 s for propagation). Wall time includes
`prepare`. "Busiest" is the most records and messages that a partition read, over the median.

| Traffic | Job | Supersteps | Messages, M | Busiest | CPU, s | Wall, s | Heap, B/account |
|---|---|---|---|---|---|---|---|
| payments | contraction | 22 (23) | 13.3 (13.3) | 1.01 | 2.5 (2.7) | 0.51 (0.63) | 40 |
| | propagation | 19 (27) | 17.7 (27.3) | 1.01 | 8.3 (16.5) | 1.8 (3.4) | 209 |
| hub | contraction | 22 (23) | 12.5 (12.6) | 1.01 | 2.5 (2.7) | 0.55 (0.73) | 42 |
| | propagation | 20 (24) | 17.4 (30.3) | 1.01 | 8.1 (19.4) | 1.7 (3.7) | 226 |
| bridge | contraction | 22 (23) | 13.3 (13.4) | 1.01 | 2.5 (2.6) | 0.43 (0.48) | 40 |
| | propagation | 19 (27) | 17.7 (23.8) | 1.01 | 8.1 (13.4) | 1.4 (2.6) | 200 |
| merge | contraction | 25 (26) | 18.2 (18.7) | 1.02 | 4.3 (4.7) | 0.75 (0.87) | 42 |
| | propagation | 26 (48) | 23.0 (54.6) | 1.01 | 11.8 (41.0) | 2.7 (9.9) | 250 |
| chain of 200,000, shuffled | contraction | 28 (29) | 1.6 (1.6) | 1.61 | 0.26 (0.41) | 0.06 (0.08) | |
| | propagation | cut off at 2,000 | | | | | |

Ascending and descending chains took contraction 29 supersteps, and 31 at worst. The two jobs gave the same count of
accounts in every workload.

The window with the bridge cost contraction what any other did: 22 supersteps and 13.3M messages. It cost propagation
24 and 23.8M. Alone in its window, a bridge takes contraction at most 9 supersteps and 13 messages, for stars of 100
and of 50,000 accounts alike.

The widest gap was in a giant that forms slowly: 100 windows of 100,000 uniformly random links over 10 million ids.

| Window | 9 | 39 | 48 | 51 | 54 | 59 | 99 |
|---|---|---|---|---|---|---|---|
| contraction, supersteps | 17 | 20 | 24 | 29 | 28 | 27 | 26 |
| propagation, supersteps | 13 | 39 | 521 | 481 | 221 | 61 | 21 |

## What we had guessed wrongly

We expected propagation to send fewer messages on easy windows. It sends more once placing the links is counted: a
question and an answer for each endpoint, and two list entries for each link. It does take about three fewer supersteps
on an easy window.

Propagation's lookup round exists for hubs. A hub can appear in one window, so the senders must know of it before they
send its links, or its owner receives them all. With that round and mirrors the busiest partition is at 1.01.

## Choice

Contraction. It takes a third of the CPU and a fifth of the heap, its worst large window costs about a tenth more than
its median, and only its state can explain a merge.
