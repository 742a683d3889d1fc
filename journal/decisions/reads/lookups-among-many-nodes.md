# Lookups among many nodes: fewer packets

**Tours, datagrams and naps were [deleted later](the-asker-walks.md).**

**Problem.** Four ids cost 50 µs on five nodes and 340 on fifteen, and on 50 machines lookups made supersteps three times slower. At the target, each pair of nodes has one row every 14 ms, so nothing shares a packet.

## The floor

An id has to visit its owner, and then each ancestor that no node remembers. `LookupMessagesTest` counts messages in the simulation, at 1,250 lookups of four unrelated ids a second on each node.
They include those for the latest window, which are about one by [our sums](latest-window-through-relays.md).

| Nodes | 15 | 30 | 50 | 200 |
|---|---:|---:|---:|---:|
| Each id by itself | 9.1 | 9.9 | 10.1 | 10.5 |
| All four in one message, a *tour* | 7.4 | 7.7 | 7.7 | 7.9 |

A tour is the visits and one return, which is the least for this forest. TCP answers a lone frame with a bare acknowledgement. So at 200 nodes about 21 packets between nodes become 7.9. That is a sum, and not a count on machines.

## Options

| Option | Verdict |
|---|---|
| **Tours** | Chosen, above 16 nodes. They take about seven hops in a row instead of three, so a network with 1 ms each way cannot meet 10 ms. |
| **Datagrams** | Chosen. Walks bear loss already. Each connection hands over a key, and carries receipts, so a firewall only costs the gain. |
| Connections that carry both directions | By my sum a third of the frames would still get a bare acknowledgement. |
| Gathering along a grid, as the loop does | With 28 neighbours, a link has one row a millisecond. Halving the packets takes ticks of 4 ms, at each of six hops. |
| One hub for each tick, in rotation | Only 1.6 packets a lookup, but the hub takes and sends 200 in a row, three times on a lookup's way. |
| Remembering hot accounts across windows | A retraction may move any of them, and the target has one in each window. |
| No round to the voters | I found nothing beyond [the options that fail](latest-window-through-relays.md) when a machine is frozen. |
| A codec by hand | It would save about a tenth, but take these messages out of the schema. |

## Each by itself

One warm cluster switched between the settings every 8 s, forwards and then backwards, on 32 quiet cores of an AMD EPYC. Every answer was checked. Packets are all those on loopback, of which two are the client's.
The switches were a throwaway patch on `3d743646` and on `f52880c1`.

| 15 nodes, each with 1,250 lookups of four ids a second | Packets | Wake-ups | µs of CPU | p50, ms |
|---|---|---|---|---|
| TCP, each id by itself | 12.8, 13.2 | 2.3, 2.5 | 391, 338 | 4.2, 3.8 |
| Datagrams | 8.0, 8.2 | 2.3, 2.6 | 413, 342 | 4.4, 4.0 |
| Tours | 12.9, 13.3 | 2.2, 2.3 | 425, 376 | 4.2, 3.8 |
| Both | 8.2, 8.2 | 2.2, 2.3 | 414, 407 | 4.2, 4.0 |
| Both, without naps | 8.4, 8.4 | 3.2, 2.9 | 457, 475 | 4.0, 3.9 |
| Both, with rounds 4 ms apart | 7.5, 7.5 | 2.3, 2.3 | 351, 350 | 5.4, 5.5 |
| *A second cluster,* with datagrams and naps of 0.3 ms | 7.9, 8.0 | 2.5, 2.5 | 341, 333 | 4.1, 3.8 |
| **Naps of 0.6 ms** | 7.5, 7.6 | 1.8, 1.9 | 307, 269 | 5.8, 4.7 |
| Naps of 1 ms | 7.2, 7.2 | 1.5, 1.6 | 232, 239 | 5.5, 5.4 |
| 0.6 ms, and the round's timer on the network's thread | 7.5, 7.5 | 1.7, 1.8 | 268, 281 | 4.5, 4.5 |
| That, and naps for the HTTP thread too | 7.7, 7.7 | 1.9, 1.9 | 287, 279 | 4.5, 4.5 |

**I had expected datagrams to save processor time, and on loopback they save none.** An acknowledgement is cheap there, and sealing takes 4% of a node. They are for machines, where a frame cost about 0.3 ms in kernels and tunnels.
At that price even 7.9 messages take more than two cores at 1,250 lookups a second, so the target is out of reach on such machines.

Tours gain nothing at 15 nodes, where rows that leave together still share packets. I had first used them from nine nodes on. Naps of 1 ms would add 1.6 ms to a tour. The last two rows were not kept.

The profile is flat: no part of ours has over 4%. Four ids cost several times more at this rate than on hot nodes, which I take for cold caches after each sleep.

## One id on five nodes

At 100,000 a second, the reply's write takes 24% of a node's samples, and the read and the selector 9%. That is 18 µs of 53, so a third of 0.4.0's cost would leave about 12 for all the rest.
The tail is the collector's: a node pauses for 4 to 8 ms every 1.3 s, and now and then for 47, and a lookup needs several nodes. A lookup allocates about 10 KB, with no site above a tenth.

## Against 0.4.0

`db3201f5` and 0.4.0 ran side by side three times, changing places, each with five nodes on eight cores and its client on eight more. Every answer was checked. Other tenants took 6%, 8% and 1% of the machine's time.

    ./windlass bench lookups --plain --cluster-option=--memory=6g --preload 5000000 --preload-links 1000000 --links 20000 --window 1s \
        --windows 170 --warm-up 90 --step-windows 7 --per-lookup 1,4 --rates 50000,100000

| | 0.4.0 | Now | Goal |
|---|---|---|---|
| One id, flat out: µs each | 111, 97, 85 | 65, 59, 54 | a third |
| Thousands answered a second, of 100 | 40, 49, 64 | 62, 73, 89 | all |
| One id at 50,000 a second: p99, ms | 1,558; 239; 68 | 191; 83; 9.8 | 10 at twice the rate |
| Four ids, flat out: µs each | 981, 927, 829 | 86, 89, 76 | twice one id |
| Thousands answered a second | 5.9, 6.4, 7.6 | 47, 46, 61 | |

So one id still costs three fifths. In the run with switches, seven of twelve steps answered all 100,000, at a p99 of 27 to 103 ms. An earlier build had once answered 75,000 of four ids, and I did not find out whether the machine or the code makes the difference.

## Beside other work

One run of `bench whole`, with three nodes and the client on four cores of a busy machine, 3,000 lookups and 1,000 removals a second:

| | p50, ms | p99 | Longest |
|---|---:|---:|---:|
| Calm | 3.5 | 19 | 89 |
| Exports of 3 million labels, back to back | 7.6 | 40 | 115 |
| A burst of links | 4.2 | 27 | 77 |
| A hub of 300,000 is retracted | 5.0 | 50 | 145 |
