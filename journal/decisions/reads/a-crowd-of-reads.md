# A crowd of reads

## The problem

400 clients asked three nodes of 900m for the 1,000 largest of the components of 5.9 million accounts, and tried again 0.3 s after each 429. In 2.5 minutes
116,903 calls were refused with "memory for answers to other nodes is in use", and none was answered. When rankings became twice as fast, that run passed. Spreading
the clients over all three nodes brought the stall back, so the speed had only hidden it.

The message pointed at memory, and the first guess was that answers were refused after they had been computed. The simulation showed otherwise, since it stalls also with
memory to spare. A node admitted every request that fitted, and answered them in order. Once its queue held more than 3 s of work, each caller gave up before its turn
and asked the standby as well, and both still computed the answer. The abandoned requests then filled the memory, which gave the message.

## The options

| Option | Outcome |
|---|---|
| At most 16 rankings at a time in the node that a client calls | Tried on the slower build: 8 of 400 clients were answered, against 2. No fixed number fits every query and cluster. |
| Only drop requests whose callers have gone | Not built. The head of a long queue is always about to be abandoned, so work is still wasted. It is kept as a part of the design, and shortens the recovery. |
| Each node refuses by its own queue's delay | Not built. If each of n nodes serves a share p of its own choosing, a read that needs all succeeds with the chance p to the power n. |
| Always serve by a random rank | Not built. Among 30 clients that the nodes could all serve, those with a bad rank would wait until they are refused. |
| Turns, in the order of arrival until the line is too long and then by rank | Chosen. |

A fixed number of turns, four partitions for each core, was the first version. It failed in the simulation with rankings of a second, because four of them
queued at each partition and the last was abandoned. The number now starts at one, grows while turns are short, and halves after one that took over a second.

## Figures

The simulation has five nodes, and `CrowdOfReadsTest` counts the rankings that end in 10 s, after 8 s of the crowd. Before the change there were none, with 400
clients and rankings of 0.1 s, and with 100 clients and rankings of 1 s. The test now requires over half of what the nodes can compute.

Three real nodes of 900m shared four cores with a Python client, on a busy machine. The builds alternated, and all answers to a request were equal.

| Answers a second, in the last 10 s of each phase | Before | After |
|---|---|---|
| 400 clients rank, through all three nodes | 0.1, 0, 0 | 44, 44, 46 |
| 400 clients rank, through one node | 54, 45, 42 | 47, 41, 37 |
| 2 clients rank | 76, 63, 69 | 73, 61, 66 |
| 32 clients look up ten accounts each | 1,056, 766, 927 | 979, 668, 796 |

So turns cost 7 to 14% where the nodes are saturated and did not stall. One run with up to 32 partitions for each core, instead of four, gave 31, 41, 76 and 968.
That was worse under the crowd, and no clear gain elsewhere.

## What it does not solve

A query that takes one node over 3 s by itself never finishes, with or without a crowd. Under lasting overload a read of many rounds can be refused in a late one.

## Idle streams

In a second stall, 263 idle event streams on a node of 400m held all the memory for calls that wait, and
descriptions of published windows shared that. Giving the streams their own part would have left long waits to do the same, and would have let idle callers hold
more of the pool. So a description is first tried without waiting, in a lane of its own, and joins the waits only if it must. That costs such a call one more question to the voters.
