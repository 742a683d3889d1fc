# The traffic model, the answer check and the peers

All times here were taken on 8 cores of a shared 32-core virtual machine that was busy with other builds. Each is one run.

## The problem

A run at full size has 2 billion accounts and 24 million links a window, sent from several machines. Nobody can keep a
copy of those links, and a checker on another machine must still know every right answer.

## Traffic is a function, not a stream

A generator with state, such as preferential attachment over the links so far, cannot be split among senders. So link `i`
of window `w` is computed from the seed alone, and everything that looks like memory is a hash of the account's number:

- Rings are aligned blocks of 2 to 16 accounts, so a ring partner is one XOR away.
- An account has only two partners and two merchants. That is where repeats come from.
- A shopper's merchant is log-uniform among the shoppers much older than it, which gives a few very busy ones.
- Only every other block shops. The giant then grows with the graph, and never swallows the small rings.
- A bridge needs two giants that nothing else has joined. Accounts are split into regions, one more than there are
  bridges, and every other link stays in one region, a hub's too.

Ten windows of 2.4 million links gave 11,326,299 accounts (payments), 11,166,989 (hub) and 11,325,230 (bridge).

The traffic began as part of the benchmark and became a module of its own. The demo and the jobs' tests need it before
the server is built, and the benchmark's tests need the server, which would have been a cycle.

## The check judges afterwards

The plan was a union-find that follows the run. It would have competed for the cores being timed, and could not have
judged an analyst's answer about a window that it had already passed. Instead a run collects claims, and one pass judges
them in window order. Answers when new, history, analysts and peers then all go through the same few lines. The price is
that a wrong answer is reported at the end of the run and not at once.

Ids are an invertible scramble of a dense index, so the check needs no hash table. The root with the smaller id survives,
so no label is stored, and for scattered ids that is linking at random, which keeps trees shallow. One long for each
account holds its parent or its size. A preload of 2 billion accounts, 15 windows of 24 million links and one checksum
(2,156,109,444 accounts) took 306 s and 16.9 GiB. We had guessed under a minute, since a preload is nearly sequential. In
a profile at 250 million accounts, walking to roots was the largest part, at 42% of the samples.

Text ids are the 64-bit id in fixed-width hexadecimal, offset so that they sort the same way. One check serves both.

## Making the peers fast

A slow peer flatters us, so both were tuned. Seconds for a window of payments, over windows 4 to 10:

| One-thread union-find | Seconds |
|---|---|
| one link at a time | 0.46 to 0.53 |
| blocks of 128 links, loading every slot and then every parent before any union | 0.27 to 0.33 |
| the same without huge pages | 0.27 to 0.36 |

Huge pages made little difference on this machine, against our expectation. They stay on.

Flink keeps no state between batch jobs, and we did not want to charge it for reading the whole graph into each. So the
labels stay in hash maps beside it and Flink runs only the iteration. Windows 4 to 6 of payments; the first took about 11 s:

| Flink 1.20.5, on JDK 25 | Seconds |
|---|---|
| hash join on cached edges, hash combiner | 3.0 to 3.1 |
| the same with the solution set on the heap | 3.3 to 3.7 |
| join and combiner chosen by the optimizer | 2.8 to 3.2 |
| hash join on cached edges, no combiner (kept) | 2.5 to 2.9 |

We expected a hub to need the combiner. Over windows 4 to 10 the median was 2.8 s without it and 3.0 s with it, and on
bridge traffic 3.1 s and 2.9 s, which is within the noise. The bridge costs Flink nothing extra here, because after
contraction it is one edge.
