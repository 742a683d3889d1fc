# Splitting the forest

**Problem.** [Tombstones](taking-links-back.md) take links out of the store. The labels must follow, but the forest was built never to split: a parent is written once, members are append-only lists, and a hook is stored relative to its parent.
The goals were 1,000 small removals a second, each within 5 s or two windows, a hub of 3 million in 90 s, and the worst case in 30 minutes. A cluster without retractions was to pay nothing.

**Outcome.** There are two ways. A *repair* costs what it cuts off, and a *rebuild* costs the whole graph. [The figures](#measured) are from clusters of up to 13 million accounts. Nothing has run at full size, and a run on 50 machines fell behind.
The searches and their scheduling have [since been replaced](repairs-beside-the-windows.md).

## What carries both

- **The loop is unchanged.** A decorator shows it, and every query, either of two generations under the old names. Another runs several loops in a row as one pass. The proposal had every class take a generation, and both forests move in the same supersteps.
- **Retractions take effect before a window's links,** not after them as proposed. Growth, main parts and displaced hooks then see an ordinary previous window. The price is that the window of the request never shows it.
- **A wish for more passes is a published total.** So it survives failures and restores with no new stored field.
- **An account that leaves gets a new node,** and its old one stays in the tree, empty (Kaplan, Shafrir and Tarjan). The forwarding is in the account's own row, so one that never moved costs no second read.

| Way to name a new node | Why not |
|---|---|
| Spare bits of the address | Three bits: an account whose links go one by one would force a rebuild at its eighth move. |
| A table from slots to nodes | A further probe for every end of every link, and it never shrinks. |
| No new node: take the account out of the trees | A junk hub is often the root, with millions of children. |

## The repair searches the tree, not the graph

The proposal searched all links from the cut ends, and mended hooks where two searches meet. But a hook's place depends on the times of all links around it, and I found no bounded way to mend one.
So a search follows only links that joined, and the side that runs out first leaves *whether or not it is still connected*. It then comes back by ordinary joining. What stays is a subtree, whose hooks still prove its paths.

Marking links as they join would have cost every cluster two entries for each. Instead a test climbs both accounts' chains of hooks. That is two supersteps a level, and chains of 14 were usual.

**The wrong guess: that the smaller side is small.** It is on average, but its tail is heavy, and a link that splits nothing can have half of a giant behind it. With `a0f398d59`, `bench whole` fell back on a rebuild after 11 s of small removals.
So a *bypass* (`c4a5533fc`) lets a link between the two searches take the cut's place. Nothing moves, and a path that meets the old link takes a detour when it is read. Searches in a random graph meet after about the square root of its size.

My first bypass allowed no other cut on its cycle. A retracted account on a long path makes two cuts in a row, so that would have failed in the commonest case. Now a link may replace the cut with the highest hash on its cycle, and the others race again.

One process, four busy cores, 1 million accounts, 7.5 million links, and 1,000 random links removed in each window. One run each, with stores whose runs were not merged. A repair covers one or two windows' removals.

| Graph | A repair without bypasses | With them, and with searches that ask for leave less often |
|---|---|---|
| Growing, each link to a random older account | 0.3 to 4.8 s, up to 3.9 million messages | 0.2 to 0.8 s, up to 0.25 million |
| Uniformly random | 9 to 22 s, and three of five given up | 1.2 to 2.4 s, 0.7 to 1.5 million, none given up |

The two changes were not measured apart. A repair takes 110 to 320 supersteps against an ordinary window's 6. Of its loop's time, a third reads the store and a quarter tests links. The network's threads took as much as the whole loop.

**Windows first.** A pause of 2 s between repairs was no pause with windows of 2 s, and starved clusters stayed 10 to 25 s behind. Now a pass is told when the wall clock has closed a later window, and puts its repair off (`72c00e743`).

## The rebuild

It clears the idle generation, joins slices of the store and each pass's new links, and counts the roots. Each slice counts as a window of its own, so no hook is read back from disk to be displaced. Small removals are repaired in both forests meanwhile.

The proposal counted all accounts by old and new root. But each new ring lies within one old ring, so comparing sizes at the roots is enough. Only those that differ are looked at again in the switch.

**The second wrong guess: that the largest piece is known before the window's links.** The checker groups an old ring's accounts by where they end the window, and disagreed in 8 of 60 windows. Readers now add up the pieces that the window has joined (`fac99fc2d`).

`Archive.clear` frees a generation once its windows have expired. Table rows are used again, so the second forest's 24 bytes for each account stay. A table without keys would make that 8.

## Measured

`bench whole --phases calm,hub --warm-up 15 --windows 13` ran six nodes and 10 million accounts on an idle machine with 32 cores. The two commits took turns, and every answer was exact. Other changes lie between them too.

| Seconds | Before bypasses (`fac99fc2d`) | With them, and windows first (`72c00e743`) |
|---|---|---|
| 1,020 removals a second, median until published | 20.6; 12.6; 9.6 | 2.6; 2.6; 2.6 |
| From acknowledged to readable meanwhile, p99 | 10.3; 2.1; 2.5 | 1.06; 1.05; 1.05 |
| A hub of 90,000 | 24.5; 8.6; 11.4 | 12.6; 12.6; 12.6 |
| The slowest small removal | 27.5; 18.6; 17.5 | 13.6; 13.6; 13.6 |

The host disturbed the first run. The slowest removal took one second more than the hub, so it probably shared that one's window.

For the next table, three nodes shared four cores of a machine with a load average above 100, with windows of 1 s and up to 10,000 links a second. The first two rows are one run of `bench whole`. In the others a script checked every label, merge and split.

| Work | Cluster | Until it is published |
|---|---|---|
| 1,020 links a second | 3 million accounts | a median of 2.6 s, and at worst 3.6 s |
| A hub of 20,000 beside those | the same | 5.4 s |
| A hub of 3 million that glued pairs to a giant of 7 million, by a rebuild | 13 million accounts and 20 million links | 24.5, 24.9 and 35.4 s |
| The same links by `seen` | the same | 22.5 s |

During those rebuilds a window was published a median of 0.2 to 0.4 s after its close, and at worst 1.4 s. The 6 million splits took 12 to 14 s to read. While one of the three nodes was being killed, small removals took a median of 20 s.
In one process with 200 partitions, a hub of 400,000 went by a repair in 9.7 s, and the busiest partition had 1.3 times the median's work.

Without retractions, messages and supersteps are exactly those of the commit before. One thread's best of 15 passes over 200,000 links took 137, 145 and 153 ms, against 133, 126 and 143. That may be noise, or up to a tenth.

**On 50 two-core machines it did not keep up** (`37775c6c`, 250 million accounts, windows of 1 s). A superstep took about 110 ms there. So an ordinary window took 1.8 s, and one repair of 178 supersteps took 20 s. The budget counts supersteps, and cannot see their cost.

## Checked

`SplitTest` compares every read of every window with an oracle. Low budgets make its small graphs give repairs up, bypass, and repair beside a rebuild. It runs 24 seeds, and 300 passed once. Leaving out the rule of the highest hash fails 3 of the 24, and not racing again fails 4.
It found a race that ended before its verdict, a root's own tags taken off the counts below it, and a history that started at an account's old node.

## What should come next

1. With one-minute windows, a repair shows 60 to 120 s after the request and a rebuild a window later. 90 s needs a repair in the last pass of the request's own window.
2. Fewer supersteps. Of a repair's 120, finding the cuts takes 30 and the first heat 57, mostly to climb chains. Keep the tops of those from one repair to the next, stop a test where its two chains meet, and let an owner pass a question up instead of answering it.
   The stages that only read could also ride on later windows' supersteps. The pass should be told what a superstep has lately cost.
   A backlog could share supersteps too: the look-up of ids does not depend on the forest, so all waiting windows could do it at once.
3. A rebuild makes `earliest` false for every ring. Rings that it finds unchanged could keep their hooks.
