# Twelve machines with removal by heights

## The question for many machines

Removal now goes by heights, a hub is prepared in slices, lookups take other paths, and a backlog shares larger loops. All of that was timed on one machine, where a superstep takes a millisecond or two.
A repair is mostly supersteps, and on separate machines one takes ten times as long. So only those can tell: **does a removal from inside a giant show within 5 s beside a million links a second, do windows stay on time beside a hub of 3 million, and where does a window's time go now?**
Twelve eight-core machines are the fewest that have carried that rate, and the same as in [the last table](where-the-time-goes.md).

## The run

This is one run of `62550eba`. The machines were like those of the last table: eight cores and 32 GiB, three zones, no TLS, other tenants on their hosts, and a network that is a tunnel on their own cores. Four more each ran a share of this:

    windlass bench whole --accounts 320000000 --preload-links 24000000 --links 1000000 --lookups 32000 --hub 3000000 --giant random --giant-accounts 50000000 \
        --warm-up 45 --windows 40 --connections 4000 --phases calm,burst,calm,hub,calm,kill,calm

That is 368 million accounts, and 1,000 removals a second from all links of a random giant of 50 million. In the phase `kill` one node was killed once, and started again after 10 s. **All 42 million answers were exact,** and no link was late.
The brief's 2 billion accounts need fifty machines, which we did not borrow again. So this is not the full size.

| Phase of 40 s | From acknowledged to readable, p99 | Removals: median; worst | Lookups, p99 | Acknowledgements, p99 |
|---|---|---|---|---|
| Calm, while the giant was still getting its heights | 2.0 s | 3.2; 4.6 s | 51 to 67 ms | 59 to 74 ms |
| A burst of 2.2 million links a second | 1.4 s | 2.8; 2.9 s | 49 ms | 73 ms |
| Calm | 1.3 s | 2.7; 4.0 s | 40 to 43 ms | 61 to 64 ms |
| A hub of 3 million is retracted | **10.0 s** | **43; 61 s** | 58 ms | 180 ms |
| Calm, with the hub's last 15 s | 9.1 s | 5.8; 22 s | 93 to 96 ms | 240 ms |
| A kill | 4.1 s | 5.5; 7.7 s | 150 ms | 205 ms |
| Calm, with one machine that lost 56% of its time to its host | 4.2 s | 6.1; 9.1 s | 139 to 152 ms | 212 to 227 ms |

The ranges are those of three clients. The first removal came in the warm-up, and waited 21 s for the giant's heights. **The hub took 56 s,** where 0.6.0 took 34 and 37 s on such machines, in runs without a second giant. Its windows were half as late as in the last of those.

## The table

Steps are in milliseconds after the window's end, in the median window. Each cell gives half of the nodes, 90% and the last.

| | The burst and the calm after it | The hub | The last phase |
|---|---|---|---|
| **Until it is published: median; worst** | **269; 453** | **6,437; 9,168** | **2,138; 3,559** |
| **The limit,** as [counted before](where-the-time-goes.md#the-table) for a million links | **33** | **33** | **33** |
| heard of the close | 49; 53; 54 | 64; 66; 67 | 136; 140; 148 |
| began the last pass | 119; 121; 121 | 2,373; 2,378; 2,380 | 826; 830; 832 |
| passed its last barrier | 211; 211; 211 | 6,063; 6,066; 6,067 | 1,882; 1,884; 1,906 |
| synced its changes | 237; 243; 252 | 6,339; 6,384; 6,419 | 2,003; 2,035; 2,115 |
| heard that it is published | 267; 268; 269 | 6,431; 6,434; 6,437 | 2,129; 2,133; 2,138 |
| *A node's time in passes, for each window of 1,000 ms* | 910 | 1,109 | 917 |
| computing, finishing and encoding | 19% | 47% | 22% |
| waiting for the last node | 36% | 43% | 43% |
| messages under way | 32% | 4% | 26% |
| waiting for the disks; the standbys | 10%; 3% | 5%; 0% | 8%; 1% |
| Passes; supersteps, for each window | 4.0; 57 | 0.5; 17 | 0.8; 20 |
| The median machine: in programs; in the kernel; idle | 17%; 28%; 46% | 26%; 30%; 42% | 16%; 28%; 47% |
| Taken by the host: median machine; worst | 5%; 20% | 1%; 15% | 3%; 56% |
| The node that was waited for most, and its share of that wait | 30% | 33%, and a second 30% | 71% |

## Why the last ones were last

- **Calm:** no one node. Windows take eight times the limit, about as before, although the removals are now the hard kind. The machines mostly wait for each other and for messages.
- **The hub:** more work. Its three searching slices took 375, 198 and 111 supersteps, and 48 of the 56 s. Moving the accounts took 3 s. Passes had 34 supersteps on average although windows were 6 s late, and a node computed for 30 ms in each.
  So a slice still lengthens late passes, and two fifths of the cores are idle meanwhile. We have not profiled the slices on such machines.
- **The last phase:** a slower machine, the one whose host took 56% of its time. The cluster gave it fewer partitions only after the run had ended. We first took this lag for an after-effect of the hub, until we read the hosts' times.

## What follows

1. Removals from anywhere meet their goal of 5 s on these machines while no hub and no slow machine is in the way.
2. The hub misses both of its goals, 20 s and 5 s. A slice must leave late passes alone, and a search from a neighbour must cost less.
3. A slow machine is noticed only after one or two periods of 30 s, and each new plan begins a period again. There were four plans in the last 75 s. That is the next thing to shorten.
