# Searching the links

**Problem.** On payment traffic a ring says little: even with caps, one stranger's device in ten payments joins most customers. A search of a few hops that avoids busy ids keeps most of its precision there.
And a path through the links that joined had a median of 16 links between two accounts that share a device. So [`near`, `near-each`, shortest paths](../../../docs/near.md) and the [preview of a retraction](../../../docs/repair.md#trying-it-first) search the link store at read time.

**Goals.** On three nodes with eight cores, beside 50,000 links a second, with four hops and `max_degree=10`: 2,000 calls of `near` a second at a p99 of 50 ms, and 20,000 queries of `near-each`. Any kept window, within the account of memory, without delaying windows.

## One query, and three searches on top

`NeighbourReads` completes a list of visits, each an account in a window, in rounds of one query. The first round finds the id and reads its links in one go, and each later one also brings the id and the tags. So four hops take five rounds, and one more wherever a hub's marks must be followed.

| Question | Options | Chosen, and why |
|---|---|---|
| Who drives the search? | Partitions pass it on, as lookups do; or the calling node does. | The caller. Only one place can know what has been reached, and so apply the limit the same way each time. |
| Queries of many windows | One read for each window, as `lookup-each` had; or rows that name their window. | Rows. Training data has nearly a window for each query, which would be 50,000 rounds for a full call. `PartitionView.asOf` lets a handler read any earlier window. The benchmark's queries over some 200 windows run as fast as those in one. |
| Which accounts stay past the limit? | The first to arrive; the least ids; the least addresses. | Addresses. Arrival depends on company and on how answers are cut. Ids would have to be fetched for up to a million candidates. |
| What counts towards the million links? | Entries read; or `min(degree, max_degree + 1)` for each visit. | The second. Entries include tombstones and copies, which differ between an owner and its standby, so the same query could stop at different distances. Links of other kinds were at first passed over without a bound, which took 2.4 s for a hub of 1.5 million. They [now count too](#links-of-other-kinds). |
| Memory of 10,000 searches | Stall the youngest; or drop them and start them again. | Drop them. Stalled searches keep their memory, and leave the oldest to run alone. A wave that had to drop some is followed by one as wide as what survived. |

A partition stops after an allowance of work, and is asked again for the rest. An account with marks is charged its whole `max_degree`, because its further links must fit in the caller before any new visit begins.

**Shortest paths** grow the side with the smaller frontier. An account that both sides have reached must be visited before it counts, since it may be busy. An end may be a hub, so its links are first read up to 1,000, and a side that cannot finish a distance stays where it is while the other goes on.
With `Follow.BINDING` the same search is the fall-back for paths after a retraction.

**The preview** grows a group from each end of a matching link. Every piece holds an end, so the last open group of a ring is the rest of that ring, and needs no search while the ring keeps its label. That lists a giant which loses a small piece: 100 random links of a giant of half a million took 0.6 s, and the answer was complete.
Its first version, and its oracle, forgot that an account which was retracted once goes with its last link. Comparing previews with real retractions on a cluster showed that.

The outside checker asks for previews too. Two runs of `check local mixed --retract`, one with kinds, caps, expiry and `--forget-unlinked`, had 15 faults and 235 previews, of which 97 listed several pieces. Both passed. Every preview was complete, so only `NearTest` covers those that are not.

## Links of other kinds

A search for cards reads a merchant's links and follows none, so the count above never stopped it. Counting them is easy. Stopping at the same place every time is not, and the same query must give the same accounts.
A partition's answer ends wherever its allowance does, which depends on spare memory and on company. And an account may turn out to be busy after few or many links were passed, depending on which partition answers first.

| Option | Verdict, on paper |
|---|---|
| Count as the answers come | The count of a busy account is a matter of chance. |
| Count only complete visits that are not busy | The same every time, but one hub is still read to its end. |
| A fixed share of the million for each partition | A merchant's links can all lie with its owner, so a search would stop long before a million. |
| Put the kind first in the store's order | It would skip them for free, but changes a stored format and the order that removals rely on. |
| **Stages** | Each partition pauses after passing 256 links of an account, then 1,024, up to 16,384. When all have paused or ended, the account is either busy or not, whatever the timing was. Only then is the stage's sum counted. |

The price is a further round for an account with over 256 such links in one partition. The limit is still two million entries, since a link may be read at both ends. So the hub of 1.5 million is still read whole, and what is new is that a larger one is not.
Three runs of `1eeea601` on the quiet machine showed no cost: a p99 of 22 to 27 ms at 2,000 calls a second, where `719e2a60` had 23 to 29 ms on another day.
The last stage of a busy account is not counted. Links that do not bind are passed over without a bound by previews and by paths after a retraction, which must give an answer.

## Speed

`windlass bench near` has a million customers and 17.5 million past links. A search reaches 14 accounts on average. These rows are single runs on eight cores that the client shared, on a machine whose other cores were overloaded, which made everything about twice as slow. The last row shows how much that noise matters: the goal is missed when the cores are that slow and shared. So the gain of going in step was never timed by itself.

| State | `near`, asked 2,000 a second | CPU for each | `near-each` a second |
|---|---|---|---|
| Each call by itself, `3b82beb1` | 378 answered, with a queue that grew | 11.6 ms | 21,000 |
| With key filters, and rounds that gather while the last is under way | 1,972, p99 375 ms | 2.0 ms | 19,000 |
| With rounds in step, `719e2a60` | 1,957, p99 592 ms; but 1,999, p99 29 to 33 ms once the machine was half as busy | 2.0 to 2.2 ms | 19,000; then 37,000 |

**Wrong guess: that messages would be the cost.** A third of the first profile was in the store, about 3.7 ms a call. With windows of a second a partition has dozens of young runs, and a read of one key fetched and checked a block of each.
A Bloom filter for each run that is read often (`22030975`) brought that to 0.5 ms. A filter for each block, or for all runs, would take an eighth of the store's size in the heap. So only runs of up to 512 blocks get one, the youngest first, up to 1 MiB a partition, and only once reads have cost as much as making it.
It does little for `near-each`, whose keys share the young runs' blocks anyway. Finding a key's entries by counting flags, in place of walking them, came in the same commit, and was not timed by itself.

**Gathering needs the searches in step.** The first version sent the next round as soon as the last had ended. Those who had just been answered always missed it, so each hop took two rounds, and each round carried half of the searches.
Now a round leaves when every search of the party has added its request (`719e2a60`). Running all calls on one worker would save the threads' wake-ups, about a tenth of the time. We did not build that: one large search would hold up all others, and memory would no longer be counted for each call.

With the nodes alone on eight cores of a quiet machine, three runs of that commit gave a p99 of 23 to 29 ms at 2,000 a second and 36 to 42 ms at 4,000, and 43,000 to 47,000 queries of `near-each`.
At `0410ff67`, while five other clusters loaded the machine's other cores, three runs gave 30 to 40 ms at 2,000 a second and 34,000 to 37,000 queries. At `1eeea601`, without those, they had given 22 to 27 ms and 44,000 to 47,000. The two commits were not run side by side, so it is open whether the load or the code makes the difference.
A window's lag rose from 55 to 59 ms at the median beside `near`, and to 120 ms beside `near-each` at full speed.

The floor is far lower. `near-each` takes 100 µs a query, of which the store is half. A call of `near` takes 2.3 ms at 2,000 a second and 1.4 ms at 4,000, so much of it is the fixed cost of rounds: two messages, and a task for each partition.

**Pacing lost.** Leaving 2 ms between the rounds of a party of three or more (`8ae0a124`) took 4.1 cores in place of 4.9, with a p99 of 26 ms in place of 31. But `near-each`, which it does not touch, was 17% cheaper in that run too, and the median call rose from 5 to 9 ms. It is worth another trial on a quiet machine.

## Under abuse

Three nodes of 900 MB had a hub of 1.5 million, a random giant, a dense graph of 3,000 accounts and a chain. Each of 17 extreme calls was answered alone, but for a preview of 100,000 pairs, which got a 413 for 1 MB too much. That now frees its table of ids early, but was not tried again.
With 51 of them at once no node failed, and windows took at most 0.6 s. But four in five calls got a 429, most of them halfway, since a search reserves as it grows.

## The largest ring

The status must answer when partitions do not, and finding the largest ring asks them all. A maximum that the loop publishes would be free to read, but it cannot fall after a retraction without the same question.
So a node measures it on a thread of its own when asked, waits 150 ms, and pauses for twenty times as long as that took.
