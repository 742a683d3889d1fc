# The size of a pass

## Problem

A pass has a fixed cost: about 15 supersteps, a record in each partition's journal on three disks, a replay by each standby, and a write to the voters. UUIDs cost three times as much as integers on a cluster, but only
twice as much in the loop alone. Voters, bookies, messages and coordination had all grown threefold, which pointed to the number of passes.

- **Each partition had an equal share** of its node's room. Requests fall on partitions at random: 120 on 40 give most three, and some eight. So the fullest partition of the cluster set the number of passes, while the others' shares lay unused.
- **The room was counted in bytes of input.** A link of UUIDs has 102, against 24. But its text is only carried to the two owners, and the edges and hooks that fill the heap are no larger. The loop allocated 2.2 times as much, and not 4.25.

## Choice

A node's partitions now share its room: each may take up to the highest level that fits. A record's bytes past its first 24 count a third. While input pours in, an early pass also waits as long as the last one took, up to half a second.

By arithmetic, for windows of 2.4 million links on five nodes of 4 GiB, that leaves two passes of three for integers, and three or four of twelve for UUIDs. The gain was not timed by itself. Between 0.4.0 and `a0f398d5`, which also has cheaper reports and checkpoints,
messages, bookies and the ledger client together fell from 3,200–4,300 ns to 2,600–2,700 for UUIDs, and from 1,100–1,500 to 910–960 for integers. In the loop alone, five passes for a window cost 996 ns a link and one cost 900.

## Not chosen

| Option | Why not |
|---|---|
| Half as much room again, which would make that window one pass, for an estimated 5% | Between supersteps a pass holds 130 bytes a link for payments, and 285 for a chain, with one superstep's messages of three. So such a window, beside a full backlog, would come within a few percent of the limit at which a loop is failed. |
| Passes that only filter, and one join at the close | The close would then do all the joining of a minute, which is what early passes are there to avoid. With larger passes the gain is also small: see the 996 and 900 above. |

**What is left.** A partition takes its input in the order of its log, so a pass that cannot take everything still reaches the window's end in some partition. Later passes then lie behind the horizon, and read stored hooks. That costs 160 ns a link with UUIDs.
A node could take its partitions' input in the order of arrival.
