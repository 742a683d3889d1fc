# The latest window on 200 machines: relays, and no lease

**Problem.** A read of the latest window needs a round to the voters that begins after the read did. With 250,000 requests a second on 200 machines, a node gets 1,250, so it
would make a round of ten messages for nearly each. To protect the voters, 0.4.0 kept rounds 10 ms apart at that size, which alone is the whole budget for p99. After one round
of 40 ms, which a node's own collector can cause, it paused 2 ms for each node of the cluster. On 1,000 nodes that is 2 s. It fits the lookups of 1.7 s and more that every window
had there, but I have not shown that it was their cause.

## Options

Only the last was built. The rest is argument.

| Option | Verdict |
|---|---|
| A lease on the node's own clock | Wrong when a machine is suspended with its clocks stopped. The promise covers that case. |
| A lease that a second machine on the walk must also find valid | Two guests of one host freeze together. Every failover would also wait for the lease. |
| No clock: an owner that has not finished the next window knows that it is not published | True within one plan, and free, since each lookup visits an owner. But an owner that was dropped while frozen does not know it. |
| Any k nodes of the walk as a read quorum | Whoever can form a read quorum without a clock can answer for ever while cut off. So the cluster would have to stop publishing once k nodes are lost, and it must bear the loss of a zone. |
| The three holders of a ledger as a read quorum | Sound as far as I can see, since nobody takes over without one of them. It costs four messages a request, and ties reads to the rule for sealing. |
| Ask only three voters, and the others if those are late | Saves two fifths of a round, but each pause of a chosen voter costs 10 ms. [Built later](the-limits-of-lookups.md#250000-a-second-on-200-machines). |
| **Share rounds among nodes** | Chosen. |

So some message must reach the voters for each read, but it can stand for thousands. A relay treats a question as a read of its own, which makes the proof the old one: its round
begins after the question came, and so after the reads behind it began. Nodes need not agree who the relays are, and publishing waits for nothing new.

With blocks of 15 and rounds 2 ms apart, a voter and a relay of 200 nodes each get 7,000 to 10,000 questions a second, and a request costs about one message for its window.
A read waits at most two gaps and two round trips, beside its walk. The pause after trouble now counts only those who ask the voters: 40 ms in place of 400.
These are sums. The largest real run had 15 nodes on one machine.

## What I tried on paper first

Two relays in each block, the second asking through the first, and marks for late relays. A hiccup of the voters then marked all relays late, and sent all nodes to the voters at the
worst moment. Now a round always begins at a relay, turns to the next blocks' after 10 and 40 ms, and reaches the voters only at the old slow pace.

## Checked

`RelayedReadTest` pauses a relay through a commit while its block is cut off from the coordinator. In its load test of 25 nodes, 2,500 lookups make a voter send 1,600 to 1,800
frames, a relay 1,100 and any other node 700. [lookups-near-the-floor.md](lookups-near-the-floor.md) has what relays gain in processor time.
